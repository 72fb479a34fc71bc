package s3

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
)

const (
	downloadDirectory = "s3-downloads"
	// repetitionTimeout exceeds botocore's read timeout of 60 s plus its longest backoff of 20 s.
	repetitionTimeout = 90 * time.Second
	// maxShardDownloadCount bounds the files that clients which abandon their downloads leave on a disk.
	maxShardDownloadCount = 256
)

// downloadTable knows the whole downloads that their clients may repeat over the bytes that they have. Jobs that
// share a key cannot be told apart, so none of them gets another version meanwhile. It is safe for concurrent use.
//
// Each download has an empty file DAY.RECORD on every metadata disk, so that it counts as broken after a crash.
type downloadTable struct {
	mirror   *mirrorlog.Log
	loadOnce sync.Once
	shards   [shardCount]downloadShard
}

type downloadShard struct {
	// mutex is held while a file is created or removed.
	mutex     sync.Mutex
	downloads []*download
}

// download stands for all downloads of one version of an object with one key.
type download struct {
	fileName    string
	record      versionRecord
	activeCount int
	// isBroken is set from a failure until the next request, which may be the repetition or another job's. The
	// download then counts as active for repetitionTimeout.
	isBroken bool
	// isSuperseded is set once the key has been shown another version, which a repetition could then obtain.
	isSuperseded bool
}

func (t *downloadTable) loadBrokenDownloads() {
	for _, file := range t.mirror.ListFiles() {
		_, encoded, _ := strings.Cut(file.Name, ".")
		if decoded, err := hex.DecodeString(encoded); err == nil && len(decoded) == len(versionRecord{}) {
			broken := &download{fileName: file.Name, record: versionRecord(decoded), isBroken: true}
			shard := &t.shards[broken.record.getShardIndex()]
			shard.downloads = append(shard.downloads, broken)
		}
	}
}

func (d *download) hasObject(record versionRecord) bool {
	return objectDigest(d.record[:]) == objectDigest(record[:])
}

// recordRequest starts the repetitionTimeout of the broken downloads of the object of record.
func (t *downloadTable) recordRequest(record versionRecord) {
	t.loadOnce.Do(t.loadBrokenDownloads)
	shard := &t.shards[record.getShardIndex()]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	for _, known := range shard.downloads {
		if known.isBroken && known.hasObject(record) {
			known.isBroken = false
			known.activeCount++
			time.AfterFunc(repetitionTimeout, func() { t.endDownload(known, true) })
		}
	}
}

// beginDownload, which follows recordRequest, returns nil if the request may repeat a download of another version.
// The caller passes any other result to endDownload.
func (t *downloadTable) beginDownload(key accessKey, record versionRecord) (*download, error) {
	shard := &t.shards[record.getShardIndex()]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	var current *download
	var abandoned []*download
	for _, known := range shard.downloads {
		if known.activeCount == 0 {
			abandoned = append(abandoned, known)
		}
		if known.record == record {
			current = known
		} else if known.hasObject(record) {
			return nil, nil
		}
	}
	if current == nil {
		if len(abandoned) >= maxShardDownloadCount {
			t.removeDownload(shard, abandoned[0])
		}
		current = &download{fileName: getDayPrefix(key) + "." + hex.EncodeToString(record[:]), record: record}
		if err := requireCopy(t.mirror.ApplyToDisks(func(_ int, directory string) error {
			_, err := mirrorlog.AppendToCopy(filepath.Join(directory, current.fileName), mirrorlog.OpenOrCreate, nil)
			return err
		})); err != nil {
			return nil, err
		}
		shard.downloads = append(shard.downloads, current)
	}
	current.activeCount++
	return current, nil
}

// recordShownVersions marks the downloads by key of other versions of files.
func (t *downloadTable) recordShownVersions(key accessKey, bucket string, files ...client.Entry) {
	for _, file := range files {
		record := newVersionRecord(key, bucket, file)
		shard := &t.shards[record.getShardIndex()]
		shard.mutex.Lock()
		for _, known := range shard.downloads {
			known.isSuperseded = known.isSuperseded || known.hasObject(record) && known.record != record
		}
		shard.mutex.Unlock()
	}
}

// endDeliveredDownload is endDownload for a reply that the peer's TCP has acknowledged, once its connection has
// another request or has closed, or a known proxy has had repetitionTimeout to forward it. The peer may be an unknown
// proxy, which closes the connection when the download breaks.
func (t *downloadTable) endDeliveredDownload(ended *download, isReused bool) {
	shard := &t.shards[ended.record.getShardIndex()]
	shard.mutex.Lock()
	mayBeRepeated := ended.isSuperseded && !isReused
	shard.mutex.Unlock()
	if mayBeRepeated {
		time.AfterFunc(repetitionTimeout, func() { t.endDownload(ended, true) })
	} else {
		t.endDownload(ended, true)
	}
}

// endDownload takes isFinal if the client will not repeat the request over a part of the reply.
func (t *downloadTable) endDownload(ended *download, isFinal bool) {
	shard := &t.shards[ended.record.getShardIndex()]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	ended.activeCount--
	ended.isBroken = ended.isBroken || !isFinal
	if ended.activeCount == 0 && !ended.isBroken {
		t.removeDownload(shard, ended)
	}
}

// removeDownload requires shard.mutex.
func (t *downloadTable) removeDownload(shard *downloadShard, ended *download) {
	shard.downloads = slices.DeleteFunc(shard.downloads, func(known *download) bool { return known == ended })
	// A file that stays counts as a broken download after the next start.
	_, _ = t.mirror.ApplyToDisks(func(_ int, directory string) error {
		return os.Remove(filepath.Join(directory, ended.fileName))
	})
}
