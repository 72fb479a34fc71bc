package s3

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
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
	disks []*versionDisk
	// prunedDay is the day, since the Unix epoch, on which expired files were last removed.
	prunedDay atomic.Int64
}

// versionDisk is the copy of the log on one metadata disk.
type versionDisk struct {
	directory string
	shards    [shardCount]versionShard
}

// NewVersionLog returns the log kept under stateDirectories, without touching them.
func NewVersionLog(stateDirectories []string) *VersionLog {
	log := &VersionLog{}
	for _, directory := range stateDirectories {
		log.disks = append(log.disks, &versionDisk{directory: filepath.Join(directory, versionLogDirectory)})
	}
	return log
}

// recordVersions records files of bucket for key, and reports whether any of them also has another
// version. It fails if no disk works.
func (l *VersionLog) recordVersions(key accessKey, bucket string, files ...client.Entry) (hasOtherVersion bool, _ error) {
	if len(files) == 0 {
		return false, nil
	}
	l.removeExpiredFiles(time.Now())
	day, recordsByShard := key.expiry.UTC().Format(dayLayout), map[byte][]versionRecord{}
	for _, file := range files {
		object, version := sha256.Sum256([]byte(key.id+"/"+bucket+"/"+file.Path)), sha256.Sum256([]byte(file.Hash))
		shardIndex := object[0] % shardCount
		recordsByShard[shardIndex] = append(recordsByShard[shardIndex], versionRecord(slices.Concat(object[:digestSize], version[:digestSize])))
	}
	var isOtherFound atomic.Bool
	failures := make([]error, len(l.disks))
	var disks sync.WaitGroup
	for i, disk := range l.disks {
		disks.Go(func() { failures[i] = disk.addRecords(day, recordsByShard, &isOtherFound) })
	}
	disks.Wait()
	if !slices.Contains(failures, nil) {
		return false, errcode.New(errcode.Unavailable, "no metadata disk of the gateway accepts the version log: %v", errors.Join(failures...))
	}
	return isOtherFound.Load(), nil
}

// addRecords makes the records of each shard durable in that shard's file of day.
func (d *versionDisk) addRecords(day string, recordsByShard map[byte][]versionRecord, isOtherFound *atomic.Bool) error {
	var group errgroup.Group
	for shardIndex, records := range recordsByShard {
		group.Go(func() error {
			hasOtherVersion, err := d.shards[shardIndex].addRecords(filepath.Join(d.directory, fmt.Sprintf("%s.%02d", day, shardIndex)), records)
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
	firstRetainedName := now.Add(-expiredRetention).UTC().Format(dayLayout)
	for _, disk := range l.disks {
		entries, _ := os.ReadDir(disk.directory)
		for _, entry := range entries {
			if entry.Name() < firstRetainedName {
				_ = os.Remove(filepath.Join(disk.directory, entry.Name()))
			}
		}
	}
}
