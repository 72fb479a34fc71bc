package raftstore

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/diskguard"
)

// hangDisks blocks every operation beneath prefix, from the one numbered firstOperation on, until
// wakeUp is called. The blocked ones then take effect.
func hangDisks(fs vfs.FS, prefix string, firstOperation *atomic.Int64) (_ vfs.FS, wakeUp func()) {
	awake := make(chan struct{})
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, prefix) && firstOperation.Add(-1) <= 0 {
			<-awake
		}
		return nil
	})), sync.OnceFunc(func() { close(awake) })
}

func checkHang(t *testing.T, fs *vfs.MemFS, disk string, operation int64) {
	var remainingCount atomic.Int64
	remainingCount.Store(operation)
	hanging, wakeUp := hangDisks(fs, disk, &remainingCount)
	defer wakeUp()
	store := mustOpen(t, hanging)
	for index := uint64(2); index <= 16; index++ {
		appendEntry(t, store, index)
	}
	setKeys(t, store, 2, 16, "a")
	require.NoError(t, errors.Join(store.FlushState(2), store.log.Flush()))
	requireEntries(t, store, 16)
	remainingCount.Store(0)
	require.NoError(t, store.Mirror.Check())
	appendEntry(t, store, 17)
	failure := errors.Join(store.Mirror.ListFailures()...)
	require.ErrorIs(t, failure, diskguard.ErrHung)
	require.ErrorContains(t, failure, disk)
	requireEntries(t, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})), 17)

	wakeUp()
	require.Eventually(t, func() bool { return store.Mirror.Check() == nil && len(store.Mirror.ListFailures()) == 0 },
		5*time.Minute, 10*time.Millisecond)
	appendEntry(t, store, 18)
	for _, lost := range disks {
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, crashed.RemoveAll(lost))
		restarted := openStore(t, crashed)
		requireEntries(t, restarted, 18)
		require.Equal(t, []string{"a=value of a"}, readPairs(t, restarted.GetReader(2), nil, nil))
	}
	require.NoError(t, store.Close())
}

// The runs mostly wait, so they overlap whatever the number of cores.
func TestDiskThatHangsAtAnyOperationAndWakesUpLosesNothing(t *testing.T) {
	t.Parallel()
	initial := newDisks(t)
	store := mustOpen(t, initial)
	appendEntry(t, store, 1)
	require.NoError(t, store.Close())
	var runs sync.WaitGroup
	for operation := int64(1); operation < 700; operation += 17 {
		runs.Go(func() {
			t.Run(fmt.Sprint(operation), func(t *testing.T) {
				checkHang(t, initial.CrashClone(vfs.CrashCloneCfg{}), disks[operation%2], operation)
			})
		})
	}
	runs.Wait()
}

func TestHangOfBothDisksDropsNeither(t *testing.T) {
	t.Parallel()
	var remainingCount atomic.Int64
	remainingCount.Store(1 << 60)
	hanging, wakeUp := hangDisks(newDisks(t), "/disk", &remainingCount)
	store := openStore(t, hanging)
	remainingCount.Store(0)
	time.AfterFunc(8*time.Second, wakeUp)
	appendEntry(t, store, 1)
	require.Equal(t, 2, store.Mirror.GetMemberCount())
}
