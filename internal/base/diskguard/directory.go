package diskguard

import (
	"errors"
	"os"
	"slices"
	"sync"
)

// guards holds the *Guard of each directory, so that all its users stop waiting together.
var guards sync.Map

// Directory is a node's directory on one disk.
type Directory struct {
	Path string
	// Alternatives are directories on other disks, any of which can do its work. They may include Path.
	Alternatives []string
	// IsOptional permits an abandonment even if no alternative works.
	IsOptional bool
}

func getGuard(path string) *Guard {
	guard, found := guards.Load(path)
	if !found {
		guard, _ = guards.LoadOrStore(path, New(path))
	}
	return guard.(*Guard)
}

func (d Directory) canContinue() bool {
	return d.IsOptional || slices.ContainsFunc(d.Alternatives, func(path string) bool {
		if path == d.Path || !getGuard(path).IsResponding() {
			return false
		}
		return Directory{Path: path}.RunCall(func() error { return syncProbe(path) }) == nil
	})
}

// CheckResponse returns ErrHung if a synced write in d is abandoned. A write that fails is a response.
func (d Directory) CheckResponse() error {
	return d.RunCall(func() error {
		_ = syncProbe(d.Path)
		return nil
	})
}

func syncProbe(directory string) error {
	file, err := os.CreateTemp(directory, ".probe-*")
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}

// CallIn is Call for an operation in d that opens nothing that outlives it.
func CallIn[T any](d Directory, call func() (T, error)) (T, error) {
	return Call(getGuard(d.Path), d.canContinue, call, nil)
}

// RunCall is CallIn without a value.
func (d Directory) RunCall(call func() error) error {
	_, err := CallIn(d, func() (any, error) { return nil, call() })
	return err
}

// OpenFile is CallIn for a call that opens a file.
func (d Directory) OpenFile(open func() (*os.File, error)) (*os.File, error) {
	return Call(getGuard(d.Path), d.canContinue, open, func(late *os.File) { _ = late.Close() })
}

// CloseFile closes a result of OpenFile.
func (d Directory) CloseFile(file *os.File) error {
	return Release(getGuard(d.Path), d.canContinue, file.Close)
}
