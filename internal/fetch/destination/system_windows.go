package destination

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/windows"
)

func tryLock(*os.File, lockMode) lockState { return lockUnsupported }
func isHardLinked(fs.FileInfo) bool        { return false }
func isSparse(fs.FileInfo) bool            { return false }
func getDevice(fs.FileInfo) uint64         { return 0 }
func getUmask() fs.FileMode                { return 0 }

// IsFull reports whether err means that a disk or a quota is exhausted.
func IsFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}

// syncDescriptor accepts that Windows flushes only a handle that is open for writing.
func syncDescriptor(file *os.File, _ bool) error { return ignoreError(file.Sync(), fs.ErrPermission) }
