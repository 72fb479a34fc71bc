package mirrorfs

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File. It keeps its own offset, so that a member can join at any time.
type file struct {
	fs   *FS
	name string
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

// tableMagic ends a table's footer.
var tableMagic = []byte("\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3")

// ReadAt repairs a table if no member can read it, as when each has lost other sectors, or if the
// members' footers differ. A footer has no checksum, and Pebble may panic on a damaged one.
func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.readFromMembers(buffer, offset)
	if !isTable(f.name) {
		return count, err
	}
	isDamaged := err != nil && !errors.Is(err, io.EOF) ||
		bytes.HasSuffix(buffer[:count], tableMagic) && f.hasOtherContent(buffer[:count], offset)
	if isDamaged && f.fs.RepairFile(f.name) == nil {
		return f.readFromMembers(buffer, offset)
	}
	return count, err
}

// hasOtherContent reports whether a member has anything but data at offset.
func (f *file) hasOtherContent(data []byte, offset int64) bool {
	return slices.ContainsFunc(f.fs.getMembers(), func(m *member) bool {
		actual := make([]byte, len(data))
		err := f.bindHandle(func(opened vfs.File) error { _, err := opened.ReadAt(actual, offset); return err })(m)
		return err == nil && !bytes.Equal(actual, data)
	})
}

// readFromMembers treats a short read as a failure of the member if another member has the bytes.
func (f *file) readFromMembers(buffer []byte, offset int64) (int, error) {
	// When the read passes the end of the file on every member, the longest result counts.
	longestCount, failure := -1, error(nil)
	count, err := readAny(f.fs, func(m *member) (count int, err error) {
		opened, err := f.getHandle(m)
		if err == nil {
			count, err = opened.ReadAt(buffer, offset)
		}
		if errors.Is(err, io.EOF) {
			longestCount = max(longestCount, count)
		} else if err != nil {
			failure = err
		}
		return count, err
	})
	if err == nil || longestCount < 0 {
		return count, err
	}
	if failure != nil {
		// The member that failed may have the rest.
		if info, err := f.Stat(); err != nil || info.Size() > offset+int64(longestCount) {
			return 0, failure
		}
	}
	return longestCount, io.EOF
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

// Close drops a member on which it fails, and reports only an error of the last one.
func (f *file) Close() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, h := range f.handles {
		if closeErr := h.file.Close(); closeErr != nil && slices.Contains(f.fs.getMembers(), h.member) {
			err = errors.Join(err, f.fs.dropMember(h.member, closeErr))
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
	buffer       *bufio.Writer
	markFinished func()
}

func (f *tableFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *tableFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *tableFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *tableFile) Close() error {
	defer f.markFinished()
	return errors.Join(f.buffer.Flush(), f.File.Close())
}

// Fd returns a descriptor that is never open. Pebble only compares it with vfs.InvalidFd, for which
// it would replace each SyncTo, one per 512 KiB, by an fsync.
func (f *tableFile) Fd() uintptr { return math.MaxInt32 }
