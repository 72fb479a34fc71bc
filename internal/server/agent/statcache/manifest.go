package statcache

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryDelay precedes each new table of a failed Database. Pebble repeats a failed flush or compaction without a delay.
const retryDelay = 20 * time.Millisecond

// manifestFS keeps from Pebble the errors that it treats as fatal: those of its manifest, its marker
// files, the empty write-ahead log that each start creates, and the syncs of its directory. They fail the
// Database instead. The manifest on disk stays a prefix of what Pebble wrote, so the next start opens an
// earlier state or discards the directory.
type manifestFS struct {
	vfs.FS
	recordError func(error) error
	getFailure  func() error
	hasFailed   atomic.Bool
}

// runOperation skips operation after the first failure.
func (f *manifestFS) runOperation(operation func() error) {
	if !f.hasFailed.Load() && f.recordError(operation()) != nil {
		f.hasFailed.Store(true)
	}
}

func (f *manifestFS) hasFatalErrors(path string) bool {
	name := f.PathBase(path)
	return strings.HasPrefix(name, "MANIFEST") || strings.HasPrefix(name, "marker.") || strings.HasSuffix(name, ".log")
}

func (f *manifestFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if !f.hasFatalErrors(path) {
		if f.getFailure() != nil && strings.HasSuffix(path, ".sst") {
			time.Sleep(retryDelay)
		}
		return f.FS.Create(path, category)
	}
	f.runOperation(func() error {
		file, err = f.FS.Create(path, category)
		return err
	})
	if file == nil || err != nil {
		return vfs.NewMem().Create("discarded", category)
	}
	return &manifestFile{file, f}, nil
}

func (f *manifestFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return &manifestFile{directory, f}, nil
}

func (f *manifestFS) Remove(path string) error {
	if !f.hasFatalErrors(path) {
		return f.FS.Remove(path)
	}
	f.runOperation(func() error { return f.FS.Remove(path) })
	return nil
}

type manifestFile struct {
	vfs.File
	fs *manifestFS
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.fs.runOperation(func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f *manifestFile) Sync() error {
	f.fs.runOperation(f.File.Sync)
	return nil
}

func (f *manifestFile) Close() error {
	_ = f.fs.recordError(f.File.Close())
	return nil
}
