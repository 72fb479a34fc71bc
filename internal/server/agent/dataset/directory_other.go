//go:build !linux

package dataset

import (
	"fmt"
	"runtime"
	"time"
)

var errUnsupported = fmt.Errorf("an agent needs Linux, not %s", runtime.GOOS)

// These types let the client build on this system. None can be opened.
type (
	Directory struct{}
	File      int
	Watcher   struct{}
)

func openAbsolute(string) (*Directory, error)               { return nil, errUnsupported }
func (*Directory) Close()                                   {}
func (*Directory) OpenDirectory(string) (*Directory, error) { return nil, errUnsupported }
func (*Directory) OpenFile(string) (File, error)            { return 0, errUnsupported }
func (*Directory) GetStat(string) (Stat, error)             { return Stat{}, errUnsupported }
func (*Directory) ReadLink(string) ([]byte, error)          { return nil, errUnsupported }
func (*Directory) IsMountPoint() (bool, error)              { return false, errUnsupported }
func (*Directory) ListEntries(func([]Entry) bool) error     { return errUnsupported }
func (File) GetStat() (Stat, error)                         { return Stat{}, errUnsupported }
func (File) ReadAt([]byte, int64) (int, error)              { return 0, errUnsupported }
func (File) Close() error                                   { return errUnsupported }
func NewWatcher(func(Event)) (*Watcher, error)              { return nil, errUnsupported }
func (*Watcher) AddDirectory(*Directory, string)            {}
func FlushEvents()                                          {}
func (*Watcher) MarkDenied(string)                          {}
func (*Watcher) IsDenied(string) bool                       { return false }
func (*Watcher) Close()                                     {}

func (*Directory) GetFreshStat(string) (Stat, error)  { return Stat{}, errUnsupported }
func (*Directory) GetAttributes() (Attributes, error) { return Attributes{}, errUnsupported }
func (*Directory) HasPersistentInodes() bool          { return false }
func (File) GetFreshStat() (Stat, error)              { return Stat{}, errUnsupported }
func (File) GetAttributes() (Attributes, error)       { return Attributes{}, errUnsupported }
func (*Directory) GetCtimeSupport() CtimeSupport      { return CtimeUnknown }
func (*Directory) IdentifyMount() (Mount, error)      { return Mount{}, errUnsupported }
func (*Directory) WaitForWrites(File, int64) bool     { return false }
func (File) MayBeOffline() bool                       { return false }
func (File) IsSparse() bool                           { return false }
func (File) IsHole(int64, int) bool                   { return false }
func (*Directory) IsSMB1() bool                       { return false }
func (*Directory) IsLocal() bool                      { return false }
func (*Directory) GetBirthTime(string) time.Time      { return time.Time{} }
func (*Directory) GetMountSessionID(string) string    { return "" }
func (Mount) IsLocal() bool                           { return false }
func (Mount) IsFUSE() bool                            { return false }

func (*Directory) AcquireLease(File) (func() bool, bool) { return nil, false }
func (*Directory) WriteBack(File) error                  { return errUnsupported }
func (*Directory) LacksWriteback() bool                  { return false }
func (*Directory) LeaseMissesMappings() bool             { return false }
