//go:build unix

package sim

import (
	"errors"
	"os"
	"syscall"
)

// MountDisk moves the directory source to the mount point path, and the disk that was there to displaced.
func MountDisk(source, path, displaced string) error {
	if err := os.Rename(path, displaced); err != nil {
		return err
	}
	return os.Rename(source, path)
}

// HangFile blocks every process that opens the file at path, as a hung disk does, until restore is called.
func HangFile(path string) (restore func() error, _ error) {
	original, pipe := path+".original", path+".pipe"
	if err := errors.Join(os.Link(path, original), syscall.Mkfifo(pipe, 0o600)); err != nil {
		return nil, err
	}
	restore = func() error {
		// Opening both ends releases the blocked calls.
		opened, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		return errors.Join(os.Rename(original, path), opened.Close())
	}
	return restore, os.Rename(pipe, path)
}
