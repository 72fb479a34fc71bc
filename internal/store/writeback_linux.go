package store

import (
	"errors"

	"golang.org/x/sys/unix"
)

// WriteThrough uses O_DIRECT, and falls back to the page cache where the file system or the
// alignment of data does not allow that.
func (f osFile) WriteThrough(data []byte, offset int64) error {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); err == nil {
		_, writeError := f.WriteAt(data, offset)
		if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, 0); err != nil || !errors.Is(writeError, unix.EINVAL) {
			return errors.Join(writeError, err)
		}
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	// Without a wait flag the call does not consume a write error, so Sync still reports it.
	_ = unix.SyncFileRange(int(f.Fd()), offset, int64(len(data)), unix.SYNC_FILE_RANGE_WRITE)
	return nil
}
