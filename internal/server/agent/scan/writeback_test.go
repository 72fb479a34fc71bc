//go:build linux

package scan

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
