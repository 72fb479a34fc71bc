//go:build linux

package scan

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/disktest"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func mountFileSystem(t *testing.T, source, target, fileSystemType string, flags uintptr) (unmount func()) {
	require.NoError(t, os.MkdirAll(target, 0o755))
	if err := syscall.Mount(source, target, fileSystemType, flags, ""); err != nil {
		disktest.SkipOutsideCI(t, "mounting is not permitted: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(target, syscall.MNT_DETACH) })
	return func() { require.NoError(t, syscall.Unmount(target, syscall.MNT_DETACH)) }
}

func TestMissingMountAboveTheRootDeletesNothingUntilConfirmed(t *testing.T) {
	f := newFixture(t)
	storage := f.root
	f.root = f.getPath("survey")
	f.writeFile("old-copy", 1, 1)
	unmount := mountFileSystem(t, "none", storage, "tmpfs", 0)
	f.writeFile("old-copy", 1, 1)
	f.writeFile("raw/frame", 2, 1)
	require.NoError(t, f.runScan(Job{}))
	expected := f.listExpectedEntries()
	unmount()
	require.ErrorContains(t, f.runScan(Job{}), "no longer mounted")
	require.Equal(t, expected, f.index)
	require.NoError(t, f.runScan(Job{ConfirmDeletions: true}))
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
}

func TestBindMountOfAnotherDirectoryDeletesNothingUnlessItHasTheFiles(t *testing.T) {
	f := newFixture(t, "kept")
	unmount := mountFileSystem(t, t.TempDir(), f.getPath("volume"), "", syscall.MS_BIND)
	f.writeFile("volume/a", 1, 1)
	f.writeFile("volume/b", 1, 1)
	require.NoError(t, f.runScan(Job{}))
	expected := f.listExpectedEntries()
	unmount()
	mountFileSystem(t, t.TempDir(), f.getPath("volume"), "", syscall.MS_BIND)
	f.writeFile("volume/log", 1, 1)
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, expected, f.index)
	require.Equal(t, []string{"volume"}, f.failures)

	f.writeFile("volume/b", 1, 1)
	require.NoError(t, f.runScan(Job{}))
	require.Contains(t, f.index, "volume/log")
	require.Contains(t, f.index, "volume/a")
	require.Equal(t, []string{"volume/a"}, f.failures)

	f.writeFile("volume/a", 1, 1)
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
	require.Empty(t, f.failures)
}

func TestRootWithoutAnyIndexedFileDeletesNothingAfterLossOfTheCache(t *testing.T) {
	f := newFixture(t)
	f.cache = openDatabase(t).GetCollection(1)
	unexamined := statcache.NewRecord(&pb.FileVersion{})
	require.NoError(t, f.cache.ApplyChanges([]statcache.Change{{Path: "raw/frame", Record: &unexamined}}, nil))
	f.writeFile("logs/job", 1, 1)
	require.ErrorContains(t, f.runScan(Job{}), "may not be mounted")
}

func TestMissingMountIsReportedAfterTheIndexWasCleared(t *testing.T) {
	f := newFixture(t)
	unmount := mountFileSystem(t, "none", f.getPath("instrument"), "tmpfs", 0)
	f.writeFile("instrument/frame", 1, 1)
	require.NoError(t, f.runScan(Job{}))
	require.NoError(t, f.cache.ApplyChanges([]statcache.Change{{Path: "instrument/frame"}}, nil))
	unmount()
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, []string{"instrument"}, f.failures)
	require.NoError(t, f.runScan(Job{ConfirmDeletions: true}))
	require.NoError(t, f.runScan(Job{}))
	require.Empty(t, f.failures)
}

func TestScanOfAPathRecordsTheMountAboveIt(t *testing.T) {
	f := newFixture(t, "kept")
	unmount := mountFileSystem(t, "none", f.getPath("instrument"), "tmpfs", 0)
	f.writeFile("instrument/run/frame", 1, 1)
	require.NoError(t, f.runScan(Job{}, "instrument/run"))
	expected := f.listExpectedEntries()
	unmount()
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, expected, f.index)
	require.Equal(t, []string{"instrument"}, f.failures)
}

