//go:build !linux

package destination

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

type platformState struct{}

func (*File) createUnnamed(*directory, []byte) error { return errors.ErrUnsupported }

// setAttributes sets the mtime and mode of the entry name of parent.
func (f *File) setAttributes(_ *os.File, parent *directory, name string) error {
	if err := parent.root.Chtimes(name, time.Time{}, f.getModificationTime()); err != nil {
		return err
	}
	return parent.root.Chmod(name, f.getMode())
}

// finishPartial closes the partial file, which reports delayed write errors, and sets its attributes.
func (f *File) finishPartial(parent *directory) error {
	partial := f.partial
	f.partial, f.isResumed = nil, true
	if err := partial.Close(); err != nil {
		return err
	}
	return f.setAttributes(nil, parent, f.getPartialName())
}

// setSymlinkTime does nothing: os.Root cannot set the mtime of a link itself.
func (*directory) setSymlinkTime(string, time.Time) error { return nil }

func (d *directory) renameExclusive(oldName, newName string) error {
	return d.renameIfAbsent(oldName, newName)
}

func preallocateSpace(*os.File, int64, int64) {}

func tryLock(*os.File) bool { return true }

func isHardLinked(fs.FileInfo) bool { return false }
