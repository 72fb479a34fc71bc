package store

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

// operation is one call of the file system: the occurrence-th of its kind on its path.
type operation struct {
	kind, path string
	occurrence int
}

// operationFileSystem records the operations on fragments and header caches, and fails the chosen ones.
// Concurrent calls do not change which ones those are.
type operationFileSystem struct {
	disk.FileSystem
	// usage, if set, replaces that of every disk.
	usage      atomic.Pointer[disk.Usage]
	mutex      sync.Mutex
	operations []operation
	getFailure func(operation) error
}

// startRecording returns the operations since its last call. getFailure may be nil.
func (s *operationFileSystem) startRecording(getFailure func(operation) error) []operation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recorded := s.operations
	s.operations, s.getFailure = nil, getFailure
	return recorded
}

func (s *operationFileSystem) runOperation(kind, path string, run func() error) error {
	if !strings.Contains(path, string(filepath.Separator)+disk.FragmentDirectoryName) &&
		!strings.Contains(path, fragment.HeaderCacheName) {
		return run()
	}
	s.mutex.Lock()
	current, getFailure := operation{kind: kind, path: path}, s.getFailure
	for slices.Contains(s.operations, current) {
		current.occurrence++
	}
	s.operations = append(s.operations, current)
	s.mutex.Unlock()
	if getFailure != nil {
		if err := getFailure(current); err != nil {
			return &fs.PathError{Op: kind, Path: path, Err: err}
		}
	}
	return run()
}

func runWithResult[T any](
	s *operationFileSystem, kind, path string, run func(string) (T, error),
) (result T, err error) {
	err = s.runOperation(kind, path, func() (err error) {
		result, err = run(path)
		return err
	})
	return result, err
}

func (s *operationFileSystem) openFile(kind, path string, open func(string) (disk.File, error)) (disk.File, error) {
	opened, err := runWithResult(s, kind, path, open)
	if err != nil {
		return nil, err
	}
	return &operationFile{opened, s, path}, nil
}

func (s *operationFileSystem) Create(path string) (disk.File, error) {
	return s.openFile("create", path, s.FileSystem.Create)
}

func (s *operationFileSystem) Open(path string) (disk.File, error) {
	return s.openFile("open", path, s.FileSystem.Open)
}

func (s *operationFileSystem) OpenForUpdate(path string) (disk.File, error) {
	return s.openFile("open for update", path, s.FileSystem.OpenForUpdate)
}

func (s *operationFileSystem) GetUsage(path string) (disk.Usage, error) {
	if usage := s.usage.Load(); usage != nil {
		return *usage, nil
	}
	return s.FileSystem.GetUsage(path)
}

func (s *operationFileSystem) ListEntries(path string) ([]disk.DirectoryEntry, error) {
	return runWithResult(s, "list", path, s.FileSystem.ListEntries)
}

func (s *operationFileSystem) Stat(path string) (fs.FileInfo, error) {
	return runWithResult(s, "stat", path, s.FileSystem.Stat)
}

func (s *operationFileSystem) Remove(path string) error {
	return s.runOperation("remove", path, func() error { return s.FileSystem.Remove(path) })
}

func (s *operationFileSystem) Rename(oldPath, newPath string) error {
	return s.runOperation("rename", oldPath, func() error { return s.FileSystem.Rename(oldPath, newPath) })
}

func (s *operationFileSystem) Link(oldPath, newPath string) error {
	return s.runOperation("link", oldPath, func() error { return s.FileSystem.Link(oldPath, newPath) })
}

func (s *operationFileSystem) MakeDirectory(path string) error {
	return s.runOperation("mkdir", path, func() error { return s.FileSystem.MakeDirectory(path) })
}

func (s *operationFileSystem) SyncDirectory(path string) error {
	return s.runOperation("sync directory", path, func() error { return s.FileSystem.SyncDirectory(path) })
}

type operationFile struct {
	disk.File
	system *operationFileSystem
	path   string
}

func (f *operationFile) ReadAt(data []byte, offset int64) (int, error) {
	return runWithResult(f.system, "read", f.path, func(string) (int, error) { return f.File.ReadAt(data, offset) })
}

func (f *operationFile) WriteAt(data []byte, offset int64) (int, error) {
	return runWithResult(f.system, "write", f.path, func(string) (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *operationFile) StartWrite(cells [][]byte, offset int64) (wait func() error) {
	err := f.system.runOperation("write", f.path, func() error { return f.File.StartWrite(cells, offset)() })
	return func() error { return err }
}

func (f *operationFile) Sync() error { return f.system.runOperation("sync", f.path, f.File.Sync) }

// Close releases the descriptor even if it fails, as the system call does.
func (f *operationFile) Close() error {
	err := f.File.Close()
	return f.system.runOperation("close", f.path, func() error { return err })
}

// runWithoutMaintenance runs the loops that make a store ready.
func (s *server) runWithoutMaintenance(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { s.reporter.runReports(ctx) })
	s.deleter.RunDeletions(ctx)
	loops.Wait()
	return nil
}
