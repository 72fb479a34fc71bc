package s3

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
)

func TestUnfinishedDownloadExcludesOtherVersions(t *testing.T) {
	mirror := mirrorlog.New([]string{t.TempDir()}, downloadDirectory)
	synctest.Test(t, func(t *testing.T) {
		table := &downloadTable{mirror: mirror}
		beginDownload := func(hash string) *download {
			record := newVersionRecord(testKey, "bucket", client.Entry{Hash: hash})
			table.recordRequest(record)
			begun, err := table.beginDownload(testKey, record)
			require.NoError(t, err)
			return begun
		}
		first := beginDownload("first")
		table.endDownload(beginDownload("first"), true)
		require.Nil(t, beginDownload("second"), "a download is active")
		table.endDownload(first, true)
		table.endDownload(beginDownload("second"), false)
		time.Sleep(time.Hour)
		require.Nil(t, beginDownload("third"), "a download is broken")

		table = &downloadTable{mirror: mirror}
		require.Nil(t, beginDownload("third"), "the gateway has restarted")
		time.Sleep(repetitionTimeout - time.Second)
		require.Nil(t, beginDownload("third"), "the first refusal may have gone to another job")
		time.Sleep(2 * time.Second)
		table.endDownload(beginDownload("third"), true)
		require.Empty(t, mirror.ListFiles())
	})
}

func TestDeliveredDownloadStaysOnlyIfItWasSupersededAndItsConnectionCloses(t *testing.T) {
	mirror := mirrorlog.New([]string{t.TempDir()}, downloadDirectory)
	synctest.Test(t, func(t *testing.T) {
		for _, shownHash := range []string{"first", "second"} {
			for _, isReused := range []bool{false, true} {
				table := &downloadTable{mirror: mirror}
				begun, err := table.beginDownload(testKey, newVersionRecord(testKey, "bucket", client.Entry{Hash: "first"}))
				require.NoError(t, err)
				table.recordShownVersions(testKey, "bucket", client.Entry{Hash: shownHash}, client.Entry{Path: "other"})
				table.endDeliveredDownload(begun, isReused)
				time.Sleep(repetitionTimeout - time.Second)
				require.Equal(t, shownHash == "second" && !isReused, len(mirror.ListFiles()) > 0)
				time.Sleep(2 * time.Second)
				require.Empty(t, mirror.ListFiles())
			}
		}
	})
}

func TestActiveDownloadsDoNotEvictABrokenOne(t *testing.T) {
	table := &downloadTable{mirror: mirrorlog.New([]string{t.TempDir()}, downloadDirectory)}
	broken, err := table.beginDownload(testKey, newVersionRecord(testKey, "bucket", client.Entry{}))
	require.NoError(t, err)
	table.endDownload(broken, false)
	shard := &table.shards[broken.record.getShardIndex()]
	for _, activeCount := range []int{1, 0} {
		for range maxShardDownloadCount {
			shard.downloads = append(shard.downloads, &download{activeCount: activeCount})
		}
		other := broken.record
		other[len(objectDigest{})-1] += byte(1 + activeCount)
		_, err = table.beginDownload(testKey, other)
		require.NoError(t, err)
		require.Equal(t, activeCount > 0, shard.downloads[0] == broken)
	}
}
