package raftstore

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// abortOnError calls Options.Abort unless err is nil. It returns only nil.
func (s *Store) abortOnError(err error) error {
	if err != nil {
		s.options.Abort(fmt.Errorf("cannot write the metadata to any of %q; free space or replace the disks, then start the core again: %w", s.options.Directories, err))
	}
	return nil
}

// failStopFS aborts when a write fails on every disk of the mirror. If Pebble saw the error, it would
// panic for a write-ahead log or a manifest, and retry a flush or a compaction forever.
type failStopFS struct {
	vfs.FS
	store *Store
}

func (f failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return failStopFile{file, f.store}, f.store.abortOnError(err)
}

func (f failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return failStopFile{file, f.store}, f.store.abortOnError(err)
}

func (f failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failStopFile{directory, f.store}, nil
}

type failStopFile struct {
	vfs.File
	store *Store
}

func (f failStopFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.store.abortOnError(err)
}

func (f failStopFile) Sync() error     { return f.store.abortOnError(f.File.Sync()) }
func (f failStopFile) SyncData() error { return f.store.abortOnError(f.File.SyncData()) }

func (f failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.store.abortOnError(err)
}
