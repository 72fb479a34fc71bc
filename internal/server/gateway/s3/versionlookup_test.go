package s3

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/cache"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/network/identity"
)

func TestCopyWithTheMostRecordsDecidesTheLatestVersion(t *testing.T) {
	directories, key := []string{t.TempDir(), t.TempDir()}, accessKey{id: "key", expiry: time.Now()}
	first, second := client.Entry{Path: "f", Hash: "1"}, client.Entry{Path: "f", Hash: "2"}
	log := NewVersionLog(directories, &identity.Clock{})
	_, err := log.recordVersions(key, "bucket", first)
	require.NoError(t, err)
	_, err = NewVersionLog(directories[1:], &identity.Clock{}).recordVersions(key, "bucket", second)
	require.NoError(t, err)
	for _, entry := range []client.Entry{first, second} {
		history, err := log.searchFiles(getDayPrefix(key), key, "bucket", entry)
		require.NoError(t, err)
		require.Equal(t, entry == second, history.isLatest, "version %s", entry.Hash)
	}
}

func TestRunningGatewayNoticesEachLossOfItsCounters(t *testing.T) {
	directory := t.TempDir()
	detector := &lossDetector{counters: mirrorlog.New([]string{directory}, counterDirectory), counterName: "2"}
	detector.RequireSizes(map[string]uint64{"1": detector.appendToFile("1", []byte{0})})
	for range 2 {
		previousLoss := detector.latestLoss
		detector.TakeSizes()
		detector.RequireSizes(nil)
		require.Equal(t, previousLoss, detector.latestLoss)
		require.NoError(t, os.RemoveAll(filepath.Join(directory, counterDirectory)))
		detector.RequireSizes(nil)
		require.Greater(t, detector.latestLoss, previousLoss)
	}
}

func TestKeyLacksRecordsOnceEachDiskWasReplaced(t *testing.T) {
	// Later reports let the new counter outgrow the lost one.
	for _, laterReportCount := range []int{0, 3} {
		directories := []string{t.TempDir(), t.TempDir()}
		log := NewVersionLog(directories, &identity.Clock{})
		log.losses.counters, log.losses.counterName = mirrorlog.New(directories, counterDirectory), "1"
		log.losses.lossAtIssue = cache.New[string, string](1)
		log.losses.TakeSizes()
		for _, directory := range directories {
			require.False(t, log.mayLackRecords(testKey))
			require.NoError(t, os.RemoveAll(filepath.Join(directory, counterDirectory)))
		}
		for range laterReportCount {
			log.losses.TakeSizes()
		}
		require.True(t, log.mayLackRecords(testKey), "after %d reports", laterReportCount)
	}
}
