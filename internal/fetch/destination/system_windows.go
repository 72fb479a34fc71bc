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

// tryLockState locks the lock file of a mirror. The lock is mandatory, which would obstruct the other users of tryLock.
func tryLockState(file *os.File) lockState {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	switch err := windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, &windows.Overlapped{}); {
	case err == nil:
		return lockAcquired
	case errors.Is(err, windows.ERROR_LOCK_VIOLATION):
		return lockBusy
	default:
		return lockUnsupported
	}
}

// IsFull reports whether err means that a disk or a quota is exhausted.
func IsFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}

// syncDescriptor accepts that Windows flushes only a handle that is open for writing.
func syncDescriptor(file *os.File, _ bool) error { return ignoreError(file.Sync(), fs.ErrPermission) }
