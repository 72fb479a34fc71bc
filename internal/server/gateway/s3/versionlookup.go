package s3

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/bufferpool"
)

// maxListingShardSize bounds the records of one key's listings to about a million objects, or 32 MiB.
const maxListingShardSize = 512 << 10

// getListingPrefix names the files for the objects in the listings of key. They are the key's own, so that a
// huge listing slows no other key's requests.
func getListingPrefix(key accessKey) string {
	return fmt.Sprintf("%s.%.8x", getDayPrefix(key), sha256.Sum256([]byte(key.id)))
}

// getListingBucket keeps the records of listings apart from the others in the cache that they share.
func getListingBucket(bucket string) string { return "\x00" + bucket }

// findListedVersion is searchFiles for the listings of key.
func (l *VersionLog) findListedVersion(key accessKey, bucket string, file client.Entry) (versionHistory, error) {
	return l.searchFiles(getListingPrefix(key), key, getListingBucket(bucket), file)
}

// recordListedFiles records files unless the listing files of key are full.
func (l *VersionLog) recordListedFiles(key accessKey, bucket string, files ...client.Entry) error {
	if len(files) == 0 || l.isListingLogFull(key) {
		return nil
	}
	_, err := l.addVersions(getListingPrefix(key), key, getListingBucket(bucket), files)
	return err
}

// isListingLogFull takes the size of the first shard for that of all.
func (l *VersionLog) isListingLogFull(key accessKey) bool {
	var isFull atomic.Bool
	_, _ = l.mirror.ApplyToDisks(func(_ int, directory string) error {
		info, err := os.Stat(getShardPath(filepath.Join(directory, getListingPrefix(key)), 0))
		if err == nil && info.Size() >= maxListingShardSize {
			isFull.Store(true)
		}
		return nil
	})
	return isFull.Load()
}

// versionHistory is what the log says about one version of an object.
type versionHistory struct{ isLatest, hasOtherVersion bool }

// searchFiles searches the files with filePrefix, and records nothing. It fails if no disk works.
func (l *VersionLog) searchFiles(
	filePrefix string, key accessKey, bucket string, file client.Entry,
) (versionHistory, error) {
	record := newVersionRecord(key, bucket, file)
	var mutex sync.Mutex
	var history versionHistory
	maxRecordCount := 0
	copyCount, err := l.mirror.ApplyToDisks(func(_ int, directory string) error {
		content, err := readPooledFile(getShardPath(filepath.Join(directory, filePrefix), record.getShardIndex()))
		defer bufferpool.Put(content)
		isLast, isOtherFound := searchRecord(content, record)
		recordCount := bytes.Count(content, record[:digestSize])
		mutex.Lock()
		defer mutex.Unlock()
		history.hasOtherVersion = history.hasOtherVersion || isOtherFound
		// A copy with fewer records has missed some.
		if recordCount > maxRecordCount {
			history.isLatest, maxRecordCount = isLast, recordCount
		} else if recordCount == maxRecordCount {
			history.isLatest = history.isLatest && isLast
		}
		return err
	})
	mutex.Lock()
	defer mutex.Unlock()
	return history, requireCopy(copyCount, err)
}
