package store

import "golang.org/x/sys/unix"

func (f osFile) StartWriteback(offset, size int64) {
	// Without a wait flag the call does not consume a write error, so Sync still reports it.
	_ = unix.SyncFileRange(int(f.Fd()), offset, size, unix.SYNC_FILE_RANGE_WRITE)
}

func (f osFile) Preallocate(size int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size) // the writes report a lack of space
}
