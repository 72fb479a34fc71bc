package pagecache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// EvictPages writes the dirty pages of file, and makes the next read go to the disk. The error is that of the write.
func EvictPages(file File) error {
	descriptor := int(file.Fd())
	if descriptor < 0 {
		return nil
	}
	// POSIX_FADV_DONTNEED skips pages that are dirty or being written.
	err := unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		err = unix.Fsync(descriptor)
	}
	_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) // It fails only for a pipe or an invalid descriptor.
	return os.NewSyscallError("sync_file_range", err)
}

// DisableReadAhead makes later reads of file load single pages. With read-ahead, an unreadable sector fails all
// pages of a large folio.
func DisableReadAhead(file File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) }
