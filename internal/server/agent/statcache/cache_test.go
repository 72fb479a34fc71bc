package statcache

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

var logger = slog.New(slog.DiscardHandler)

// useCache opens a cache, calls use, and closes it.
func useCache(t *testing.T, stateDirectories []string, use func(*Cache, *Database)) {
	cache, err := Open(stateDirectories, logger)
	require.NoError(t, err)
	defer cache.Close()
	database, err := cache.Acquire()
	require.NoError(t, err)
	defer database.Release()
	use(cache, database)
}

func TestRecordsStayReconciledOnlyAtTheirCheckpoint(t *testing.T) {
	directories := []string{t.TempDir()}
	record := &Record{Hash: content.Hash{1}, IsTrusted: true, Stat: dataset.Stat{Type: 2, Mode: 0o777, Size: 1 << 40, MtimeNanos: -1, CtimeNanos: 5, Inode: 1 << 63}}
	useCache(t, directories, func(_ *Cache, database *Database) {
		require.NoError(t, database.GetCollection(1).MarkReconciled(0))
		require.NoError(t, database.GetCollection(1).ApplyChanges([]Change{{Path: "file", Record: record}}, &Checkpoint{"agent", 3, 7, nil}))
	})
	for _, sequence := range []uint64{7, 8} {
		useCache(t, directories, func(_ *Cache, database *Database) {
			require.NoError(t, database.Resume(Checkpoint{"agent", 3, sequence, nil}))
			isReconciled, err := database.GetCollection(1).IsReconciled(0)
			require.NoError(t, err)
			require.Equal(t, sequence == 7, isReconciled)
			actual, err := database.GetCollection(1).GetRecord("file")
			require.NoError(t, err)
			require.Equal(t, record, actual)
		})
	}
}

func TestShrinkingAFileRemovesItsSurplusPages(t *testing.T) {
	useCache(t, []string{t.TempDir()}, func(_ *Cache, database *Database) {
		const oldSize = 1 << 30
		collection := database.GetCollection(1)
		for id := range content.ListPageIDs(oldSize) {
			require.NoError(t, collection.StorePage("file", id, []byte{1}))
		}
		require.NoError(t, collection.ApplyChanges([]Change{{Path: "file", Record: &Record{Stat: dataset.Stat{Size: 1 << 20}}, Old: &Record{Stat: dataset.Stat{Size: oldSize}}}}, nil))
		for id := range content.ListPageIDs(oldSize) {
			page, err := collection.LoadPage("file", id)
			require.NoError(t, err)
			require.Equal(t, id == content.PageID{}, page != nil)
		}
	})
}

func TestFailedDatabaseMovesToTheNextDisk(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	useCache(t, directories, func(cache *Cache, database *Database) {
		require.NoError(t, database.GetCollection(1).MarkReconciled(0))
		require.NoError(t, os.Rename(database.directory, filepath.Join(t.TempDir(), "lost")))
		database.StartFlush()
		require.Eventually(t, func() bool { return database.GetFailure() != nil }, time.Minute, time.Millisecond)
		require.ErrorIs(t, database.GetCollection(1).MarkReconciled(0), ErrFailed)

		replacement, err := cache.Acquire()
		require.NoError(t, err)
		defer replacement.Release()
		require.Equal(t, directories[1], filepath.Dir(replacement.directory))
		isReconciled, err := replacement.GetCollection(1).IsReconciled(0)
		require.NoError(t, err)
		require.False(t, isReconciled)
	})
}

