package s3

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/errcode"
)

var testKey = accessKey{id: "key", expiry: time.Now().Add(time.Hour)}

// recordFile opens the log anew, as after a restart, and reports whether path has another version.
func recordFile(t *testing.T, directories []string, path, hash string) bool {
	hasOtherVersion, err := NewVersionLog(directories).recordVersions(testKey, "bucket", client.Entry{Path: path, Hash: hash})
	require.NoError(t, err)
	return hasOtherVersion
}

func listLogFiles(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, versionLogDirectory, "*"))
	require.NoError(t, err)
	return paths
}

func TestVersionsAreRecordedPerKeyAndObject(t *testing.T) {
	directories := []string{t.TempDir()}
	require.False(t, recordFile(t, directories, "file", "old"))
	require.False(t, recordFile(t, directories, "file", "old"))
	content, err := os.ReadFile(listLogFiles(t, directories[0])[0])
	require.NoError(t, err)
	require.Len(t, content, len(versionRecord{}))

	require.False(t, recordFile(t, directories, "other", "new"))
	hasOtherVersion, err := NewVersionLog(directories).recordVersions(accessKey{id: "other", expiry: testKey.expiry}, "bucket", client.Entry{Path: "file", Hash: "new"})
	require.NoError(t, err)
	require.False(t, hasOtherVersion)
	require.True(t, recordFile(t, directories, "file", "new"))
	require.True(t, recordFile(t, directories, "file", "old"), "a download of the new version may be in progress")
}

func TestVersionLogSurvivesEachDiskInTurn(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	require.False(t, recordFile(t, directories, "file", "old"))
	require.NoError(t, os.RemoveAll(directories[0]))
	require.False(t, recordFile(t, directories, "file", "old"))
	require.NoError(t, os.Mkdir(directories[0], 0o700))
	require.False(t, recordFile(t, directories, "file", "old"))
	require.NoError(t, os.RemoveAll(directories[1]))
	require.True(t, recordFile(t, directories, "file", "new"))

	require.NoError(t, os.RemoveAll(directories[0]))
	_, err := NewVersionLog(directories).recordVersions(testKey, "bucket", client.Entry{Path: "file"})
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}

func TestTornRecordHidesNoOther(t *testing.T) {
	directories := []string{t.TempDir()}
	recordFile(t, directories, "file", "old")
	require.NoError(t, os.Truncate(listLogFiles(t, directories[0])[0], digestSize-1))
	require.False(t, recordFile(t, directories, "file", "old"))
	require.True(t, recordFile(t, directories, "file", "new"))
}

func TestAtMostOneOfConcurrentVersionsIsAccepted(t *testing.T) {
	log := NewVersionLog([]string{t.TempDir(), t.TempDir()})
	for i := range 50 {
		var acceptedCount atomic.Int32
		var group errgroup.Group
		for _, hash := range []string{"a", "b", "c"} {
			group.Go(func() error {
				hasOtherVersion, err := log.recordVersions(testKey, "bucket", client.Entry{Path: fmt.Sprint(i), Hash: hash})
				if !hasOtherVersion {
					acceptedCount.Add(1)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.LessOrEqual(t, acceptedCount.Load(), int32(1))
	}
}

func TestOnlyExpiredFilesAreRemoved(t *testing.T) {
	directories := []string{t.TempDir()}
	recordFile(t, directories, "file", "old")
	log := NewVersionLog(directories)
	log.removeExpiredFiles(testKey.expiry.Add(expiredRetention))
	require.Len(t, listLogFiles(t, directories[0]), 1)
	log.removeExpiredFiles(testKey.expiry.Add(expiredRetention + 24*time.Hour))
	require.Empty(t, listLogFiles(t, directories[0]))
}

func BenchmarkRecordNewObject(b *testing.B) {
	log := NewVersionLog([]string{b.TempDir(), b.TempDir()})
	for i := 0; b.Loop(); i++ {
		_, err := log.recordVersions(testKey, "bucket", client.Entry{Path: fmt.Sprint(i)})
		require.NoError(b, err)
	}
}
