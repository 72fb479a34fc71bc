package mirrorfs

import (
	"bufio"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File. It keeps its own offset, so that a member can join at any time.
type file struct {
	fs *FS
	// reopen opens the existing file on a member that has no handle yet.
	reopen func(*member) (vfs.File, error)
	offset int64

	mutex   sync.RWMutex
	handles []handle
}

type handle struct {
	member *member
	file   vfs.File
}

func (f *file) findHandle(m *member) vfs.File {
	for _, h := range f.handles {
		if h.member == m {
			return h.file
		}
	}
	return nil
}

func (f *file) getHandle(m *member) (vfs.File, error) {
	f.mutex.RLock()
	found := f.findHandle(m)
	f.mutex.RUnlock()
	if found != nil {
		return found, nil
	}
	return f.openHandle(m, f.reopen)
}

func (f *file) openHandle(m *member, open func(*member) (vfs.File, error)) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if found := f.findHandle(m); found != nil {
		return found, nil
	}
	opened, err := open(m)
	if err == nil {
		f.handles = append(f.handles, handle{m, opened})
	}
	return opened, err
}

// bindHandle adapts an operation on a file to one on a member.
func (f *file) bindHandle(operation func(vfs.File) error) func(*member) error {
	return func(m *member) error {
		opened, err := f.getHandle(m)
		if err != nil {
			return err
		}
		return operation(opened)
	}
}

// ReadAt treats a short read as a failure of the member if another member has the bytes.
func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	// When the read passes the end of the file on every member, the longest result counts.
	longestCount, longestErr := -1, error(nil)
	count, err := readAny(f.fs, func(m *member) (int, error) {
		opened, err := f.getHandle(m)
		if err != nil {
			return 0, err
		}
		count, err := opened.ReadAt(buffer, offset)
		if errors.Is(err, io.EOF) && count > longestCount {
			longestCount, longestErr = count, err
		}
		return count, err
	})
	if err != nil && longestErr != nil {
		return longestCount, longestErr
	}
	return count, err
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	if count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fs.changeAll(f.bindHandle(func(opened vfs.File) error { _, err := opened.WriteAt(data, offset); return err })); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *file) Sync() error     { return f.fs.syncAll(f.bindHandle(vfs.File.Sync)) }
func (f *file) SyncData() error { return f.fs.syncAll(f.bindHandle(vfs.File.SyncData)) }

func (f *file) SyncTo(length int64) (isFullSync bool, err error) {
	return false, f.fs.changeAll(f.bindHandle(func(opened vfs.File) error { _, err := opened.SyncTo(length); return err }))
}

func (f *file) Stat() (vfs.FileInfo, error) {
	// The open file of a disk that was wiped reports a size of 0 without an error.
	var largest vfs.FileInfo
	var failure error
	for _, m := range f.fs.getMembers() {
		opened, err := f.getHandle(m)
		var info vfs.FileInfo
		if err == nil {
			info, err = opened.Stat()
		}
		if err != nil {
			failure = err
		} else if largest == nil || info.Size() > largest.Size() {
			largest = info
		}
	}
	if largest == nil {
		return nil, failure
	}
	return largest, nil
}

// Preallocate, Prefetch and Fd serve hints, which the mirror does without.
func (f *file) Preallocate(int64, int64) error { return nil }
func (f *file) Prefetch(int64, int64) error    { return nil }
func (f *file) Fd() uintptr                    { return vfs.InvalidFd }

// Close reports only errors of current members.
func (f *file) Close() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, h := range f.handles {
		if closeErr := h.file.Close(); slices.Contains(f.fs.getMembers(), h.member) {
			err = errors.Join(err, closeErr)
		}
	}
	f.handles = nil
	return err
}

// tableBufferSize replaces Pebble's 4 KiB, at which the system calls cost more than the copying.
const tableBufferSize = 128 << 10

// tableFile buffers the writes to a new table, which is not read before it is synced or closed.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *tableFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *tableFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *tableFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *tableFile) Close() error                   { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// Fd returns a descriptor that is never open. Pebble only compares it with vfs.InvalidFd, for which
// it would replace each SyncTo, one per 512 KiB, by an fsync.
func (f *tableFile) Fd() uintptr { return math.MaxInt32 }
