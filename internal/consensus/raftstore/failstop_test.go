package raftstore

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// runUntilDisksAreFull opens the store and calls work, on disks that have space for operationCount
// operations. It returns the first error or the cause of the abort, and the disks at that time.
func runUntilDisksAreFull(t *testing.T, fs *vfs.MemFS, operationCount int64, work func(*Store) error) (*vfs.MemFS, error) {
	var usedCount atomic.Int64
	options := makeOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		needsSpace := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpLink, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, operation.Kind)
		if needsSpace && usedCount.Add(1) > operationCount {
			return syscall.ENOSPC
		}
		return nil
	})))
	results := make(chan error)
	options.Abort = func(cause error) {
		results <- cause
		select {}
	}
	go func() {
		store, err := Open(options)
		if err == nil {
			err = work(store)
		}
		results <- err
	}()
	err := <-results
	// CrashClone would undo the removal of a label that is not synced.
	for _, root := range addSubdirectory(disks) {
		directory, err := fs.OpenDir(root)
		require.NoError(t, err)
		require.NoError(t, directory.Sync())
	}
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), err
}

// Each run fills both disks at a later operation, and restarts twice before space is freed.
func TestFullDisksAtAnyOperationLoseNothing(t *testing.T) {
	t.Parallel()
	initial := newDisks(t)
	store, err := Open(makeOptions(initial))
	require.NoError(t, err)
	appendEntry(t, store, 1)
	require.NoError(t, store.Close())
	for operationCount := int64(0); ; operationCount += 3 {
		var lastIndex atomic.Uint64
		lastIndex.Store(1)
		fs, err := runUntilDisksAreFull(t, initial.CrashClone(vfs.CrashCloneCfg{}), operationCount, func(store *Store) error {
			for index := uint64(2); index <= 16; index++ {
				appendEntry(t, store, index)
				lastIndex.Store(index)
			}
			setKeys(t, store, 2, 16, "a")
			return store.Close()
		})
		if err == nil {
			require.Positive(t, operationCount)
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC, "operation %d", operationCount)
		for range 2 {
			fs, err = runUntilDisksAreFull(t, fs, 0, (*Store).Close)
			require.ErrorIs(t, err, syscall.ENOSPC, "operation %d", operationCount)
			require.ErrorContains(t, err, `["/disk0" "/disk1"]`)
		}

		restarted, err := Open(makeOptions(fs))
		require.NoError(t, err, "operation %d", operationCount)
		stored, err := restarted.LoadGroup(3)
		require.NoError(t, err)
		require.GreaterOrEqual(t, stored.Log.GetLastIndex(), lastIndex.Load(), "operation %d", operationCount)
		requireEntries(t, restarted, stored.Log.GetLastIndex())
		require.NoError(t, restarted.Mirror.Check())
		require.Equal(t, 2, restarted.Mirror.GetMemberCount())
		require.NoError(t, restarted.Close())
	}
}
