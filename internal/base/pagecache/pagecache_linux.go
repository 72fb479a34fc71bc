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

// prefetchStep is the default read-ahead, in bytes. The kernel cuts a longer POSIX_FADV_WILLNEED to that or to the
// device's request size.
const prefetchStep = 128 << 10

// PrefetchRange starts to read size bytes of file from offset. The requests are queued together, so a hard disk seeks once.
func PrefetchRange(file File, offset, size int64) {
	descriptor := int(file.Fd())
	for end := offset + size; offset < end && descriptor >= 0; offset += prefetchStep {
		_ = unix.Fadvise(descriptor, offset, min(prefetchStep, end-offset), unix.FADV_WILLNEED) // A read reports any error.
	}
}
