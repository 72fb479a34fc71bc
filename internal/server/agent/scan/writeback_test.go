//go:build linux

package scan

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

func (f *fixture) recordEndedSession(path string, lastScanTime time.Time) {
	session, err := f.cache.GetMountSession(path)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, session.ID)
	require.NoError(f.t, f.cache.SetMountSession(path, statcache.MountSession{ID: "ended", LastScanTime: lastScanTime}))
}

func TestOnlyFilesThatMayHaveBeenDirtyAreHashedAfterAReboot(t *testing.T) {
	f := newTreeFixture(t)
	f.recordEndedSession("", time.Now().Add(maxWritebackDelay))
	f.requireScan(Job{}, 0)

	f.recordEndedSession("", time.Now())
	f.renamePath("a", "b") // The inode index must not supply the hash either.
	f.requireScan(Job{}, treeFileSize, "other")
	f.requireScan(Job{}, treeFileSize+len("permanent"))
	f.requireScan(Job{}, 0)
}

func TestRecentFilesAreHashedAfterARemountBeneathTheRoot(t *testing.T) {
	f := newTreeFixture(t)
	mountFileSystem(t, t.TempDir(), f.getPath("volume"), "", syscall.MS_BIND)
	f.writeFile("volume/table", 1, 100)
	f.requireScan(Job{}, 100)
	f.recordEndedSession("volume", time.Now())
	f.requireScan(Job{}, 100, "volume")
}

func (f *fixture) countDirtyPages(path string) uint64 {
	file, err := os.Open(f.getPath(path))
	require.NoError(f.t, err)
	defer file.Close()
	var stat unix.Cachestat_t
	_ = unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &stat, 0) // The count stays 0 before Linux 6.5.
	return stat.Dirty + stat.Writeback
}

func TestFileThatNoRebootWouldHashAgainIsWrittenBack(t *testing.T) {
	defer func(delay time.Duration) { maxWritebackDelay = delay }(maxWritebackDelay)
	maxWritebackDelay = 300 * time.Millisecond
	f := newFixture(t, "hashed while recent")
	f.writeFile("hashed when old", 1, 100)
	if f.countDirtyPages("hashed when old") == 0 {
		t.Skip("the kernel reports no dirty pages")
	}
	time.Sleep(maxWritebackDelay + fineTick)
	session, err := f.cache.GetMountSession("")
	require.NoError(t, err)

	require.NoError(t, f.runScan(Job{}, "hashed when old"))
	require.Zero(t, f.countDirtyPages("hashed when old"))
	current, err := f.cache.GetMountSession("")
	require.NoError(t, err)
	require.Equal(t, session, current, "a partial scan has not written back the other file")

	f.requireScan(Job{}, 0)
	require.Zero(t, f.countDirtyPages("hashed while recent"))
	current, err = f.cache.GetMountSession("")
	require.NoError(t, err)
	require.True(t, current.LastScanTime.After(session.LastScanTime))
}

func TestRecentFilesAreDistrustedAfterARemountOfFUSEBeneathTheRoot(t *testing.T) {
	isDistrusted := func(fileSystemType int64) bool {
		f := newFixture(t, "volume/table")
		require.NoError(t, f.cache.AddMountPoint("volume"))
		require.NoError(t, f.cache.SetMountSession("volume", statcache.MountSession{ID: "ended", LastScanTime: time.Now()}))
		root, err := dataset.OpenRoot([]string{"/"}, f.root)
		require.NoError(t, err)
		defer root.Close()
		before, err := f.cache.GetRecord("volume/table")
		require.NoError(t, err)
		require.NoError(t, f.cache.SetMount("volume", dataset.Mount{Identity: fmt.Sprintf("%x", fileSystemType)}))
		job := Job{Root: root, Cache: f.cache, WorkCount: &atomic.Uint64{}, FileCalls: &watchdog.FileCalls{}}
		require.NoError(t, DistrustUnsyncedFiles(t.Context(), job))
		after, err := f.cache.GetRecord("volume/table")
		require.NoError(t, err)
		return !after.IsCurrent(before.Stat)
	}
	require.False(t, isDistrusted(unix.NFS_SUPER_MAGIC))
	require.True(t, isDistrusted(unix.FUSE_SUPER_MAGIC))
	require.True(t, isDistrusted(unix.EXT4_SUPER_MAGIC))
}

// An expected failure: see journal/bugs/scanning/remounted_fuse_leaves_stale_hash.md.
func TestRemountWithAReusedNumberIsNoticed(t *testing.T) {
	f := newFixture(t, "table")
	before, err := f.cache.GetRecord("table")
	require.NoError(t, err)
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	// A kernel before 6.8 can give a new mount the number of the one that has ended.
	require.NoError(t, f.cache.SetMountSession("", statcache.MountSession{ID: root.GetMountSessionID(""), LastScanTime: time.Now()}))
	job := Job{Root: root, Cache: f.cache, WorkCount: &atomic.Uint64{}, FileCalls: &watchdog.FileCalls{}}
	require.NoError(t, DistrustUnsyncedFiles(t.Context(), job))
	after, err := f.cache.GetRecord("table")
	require.NoError(t, err)
	require.Equal(t, before, after, "the expected failure is absent; update the known issues in README.md")
	t.Skip("expected failure: a hash of pages that the former mount has lost stays trusted")
}
