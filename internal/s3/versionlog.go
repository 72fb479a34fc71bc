package s3

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/statedir"
)

const (
	versionLogDirectory = "s3-versions"
	// A record is the digest of (access key ID, bucket, path), then the digest of the content hash.
	digestSize = 16
	// shardCount keeps the file that a request reads to 500 KB for each million records.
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
	directories []string
	// prunedDay is the day, since the Unix epoch, on which expired files were last removed.
	prunedDay atomic.Int64
}

type versionRecord [2 * digestSize]byte

// NewVersionLog returns the log kept under stateDirectories, without touching them.
func NewVersionLog(stateDirectories []string) *VersionLog {
	log := &VersionLog{}
	for _, directory := range stateDirectories {
		log.directories = append(log.directories, filepath.Join(directory, versionLogDirectory))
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
	recordsByFileName := map[string][]versionRecord{}
	for _, file := range files {
		object, version := sha256.Sum256([]byte(key.id+"/"+bucket+"/"+file.Path)), sha256.Sum256([]byte(file.Hash))
		name := fmt.Sprintf("%s.%02d", key.expiry.UTC().Format(dayLayout), object[0]%shardCount)
		recordsByFileName[name] = append(recordsByFileName[name], versionRecord(slices.Concat(object[:digestSize], version[:digestSize])))
	}
	var isOtherFound atomic.Bool
	failures := make([]error, len(l.directories))
	var disks sync.WaitGroup
	for i, directory := range l.directories {
		disks.Go(func() { failures[i] = updateDirectory(directory, recordsByFileName, &isOtherFound) })
	}
	disks.Wait()
	if !slices.Contains(failures, nil) {
		return false, errcode.New(errcode.Unavailable, "no metadata disk of the gateway accepts the version log: %v", errors.Join(failures...))
	}
	return isOtherFound.Load(), nil
}

func updateDirectory(directory string, recordsByFileName map[string][]versionRecord, isOtherFound *atomic.Bool) error {
	if err := statedir.CreateDirectory(directory); err != nil {
		return err
	}
	var group errgroup.Group
	for name, records := range recordsByFileName {
		group.Go(func() error {
			// content counts even after an error: a disk that has become read-only may hold the only copy.
			content, err := appendMissingRecords(filepath.Join(directory, name), records)
			if slices.ContainsFunc(records, func(record versionRecord) bool { return containsOtherVersion(content, record) }) {
				isOtherFound.Store(true)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return statedir.SyncDirectory(directory)
}

// appendMissingRecords returns the content of path as of a time when it held records, so of two
// concurrent calls at least one sees the records of the other. It syncs even if it appends nothing,
// because the call that appended the same records may not have finished.
func appendMissingRecords(path string, records []versionRecord) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return content, err
	}
	var missing []byte
	for _, record := range records {
		if !bytes.Contains(content, record[:]) {
			missing = append(missing, record[:]...)
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return content, err
	}
	if len(missing) > 0 {
		if _, err = file.Write(missing); err == nil {
			content, err = os.ReadFile(path)
		}
	}
	return content, errors.Join(err, file.Sync(), file.Close())
}

func containsOtherVersion(content []byte, record versionRecord) bool {
	for {
		var isFound bool
		if _, content, isFound = bytes.Cut(content, record[:digestSize]); !isFound {
			return false
		}
		if !bytes.HasPrefix(content, record[digestSize:]) {
			return true
		}
	}
}

// removeExpiredFiles does its work once a day. A failure only leaves files for the next day.
func (l *VersionLog) removeExpiredFiles(now time.Time) {
	if day := now.Unix() / (24 * 60 * 60); l.prunedDay.Swap(day) == day {
		return
	}
	firstRetainedName := now.Add(-expiredRetention).UTC().Format(dayLayout)
	for _, directory := range l.directories {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if entry.Name() < firstRetainedName {
				_ = os.Remove(filepath.Join(directory, entry.Name()))
			}
		}
	}
}
