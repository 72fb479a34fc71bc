package scan

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func TestAppendThatHasSetItsTimesButNotItsSizeIsGrowth(t *testing.T) {
	f := newFixture(t, "log")
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	descriptor, err := root.OpenFile("log")
	require.NoError(t, err)
	defer descriptor.Close()
	stat, err := descriptor.GetStat()
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(f.getPath("log"), time.Time{}, time.Unix(1, 0)))
	synctest.Test(t, func(t *testing.T) {
		file := &stableFile{File: descriptor, stat: stat, allowsGrowth: true}
		require.ErrorIs(t, file.checkStat(), errUnstable)
		time.AfterFunc(time.Millisecond, func() { _ = os.Truncate(f.getPath("log"), int64(stat.Size)+1) })
		require.NoError(t, file.checkStat())
		require.True(t, file.hasGrown)
	})
}

func TestManyDeletedFilesAreNoMissingMountWhileALaterOneRemains(t *testing.T) {
	f := newFixture(t, "z")
	require.NoError(t, f.runScan(Job{}))
	remaining, err := f.cache.GetRecord("z")
	require.NoError(t, err)
	f.cache = openDatabase(t).GetCollection(1)
	deleted := statcache.NewRecord(&pb.FileVersion{})
	changes := []statcache.Change{{Path: "z", Record: remaining}}
	for i := range maxProbedFileCount + 1 {
		changes = append(changes, statcache.Change{Path: fmt.Sprint("old-", i), Record: &deleted})
	}
	require.NoError(t, f.cache.ApplyChanges(changes, nil))
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	probes := &MountProbes{}
	require.False(t, IsOnMissingMount(root, f.cache, probes, "old-0"))

	// The probe allocates for each record, so the allocations show whether it is repeated.
	require.NoError(t, os.Remove(f.getPath("z")))
	allocationCount := testing.AllocsPerRun(20, func() { require.True(t, IsOnMissingMount(root, f.cache, probes, "old-0")) })
	require.Less(t, allocationCount, float64(maxProbedFileCount))
}
