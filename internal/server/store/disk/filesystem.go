package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/fedstore/fedstore/internal/base/pagecache"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

const (
	DirectoryMode = 0o700
	FileMode      = 0o600
)

// FileSystem is all that a running store does to its disks. Tests wrap it to inject faults.
type FileSystem interface {
	// Create opens a new file for writing, and fails if path exists.
	Create(path string) (File, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	// OpenForUpdate opens an existing file for reading and writing.
	OpenForUpdate(path string) (File, error)
	Remove(path string) error
	Rename(oldPath, newPath string) error
	// Link gives a file a second name, and fails if newPath exists.
	Link(oldPath, newPath string) error
	// ListEntries reads a directory and no inode. The order is arbitrary. With an error it may return some entries.
	ListEntries(path string) ([]DirectoryEntry, error)
	Stat(path string) (fs.FileInfo, error)
	// MakeDirectory creates one directory, never its parents.
	MakeDirectory(path string) error
	SyncDirectory(path string) error
	GetUsage(path string) (Usage, error)
	// ProbeDevice reads and writes the disk at path without the page cache.
	ProbeDevice(path string) error
}

type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	pagecache.File
	// Preallocate reserves space if it can, which makes writes cheaper and the file contiguous.
	Preallocate(size int64)
	// StartWrite writes the concatenation of cells, which must not change until wait has returned.
	// Page-aligned cells bypass the page cache where the file system allows it. They still need Sync.
	StartWrite(cells [][]byte, offset int64) (wait func() error)
	Sync() error
}

// DirectoryEntry is a name, with its inode number or 0.
type DirectoryEntry struct {
	Name  string
	Inode uint64
}

// Usage describes the file system that holds a path.
type Usage struct {
	CapacityBytes uint64
	FreeBytes     uint64
}

type OSFileSystem struct{}

type osFile struct{ *os.File }

func (f osFile) StartWrite(cells [][]byte, offset int64) (wait func() error) {
	writeRest := func(writtenCount int, err error) error {
		for index := 0; index < len(cells) && err == nil; index++ {
			if index >= writtenCount {
				_, err = f.WriteAt(cells[index], offset)
			}
			offset += int64(len(cells[index]))
		}
		return err
	}
	if waitForDirectWrite := f.startDirectWrite(cells, offset); waitForDirectWrite != nil {
		return func() error { return writeRest(waitForDirectWrite()) }
	}
	err := writeRest(0, nil)
	return func() error { return err }
}

func openFile(path string, flags int) (File, error) {
	opened, err := os.OpenFile(path, flags, FileMode)
	if err != nil {
		return nil, err
	}
	return osFile{opened}, nil
}

func (OSFileSystem) Create(path string) (File, error) {
	return openFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
}

func (OSFileSystem) OpenForUpdate(path string) (File, error) { return openFile(path, os.O_RDWR) }

func (OSFileSystem) Open(path string) (File, error)        { return openFile(path, os.O_RDONLY) }
func (OSFileSystem) Remove(path string) error              { return os.Remove(path) }
func (OSFileSystem) Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }
func (OSFileSystem) MakeDirectory(path string) error       { return os.Mkdir(path, DirectoryMode) }

func (OSFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }
func (OSFileSystem) Link(oldPath, newPath string) error   { return os.Link(oldPath, newPath) }

func (OSFileSystem) ListEntries(path string) ([]DirectoryEntry, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return readEntries(directory)
}

func (OSFileSystem) SyncDirectory(path string) error { return statedir.SyncDirectory(path) }

// ReplaceFile syncs the file, but not its directory.
func ReplaceFile(files FileSystem, path string, encoded []byte) error {
	temporaryPath := path + ReplacementSuffix
	_ = files.Remove(temporaryPath) // Create fails if it remains
	created, err := files.Create(temporaryPath)
	if err != nil {
		return err
	}
	_, err = created.WriteAt(encoded, 0)
	if err := errors.Join(err, created.Sync(), created.Close()); err != nil {
		return err
	}
	return files.Rename(temporaryPath, path)
}
