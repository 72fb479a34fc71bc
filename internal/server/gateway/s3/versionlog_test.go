package s3

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/network/identity"
)

var testKey = accessKey{id: "key", expiry: time.Now().Add(time.Hour)}

// recordFile opens the log anew, as after a restart, and reports whether path has another version.
func recordFile(t *testing.T, directories []string, path, hash string) bool {
	return recordInLog(t, NewVersionLog(directories, &identity.Clock{}), path, hash)
}

func recordInLog(t testing.TB, log *VersionLog, path, hash string) bool {
	hasOtherVersion, err := log.recordVersions(testKey, "bucket", client.Entry{Path: path, Hash: hash})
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
	hasOtherVersion, err := NewVersionLog(directories, &identity.Clock{}).recordVersions(accessKey{id: "other", expiry: testKey.expiry}, "bucket", client.Entry{Path: "file", Hash: "new"})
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
	_, err := NewVersionLog(directories, &identity.Clock{}).recordVersions(testKey, "bucket", client.Entry{Path: "file"})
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
	directories := []string{t.TempDir(), t.TempDir()}
	logs := []*VersionLog{NewVersionLog(directories, &identity.Clock{}), NewVersionLog(directories, &identity.Clock{})}
	for i := range 50 {
		var acceptedCount atomic.Int32
		var group errgroup.Group
		for j, hash := range []string{"a", "b", "c"} {
			group.Go(func() error {
				hasOtherVersion, err := logs[j%2].recordVersions(testKey, "bucket", client.Entry{Path: fmt.Sprint(i), Hash: hash})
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
	log := NewVersionLog(directories, &identity.Clock{})
	log.removeExpiredFiles(testKey.expiry.Add(expiredRetention))
	require.Len(t, listLogFiles(t, directories[0]), 1)
	log.removeExpiredFiles(testKey.expiry.Add(expiredRetention + 24*time.Hour))
	require.Empty(t, listLogFiles(t, directories[0]))
}

func TestRunningLogRestoresEachReplacedDisk(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log := NewVersionLog(directories, &identity.Clock{})
	require.False(t, recordInLog(t, log, "file", "old"))
	for _, directory := range directories {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, versionLogDirectory)))
		require.False(t, recordInLog(t, log, "file", "old"))
	}
	require.True(t, recordFile(t, directories, "file", "new"))
	require.True(t, recordInLog(t, log, "file", "old"), "the cache hides a record that another instance appended")
}

func TestVersionLogMatchesModel(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	log, random := NewVersionLog(directories, &identity.Clock{}), rand.New(rand.NewPCG(1, 2))
	var versionMasks [100]uint
	for range 2000 {
		objectIndex, versionIndex := random.IntN(len(versionMasks)), max(0, random.IntN(30)-27)
		if random.IntN(500) == 0 {
			log = NewVersionLog(directories, &identity.Clock{})
		}
		versionMasks[objectIndex] |= 1 << versionIndex
		require.Equal(t, bits.OnesCount(versionMasks[objectIndex]) > 1, recordInLog(t, log, fmt.Sprint(objectIndex), fmt.Sprint(versionIndex)))
	}
}

func TestEvictedObjectKeepsItsVersions(t *testing.T) {
	shard, path := &versionShard{}, filepath.Join(t.TempDir(), "shard")
	records := make([]versionRecord, 3*maxCachedObjectCount)
	for i := range records {
		records[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	hasOtherVersion, err := shard.addRecords(path, records)
	require.NoError(t, err)
	require.False(t, hasOtherVersion)
	require.LessOrEqual(t, shard.objects.Len(), maxCachedObjectCount)

	records[0][digestSize]++
	hasOtherVersion, err = shard.addRecords(path, records[:1])
	require.NoError(t, err)
	require.True(t, hasOtherVersion)
}

// BenchmarkRecordVersion runs on a log of a million records.
func BenchmarkRecordVersion(b *testing.B) {
	directories := []string{b.TempDir(), b.TempDir()}
	content := make([]byte, 1_000_000/shardCount*len(versionRecord{}))
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, directory := range directories {
		require.NoError(b, os.Mkdir(filepath.Join(directory, versionLogDirectory), 0o700))
		for shardIndex := range shardCount {
			name := fmt.Sprintf("%s.%02d", testKey.expiry.UTC().Format(dayLayout), shardIndex)
			require.NoError(b, os.WriteFile(filepath.Join(directory, versionLogDirectory, name), content, 0o600))
		}
	}
	log, objectCount := NewVersionLog(directories, &identity.Clock{}), 0
	b.Run("new", func(b *testing.B) {
		for ; b.Loop(); objectCount++ {
			recordInLog(b, log, fmt.Sprint(objectCount), "")
		}
	})
	b.Run("repeated", func(b *testing.B) {
		for b.Loop() {
			recordInLog(b, log, "0", "")
		}
	})
}