func TestDamagedDatabaseIsReplaced(t *testing.T) {
	directories := []string{t.TempDir()}
	var damagedDirectory string
	useCache(t, directories, func(_ *Cache, database *Database) {
		damagedDirectory = database.directory
		require.NoError(t, database.GetCollection(1).MarkReconciled(0))
	})
	tables, err := filepath.Glob(filepath.Join(damagedDirectory, "*.sst"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(tables[0]))
	useCache(t, directories, func(_ *Cache, database *Database) { require.NotEqual(t, damagedDirectory, database.directory) })
	require.NoDirExists(t, damagedDirectory)
}

func TestOpenRefusesALockedOrNewerDatabase(t *testing.T) {
	directories := []string{t.TempDir()}
	useCache(t, directories, func(_ *Cache, database *Database) {
		_, err := Open(directories, logger)
		require.ErrorIs(t, err, errLocked)
		require.DirExists(t, database.directory)
	})
	require.NoError(t, os.Mkdir(filepath.Join(directories[0], "cache-v2-1"), 0o700))
	_, err := Open(directories, logger)
	require.ErrorContains(t, err, "format version 2")
}

func writeAndFlush(cache *Cache) error {
	database, err := cache.Acquire()
	if err != nil {
		return err
	}
	defer database.Release()
	if err := database.GetCollection(1).MarkReconciled(0); err != nil {
		return err
	}
	select {
	case <-database.StartFlush():
	case <-database.failed:
	}
	return database.GetFailure()
}

// Each run fills the disk at a later operation of two starts that write and flush.
func TestFullDiskAtAnyOperationFailsOnlyTheDatabase(t *testing.T) {
	for failingOperation, hasFailed := int64(1), true; hasFailed; failingOperation++ {
		var operationCount atomic.Int64
		var isFreed atomic.Bool
		directories := []string{t.TempDir()}
		fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !isFreed.Load() && operationCount.Add(1) >= failingOperation {
				return syscall.ENOSPC
			}
			return nil
		}))
		for start := range 2 {
			cache, err := openCache(fileSystem, directories, logger)
			require.NoError(t, err)
			if err := writeAndFlush(cache); err != nil {
				require.Equal(t, errcode.Unavailable, errcode.Get(err), "operation %d: %v", failingOperation, err)
			}
			if start == 1 {
				isFreed.Store(true)
				_ = writeAndFlush(cache) // It may report a failure in the background from before.
				require.NoError(t, writeAndFlush(cache), "operation %d", failingOperation)
			}
			cache.Close()
		}
		hasFailed = operationCount.Load() >= failingOperation
	}
}

// Each run erases the first disk at a later operation of a start that writes and flushes.
func TestDiskErasedAtAnyOperationFailsOnlyTheDatabase(t *testing.T) {
	for _, hasDatabase := range []bool{false, true} {
		for erasingOperation, isErased := 1, true; isErased; erasingOperation++ {
			// mutex guards the next two variables, and is held during the erasure.
			var mutex sync.Mutex
			operationCount, mayErase := 0, true
			directories, erasedDirectory := []string{t.TempDir(), t.TempDir()}, filepath.Join(t.TempDir(), "erased")
			if hasDatabase {
				useCache(t, directories, func(cache *Cache, _ *Database) { require.NoError(t, writeAndFlush(cache)) })
			}
			fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operationCount++; mayErase && operationCount == erasingOperation {
					assert.NoError(t, errors.Join(os.Rename(directories[0], erasedDirectory), os.Mkdir(directories[0], 0o700)))
				}
				return nil
			}))
			cache, err := openCache(fileSystem, directories, logger)
			require.NoError(t, err)
			_ = writeAndFlush(cache)
			mutex.Lock()
			isErased, mayErase = operationCount >= erasingOperation, false
			mutex.Unlock()
			_ = writeAndFlush(cache) // It may be the first to notice the erasure.
			require.NoError(t, writeAndFlush(cache), "operation %d", erasingOperation)
			cache.Close()
		}
	}
}

// newFullFileSystem fails each write to a path that contains substring while isFull is set, and counts those failures.
func newFullFileSystem(substring string, isFull *atomic.Bool, failureCount *atomic.Int64) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && isFull.Load() && strings.Contains(operation.Path, substring) {
			failureCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
}

// The bubble fails the test if a goroutine of the database, which could start a compaction, outlives the failed open.
func TestFailedOpenLeavesNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		var failureCount atomic.Int64
		isFull.Store(true)
		cache, err := openCache(newFullFileSystem("dbtmp", &isFull, &failureCount), []string{t.TempDir()}, logger)
		require.NoError(t, err)
		_, err = cache.Acquire()
		require.ErrorIs(t, err, syscall.ENOSPC)
		cache.Close()
	})
}

func TestFailedFlushIsRepeatedAfterADelay(t *testing.T) {
	const expectedFailureCount = 5
	var isFull atomic.Bool
	var failureCount atomic.Int64
	cache, err := openCache(newFullFileSystem(".sst", &isFull, &failureCount), []string{t.TempDir()}, logger)
	require.NoError(t, err)
	defer cache.Close()
	database, err := cache.Acquire()
	require.NoError(t, err)
	defer database.Release()
	require.NoError(t, database.GetCollection(1).MarkReconciled(0))
	isFull.Store(true)
	start := time.Now()
	database.StartFlush()
	require.Eventually(t, func() bool { return failureCount.Load() >= expectedFailureCount }, time.Minute, time.Millisecond)
	require.GreaterOrEqual(t, time.Since(start), (expectedFailureCount-1)*retryDelay)
}
