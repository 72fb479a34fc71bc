//go:build !linux

package destination

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/fedstore/fedstore/internal/base/acl"
)

type platformState struct{}

func (*File) createUnnamed(*openDirectory) (*os.File, error) { return nil, errors.ErrUnsupported }
func (*File) linkUnnamed(*openDirectory, *os.File) error     { return errors.ErrUnsupported }

// setAttributes sets the mtime and mode of the entry name of parent.
func (f *File) setAttributes(open *os.File, parent *openDirectory, name string, mode fs.FileMode) error {
	timeErr := parent.root.Chtimes(name, time.Time{}, f.getModificationTime())
	return wrapAttributeError(verifyMode(parent.root.Chmod(name, mode), open, mode), timeErr)
}

func readACL(*os.File) acl.Restriction { return acl.Restriction{} }

func hasDefaultACL(*os.File) bool { return false }

// finishPartial syncs first, because a delayed write would change the mtime.
func (f *File) finishPartial(parent *openDirectory) error {
	if err := f.partial.Sync(); err != nil {
		return err
	}
	return f.setAttributes(f.partial, parent, f.partialName, f.getMode())
}

func (d *openDirectory) setMode(mode fs.FileMode) error {
	return verifyMode(d.root.Chmod(".", mode), d.handle, mode)
}

func (d *openDirectory) setTime(modificationTime time.Time) error {
	return d.root.Chtimes(".", time.Time{}, modificationTime)
}

// setSymlinkTime does nothing: os.Root cannot set the mtime of a link itself.
func (*openDirectory) setSymlinkTime(string, time.Time) error { return nil }

func (d *openDirectory) removeNonDirectory(name string) error { return d.root.Remove(name) }

func (d *openDirectory) renameExclusive(oldName, newName string) error {
	return d.renameIfAbsent(oldName, newName)
}

func preallocateSpace(*os.File, int64, int64) {}
func punchHole(*os.File, int64, int64)        {}
func startWriteback(*os.File)                 {}
func getDirtySize() int64                     { return 0 }
func syncFileSystem(*os.File) error           { return errors.ErrUnsupported }

func getFileSystemTraits(*openDirectory) fileSystemTraits { return fileSystemTraits{} }
