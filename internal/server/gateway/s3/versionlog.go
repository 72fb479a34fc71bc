package s3

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/mirrorlog"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/node/locallog"
)

const (
	versionLogDirectory = "s3-versions"
	// shardCount keeps the file that the first request for an object reads to 500 KB for each million records.
	shardCount = 64
	// A file is named DAY.SHARD, for the access keys that expire on that day.
	dayLayout = "20060102"
	// expiredRetention keeps a file while a clock that is set back could make its keys valid again.
	expiredRetention = 48 * time.Hour
)

// VersionLog durably records which versions of an object each access key has been sent. Ranges
// without a validator are served only while that is one version, so they cannot be mixed, whatever
// the number of programs that share the key, their pauses, and the restarts of the gateway.
//
// Each metadata disk has a copy, and a version counts if any copy has it. Records are searched for
// rather than parsed, so a torn one hides no other. It is safe for concurrent use.
type VersionLog struct {
	clock  *identity.Clock
	mirror *mirrorlog.Log
	// shards is indexed by disk.
	shards []diskShards
	// prunedDay is the day, since the Unix epoch, on which expired files were last removed.
	prunedDay atomic.Int64
	marks     *locallog.HighWaterMarks
	losses    lossDetector
	reported  reportedRecords
}

// diskShards is the state of the log on one metadata disk.
type diskShards [shardCount]versionShard

// NewVersionLog returns the log kept under stateDirectories, without touching them.
func NewVersionLog(stateDirectories []string, clock *identity.Clock) *VersionLog {
	return &VersionLog{
		clock:  clock,
		mirror: mirrorlog.New(stateDirectories, versionLogDirectory),
		shards: make([]diskShards, len(stateDirectories)),
	}
}

// recordVersions records files of bucket for key, and reports whether any of them also has another
// version. It fails if no disk works.
func (l *VersionLog) recordVersions(key accessKey, bucket string, files ...client.Entry) (hasOtherVersion bool, _ error) {
	return l.addVersions(getDayPrefix(key), key, bucket, files)
}

func getDayPrefix(key accessKey) string { return key.expiry.UTC().Format(dayLayout) }

func getShardPath(pathPrefix string, shardIndex byte) string {
	return fmt.Sprintf("%s.%02d", pathPrefix, shardIndex)
}

func newVersionRecord(key accessKey, bucket string, file client.Entry) versionRecord {
	object, version := sha256.Sum256([]byte(key.id+"/"+bucket+"/"+file.Path)), sha256.Sum256([]byte(file.Hash))
	return versionRecord(slices.Concat(object[:digestSize], version[:digestSize]))
}

func (r versionRecord) getShardIndex() byte { return r[0] % shardCount }

// addVersions is recordVersions for the files with filePrefix.
func (l *VersionLog) addVersions(
	filePrefix string, key accessKey, bucket string, files []client.Entry,
) (hasOtherVersion bool, _ error) {
	if len(files) == 0 {
		return false, nil
	}
	l.removeExpiredFiles(l.clock.GetTime())
	recordsByShard := map[byte][]versionRecord{}
	for _, file := range files {
		record := newVersionRecord(key, bucket, file)
		recordsByShard[record.getShardIndex()] = append(recordsByShard[record.getShardIndex()], record)
	}
	// Only the further requests for one object are worth a cache entry.
	single, isReported := reportedRecord{filePrefix, newVersionRecord(key, bucket, files[0])}, false
	if len(files) == 1 {
		isReported = l.reported.checkRecord(single)
	}
	var isOtherFound atomic.Bool
	copyCount, err := l.mirror.ApplyToDisks(func(diskIndex int, directory string) error {
		return l.shards[diskIndex].addRecords(filepath.Join(directory, filePrefix), recordsByShard, &isOtherFound)
	})
	if err = requireCopy(copyCount, err); err == nil && (!isReported || isOtherFound.Load()) {
		if err = l.marks.ReportAppend(); err == nil && len(files) == 1 {
			l.reported.addRecord(single)
		}
	}
	return isOtherFound.Load(), err
}

// requireCopy takes the results of ApplyToDisks.
func requireCopy(copyCount int, err error) error {
	if copyCount == 0 {
		return errcode.New(errcode.Unavailable, "no metadata disk of the gateway accepts the version log: %v", err)
	}
	return nil
}

// addRecords makes the records of each shard durable in the file pathPrefix.SHARD.
func (d *diskShards) addRecords(
	pathPrefix string, recordsByShard map[byte][]versionRecord, isOtherFound *atomic.Bool,
) error {
	var group errgroup.Group
	for shardIndex, records := range recordsByShard {
		group.Go(func() error {
			hasOtherVersion, err := d[shardIndex].addRecords(getShardPath(pathPrefix, shardIndex), records)
			if hasOtherVersion {
				isOtherFound.Store(true)
			}
			return err
		})
	}
	return group.Wait()
}

// removeExpiredFiles does its work once a day. A failure only leaves files for the next day.
func (l *VersionLog) removeExpiredFiles(now time.Time) {
	if day := now.Unix() / (24 * 60 * 60); l.prunedDay.Swap(day) == day {
		return
	}
	_ = l.mirror.RemoveFilesBefore(now.Add(-expiredRetention).UTC().Format(dayLayout))
}
