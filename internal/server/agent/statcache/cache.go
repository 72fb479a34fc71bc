// Package statcache is the agent's state on disk: a copy of its part of the index with the file
// system metadata of each entry, an index of the files by inode, and the block trees of large files.
//
// Everything in it can be recomputed. It has no write-ahead log, so a crash loses a suffix of the
// writes, and a database that fails is replaced by an empty one on the next usable disk.
package statcache

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pebbledb"
)

const (
	// A database's directory is named namePrefix, formatVersion, "-" and its creation time.
	namePrefix    = "cache-v"
	formatVersion = 1

	blockCacheSize = 16 << 20
	memTableSize   = 16 << 20
	// maxMemTableCount is reached only while the disk is slower than the scan.
	maxMemTableCount = 6
)

// Cache owns the current Database. It is safe for concurrent use.
type Cache struct {
	fileSystem       vfs.FS
	stateDirectories []string
	logger           *slog.Logger

	mutex sync.Mutex
	// current is nil after a failed replacement, and after Close.
	current  *Database
	isClosed bool
	closers  sync.WaitGroup
}

// Database is one instance of the cache. All its methods are safe for concurrent use.
type Database struct {
	db        *pebble.DB
	lock      *pebble.Lock
	directory string
	users     sync.WaitGroup

	logger   *slog.Logger
	failOnce sync.Once
	// failed is closed at the first storage error.
	failed chan struct{}
}

// ErrFailed is the error of a Database after a storage error, which has been logged. The next
// Acquire returns an empty replacement.
var ErrFailed = errcode.New(errcode.Unavailable, "the agent's stat cache failed and will be rebuilt")

// errLocked means that another process uses the database.
var errLocked = errors.New("another agent is using it")

// Open opens the newest database in stateDirectories, or creates one, and removes all others. If no
// disk accepts a database, each Acquire tries again.
func Open(stateDirectories []string, logger *slog.Logger) (*Cache, error) {
	return openCache(vfs.Default, stateDirectories, logger)
}

func openCache(fileSystem vfs.FS, stateDirectories []string, logger *slog.Logger) (*Cache, error) {
	directories, err := listDatabases(stateDirectories)
	if err != nil {
		return nil, err
	}
	cache := &Cache{fileSystem: fileSystem, stateDirectories: stateDirectories, logger: logger}
	for _, directory := range directories {
		if cache.current == nil {
			if cache.current, err = cache.openDatabase(directory); err == nil {
				_ = cache.current.deleteRootRecords() // After an error, Acquire replaces the database.
				continue
			} else if errors.Is(err, errLocked) {
				return nil, err
			}
			logger.Warn("discarding an unusable stat cache", "error", err)
		}
		_ = os.RemoveAll(directory) // The next start tries again.
	}
	if cache.current == nil {
		if cache.current, err = cache.createDatabase(""); err != nil {
			logger.Error("starting without a stat cache", "error", err)
		}
	}
	return cache, nil
}

// listDatabases returns the database directories, newest first.
func listDatabases(stateDirectories []string) ([]string, error) {
	var directories []string
	for _, stateDirectory := range stateDirectories {
		entries, _ := os.ReadDir(stateDirectory) // A failed disk has no usable database.
		for _, entry := range entries {
			var version int
			if _, err := fmt.Sscanf(entry.Name(), namePrefix+"%d-", &version); err != nil {
				continue
			}
			directory := filepath.Join(stateDirectory, entry.Name())
			if version > formatVersion {
				return nil, fmt.Errorf("stat cache %q has format version %d, newer than %d: upgrade fedstore, or delete the directory", directory, version, formatVersion)
			}
			directories = append(directories, directory)
		}
	}
	slices.SortFunc(directories, func(a, b string) int { return strings.Compare(filepath.Base(b), filepath.Base(a)) })
	return directories, nil
}