func TestExcludedPathWhoseStatFailsLeavesTheIndex(t *testing.T) {
	for _, pattern := range []string{"/remote", "remote/"} {
		f := newFixture(t, "kept", "remote/frame")
		f.indexesParents = true
		require.NoError(t, f.runScan(Job{}))
		mountDeadFUSE(t, f.getPath("remote"), 0)
		filter, err := dataset.NewFilter(f.root, []string{pattern}, nil)
		require.NoError(t, err)
		require.NoError(t, f.runScan(Job{Filter: filter}))
		require.Empty(t, f.failures)
		require.Equal(t, []string{"", "kept"}, slices.Sorted(maps.Keys(f.index)))
	}
}

func TestScanBeneathADirectoryThatBecameAFileLeavesOneTree(t *testing.T) {
	f := newFixture(t, "a/b", "a/c", "kept")
	require.NoError(t, os.RemoveAll(f.getPath("a")))
	f.writeFile("a", 1, 1)
	require.NoError(t, f.runScan(Job{}, "a/b"))
	require.Equal(t, f.listExpectedEntries(), f.index)
}

// mountDeadFUSE makes the stat of path fail: with ENOTCONN for userID, and with EACCES for all others.
func mountDeadFUSE(t *testing.T, path string, userID int) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err == nil {
		options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%[2]d", device.Fd(), userID)
		err = errors.Join(syscall.Mount("remote", path, "fuse", 0, options), device.Close())
	}
	if err != nil {
		disktest.SkipOutsideCI(t, "FUSE is unavailable: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(path, syscall.MNT_DETACH) })
}

func TestEntryWhoseStatIsDeniedFailsAlone(t *testing.T) {
	f := newFixture(t, "kept")
	require.NoError(t, os.Mkdir(f.getPath("remote"), 0o755))
	require.NoError(t, f.runScan(Job{}))
	mountDeadFUSE(t, f.getPath("remote"), 4243)
	f.writeFile("new", 1, 1)
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, []string{"remote"}, f.failures)
	require.Contains(t, f.index, "new")
}

func TestOtherMountIsReportedAfterTheIndexWasCleared(t *testing.T) {
	for _, mountPoint := range []string{"instrument", ""} {
		f := newFixture(t)
		f.indexesParents = true
		unmount := mountFileSystem(t, t.TempDir(), f.getPath(mountPoint), "", syscall.MS_BIND)
		f.writeFile("kept", 1, 1)
		f.writeFile(mountPoint+"/frame", 1, 1)
		require.NoError(t, f.runScan(Job{ConfirmDeletions: true}))
		for path := range f.index {
			require.NoError(t, f.cache.ApplyChanges([]statcache.Change{{Path: path}}, nil))
		}
		clear(f.index)
		unmount()
		mountFileSystem(t, t.TempDir(), f.getPath(mountPoint), "", syscall.MS_BIND)
		f.writeFile(mountPoint+"/log", 1, 1)
		for range 2 {
			if err := f.runScan(Job{}); mountPoint == "" {
				require.True(t, IsMissingRootError(err), "error: %v", err)
			} else {
				require.Equal(t, []string{mountPoint}, f.failures)
			}
		}
		require.NoError(t, f.runScan(Job{ConfirmDeletions: true}))
		require.NoError(t, f.runScan(Job{}))
		require.Empty(t, f.failures)
		require.Equal(t, f.listExpectedEntries(), f.index)
	}
}

func TestMountThatWasIndexedAsEmptyMayBeReplaced(t *testing.T) {
	f := newFixture(t, "kept")
	for range 2 {
		unmount := mountFileSystem(t, t.TempDir(), f.getPath("scratch"), "", syscall.MS_BIND)
		require.NoError(t, f.runScan(Job{}))
		require.Empty(t, f.failures)
		unmount()
	}
}
