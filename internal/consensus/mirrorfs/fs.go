package mirrorfs

import (
	"bufio"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fedstore/fedstore/internal/base/diskguard"
)

var _ vfs.FS = (*FS)(nil)

// changeAll runs operation on every member, one after the other.
func (f *FS) changeAll(operation func(*member) error) error {
	f.changeMutex.RLock()
	defer f.changeMutex.RUnlock()
	members := f.getMembers()
	errs := make([]error, len(members))
	for i, m := range members {
		errs[i] = operation(m)
	}
	return f.dropFailed(members, errs)
}

// syncAll runs operation on every member in parallel.
func (f *FS) syncAll(operation func(*member) error) error {
	f.changeMutex.RLock()
	defer f.changeMutex.RUnlock()
	members := f.getMembers()
	errs := make([]error, len(members))
	var others sync.WaitGroup
	for i := 1; i < len(members); i++ {
		others.Go(func() { errs[i] = operation(members[i]) })
	}
	errs[0] = operation(members[0])
	others.Wait()
	return f.dropFailed(members, errs)
}

func isHung(err error) bool { return errors.Is(err, diskguard.ErrHung) }

// dropFailed drops the members that hang, and those that failed where another succeeded. An
// operation that fails on all the others is the caller's error.
func (f *FS) dropFailed(members []*member, errs []error) (result error) {
	hasSucceeded := slices.Contains(errs, nil)
	for i, err := range errs {
		if err != nil && (hasSucceeded || isHung(err)) {
			if err = f.dropMember(members[i], err); err != nil {
				return err
			}
		} else if result == nil {
			result = err
		}
	}
	if !hasSucceeded && result == nil {
		return errs[0]
	}
	return result
}

// readAny returns the result of the first member on which operation succeeds, and drops those
// before it. If all fail, it returns the result of the last that does not hang.
func readAny[T any](f *FS, operation func(*member) (T, error)) (T, error) {
	members := f.getMembers()
	result, err := operation(members[0])
	if err == nil || len(members) == 1 {
		return result, err
	}
	// A change in progress makes members differ, so the comparison excludes changes.
	f.changeMutex.Lock()
	defer f.changeMutex.Unlock()
	members = f.getMembers()
	errs := make([]error, 0, len(members))
	for _, m := range members {
		memberResult, memberErr := operation(m)
		errs = append(errs, memberErr)
		if memberErr == nil {
			return memberResult, f.dropFailed(members, errs)
		} else if !isHung(memberErr) {
			result, err = memberResult, memberErr
		}
	}
	return result, err
}

func (f *FS) getPath(m *member, name string) string { return f.base.PathJoin(m.root, name) }

// openForWriting opens a file on every member with open.
func (f *FS) openForWriting(name string, category vfs.DiskWriteCategory, open func(*member) (vfs.File, error)) (vfs.File, error) {
	result := &file{fs: f, name: name, reopen: func(m *member) (vfs.File, error) { return f.base.OpenReadWrite(f.getPath(m, name), category) }}
	if err := f.changeAll(func(m *member) error { _, err := result.openHandle(m, open); return err }); err != nil {
		_ = result.Close()
		return nil, err
	}
	return result, nil
}

// openForReading opens a file on one member; the others follow when they are needed.
func (f *FS) openForReading(name string, open func(*member) (vfs.File, error)) (vfs.File, error) {
	result := &file{fs: f, name: name, reopen: open}
	if _, err := readAny(f, result.getHandle); err != nil {
		_ = result.Close()
		return nil, err
	}
	return result, nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := f.openForWriting(name, category, func(m *member) (vfs.File, error) { return f.base.Create(f.getPath(m, name), category) })
	if err == nil && isTable(name) {
		closed := make(chan struct{})
		f.unfinishedTables.Store(name, closed)
		markFinished := sync.OnceFunc(func() {
			f.unfinishedTables.CompareAndDelete(name, closed)
			close(closed)
		})
		return &tableFile{created, bufio.NewWriterSize(created, tableBufferSize), markFinished}, nil
	}
	return created, err
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openForWriting(name, category, func(m *member) (vfs.File, error) {
		return f.base.OpenReadWrite(f.getPath(m, name), category, options...)
	})
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(newName, category, func(m *member) (vfs.File, error) {
		return f.base.ReuseForWrite(f.getPath(m, oldName), f.getPath(m, newName), category)
	})
}

// Open implements vfs.FS.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if isTable(name) && slices.Contains(options, vfs.SequentialReadsOption) {
		table, err := f.Open(name, vfs.RandomReadsOption)
		if err != nil {
			return nil, err
		}
		return &sequentialTable{File: table}, nil
	}
	return f.openForReading(name, func(m *member) (vfs.File, error) { return f.base.Open(f.getPath(m, name), options...) })
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	return f.openForReading(name, func(m *member) (vfs.File, error) { return f.base.OpenDir(f.getPath(m, name)) })
}

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	return f.changeAll(func(m *member) error { return f.base.Link(f.getPath(m, oldName), f.getPath(m, newName)) })
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	return f.changeAll(func(m *member) error { return f.base.Rename(f.getPath(m, oldName), f.getPath(m, newName)) })
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.changeAll(func(m *member) error { return f.base.Remove(f.getPath(m, name)) })
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	return f.changeAll(func(m *member) error { return f.base.RemoveAll(f.getPath(m, name)) })
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(name string, mode os.FileMode) error {
	return f.changeAll(func(m *member) error { return f.base.MkdirAll(f.getPath(m, name), mode) })
}

// List implements vfs.FS.
func (f *FS) List(name string) ([]string, error) {
	return readAny(f, func(m *member) ([]string, error) { return f.base.List(f.getPath(m, name)) })
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	return readAny(f, func(m *member) (vfs.FileInfo, error) { return f.base.Stat(f.getPath(m, name)) })
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	return readAny(f, func(m *member) (vfs.DiskUsage, error) { return f.base.GetDiskUsage(f.getPath(m, name)) })
}

// Lock implements vfs.FS. Open has already locked the whole of every member.
func (f *FS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// PathBase implements vfs.FS.
func (f *FS) PathBase(path string) string { return f.base.PathBase(path) }

// PathJoin implements vfs.FS.
func (f *FS) PathJoin(elements ...string) string { return f.base.PathJoin(elements...) }

// PathDir implements vfs.FS.
func (f *FS) PathDir(path string) string { return f.base.PathDir(path) }

// Unwrap implements vfs.FS. The base has other names, so it is not exposed.
func (f *FS) Unwrap() vfs.FS { return nil }