// createDatabase uses the first state directory that works, starting after failedDirectory.
func (c *Cache) createDatabase(failedDirectory string) (*Database, error) {
	firstIndex := 1 + slices.IndexFunc(c.stateDirectories, func(directory string) bool { return filepath.Clean(directory) == failedDirectory })
	var failures []error
	for i := range c.stateDirectories {
		name := fmt.Sprintf("%s%d-%020d", namePrefix, formatVersion, time.Now().UnixNano())
		directory := filepath.Join(c.stateDirectories[(firstIndex+i)%len(c.stateDirectories)], name)
		err := os.Mkdir(directory, 0o700)
		if err == nil {
			var database *Database
			if database, err = c.openDatabase(directory); err == nil {
				return database, nil
			}
			_ = os.RemoveAll(directory)
		}
		failures = append(failures, err)
	}
	return nil, errcode.New(errcode.Unavailable, "%w: create one in %q: %w", ErrFailed, c.stateDirectories, errors.Join(failures...))
}

func (c *Cache) openDatabase(directory string) (*Database, error) {
	lock, err := pebble.LockDirectory(directory, vfs.Default)
	if pathErr := (*fs.PathError)(nil); errors.As(err, &pathErr) {
		return nil, fmt.Errorf("open stat cache: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("lock stat cache %q: %w: %w", directory, errLocked, err)
	}
	database := &Database{lock: lock, directory: directory, logger: c.logger, failed: make(chan struct{})}
	options := &pebble.Options{
		FS:   &manifestFS{FS: c.fileSystem, recordError: database.recordError, getFailure: database.GetFailure},
		Lock: lock, DisableWAL: true, Logger: pebbleLogger{c.logger},
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          blockCacheSize, MemTableSize: memTableSize, MemTableStopWritesThreshold: maxMemTableCount,
		L0StopWritesThreshold: 1000, MaxOpenFiles: 256,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = database.recordError(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { _ = database.recordError(info.Details) },
		},
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if database.db, err = pebbledb.OpenDatabase(directory, options); err == nil && database.GetFailure() != nil {
		err = errors.Join(ErrFailed, database.db.Close())
	}
	if err != nil {
		_ = lock.Close()
		return nil, fmt.Errorf("open stat cache %q: %w", directory, err)
	}
	return database, nil
}

// Acquire returns a database that has not failed, which stays open until Release.
func (c *Cache) Acquire() (*Database, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, errors.New("the stat cache is closed")
	}
	failedDirectory := ""
	if old := c.current; old != nil && old.GetFailure() != nil {
		c.current, failedDirectory = nil, filepath.Dir(old.directory)
		c.closers.Go(old.closeWhenUnused)
	}
	if c.current == nil {
		var err error
		if c.current, err = c.createDatabase(failedDirectory); err != nil {
			return nil, err
		}
	}
	c.current.users.Add(1)
	return c.current, nil
}

// Close waits for all users, and writes the database to disk.
func (c *Cache) Close() {
	c.mutex.Lock()
	if c.current != nil {
		c.closers.Go(c.current.closeWhenUnused)
	}
	c.current, c.isClosed = nil, true
	c.mutex.Unlock()
	c.closers.Wait()
}

// Release ends the use that Acquire began.
func (d *Database) Release() { d.users.Done() }

// StartFlush begins writing recent changes to disk, and returns a channel that is closed on success.
func (d *Database) StartFlush() <-chan struct{} {
	if d.GetFailure() != nil {
		return nil
	}
	flushed, err := d.db.AsyncFlush()
	_ = d.recordError(err)
	return flushed
}

// GetFailure returns ErrFailed or nil.
func (d *Database) GetFailure() error {
	select {
	case <-d.failed:
		return ErrFailed
	default:
		return nil
	}
}

// recordError marks the database as failed unless err is nil, and returns the error to report.
func (d *Database) recordError(err error) error {
	if err == nil {
		return nil
	}
	d.failOnce.Do(func() {
		d.logger.Error("the stat cache failed and will be rebuilt", "directory", d.directory, "error", err)
		close(d.failed)
	})
	return ErrFailed
}

func (d *Database) closeWhenUnused() {
	d.users.Wait()
	select {
	case <-d.StartFlush():
	case <-d.failed:
	}
	_ = d.recordError(errors.Join(d.db.Close(), d.lock.Close()))
	if d.GetFailure() != nil {
		_ = os.RemoveAll(d.directory) // Otherwise the next start removes it.
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. With manifestFS, only a violated invariant of Pebble reaches it.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("stat cache: " + fmt.Sprintf(format, arguments...))
}
