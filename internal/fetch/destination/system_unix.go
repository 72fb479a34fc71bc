//go:build unix

package destination

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/format/content"
)

func tryLock(file *os.File, mode lockMode) lockState {
	operation := unix.LOCK_SH
	if mode == exclusiveLock {
		operation = unix.LOCK_EX
	}
	switch err := unix.Flock(int(file.Fd()), operation|unix.LOCK_NB); {
	case err == nil:
		return lockAcquired
	case errors.Is(err, unix.EWOULDBLOCK):
		return lockBusy
	default:
		return lockUnsupported
	}
}

// tryLockState is tryLock for the lock file of a mirror.
func tryLockState(file *os.File) lockState { return tryLock(file, exclusiveLock) }

// isHardLinked reports whether a file has another name, which may be outside the output directory.
func isHardLinked(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }

// isSparse reports whether at least half a block of the file is not allocated.
func isSparse(info fs.FileInfo) bool {
	return info.Sys().(*syscall.Stat_t).Blocks*512 < info.Size()-content.BlockSize/2
}

func getDevice(info fs.FileInfo) uint64 {
	return uint64(info.Sys().(*syscall.Stat_t).Dev) //nolint:unconvert // Its type differs between systems.
}

// IsFull reports whether err means that a disk or a quota is exhausted.
func IsFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// syncDescriptor accepts that some network file systems cannot sync a directory. Their server
// commits each change to one before it replies.
func syncDescriptor(file *os.File, isDirectory bool) error {
	if isDirectory {
		return ignoreError(file.Sync(), unix.EINVAL, errors.ErrUnsupported)
	}
	return file.Sync()
}

// getUmask prefers /proc, because umask(2) changes the mask for all threads.
func getUmask() fs.FileMode {
	status, _ := os.ReadFile("/proc/self/status")
	_, field, _ := strings.Cut(string(status), "\nUmask:")
	var mask int
	if _, err := fmt.Sscanf(field, "%o", &mask); err != nil {
		mask = unix.Umask(0o077)
		unix.Umask(mask)
	}
	return fs.FileMode(mask)
}

func hashAttributes(info fs.FileInfo, inode uint64, ctimeNanos int64) uint64 {
	var encoded [32]byte
	for i, value := range [...]uint64{uint64(info.Size()), uint64(info.ModTime().UnixNano()), uint64(ctimeNanos), inode} {
		binary.LittleEndian.PutUint64(encoded[8*i:], value)
	}
	return xxhash.Sum64(encoded[:])
}
