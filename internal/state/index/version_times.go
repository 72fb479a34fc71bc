package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// S3 clients take a file of equal size and time, in whole seconds, for unchanged. So the version time of a path never
// goes back, and each other content has a later second. It is the mtime, unless that would break this rule.
// The value of a path has one record for each such exception, the newest first: its hash, and that second (8 bytes).
// An archived file stays listed without its entry, so it gets a record when that is deleted. Other deleted files are in the deletionLog.

const (
	versionTimeSize = hashSize + 8
	// maxVersionTimeCount bounds the records of a path. An older one matters only while a project pins its content.
	maxVersionTimeCount = 64
)

func getMtimeSeconds(value []byte) int64 {
	return time.Unix(0, int64(binary.BigEndian.Uint64(value[mtimeOffset:]))).Unix()
}

// findVersionSeconds returns the version time of hash, or mtimeSeconds if that is later or records has none.
func findVersionSeconds(records, hash []byte, mtimeSeconds int64) int64 {
	for record := range slices.Chunk(records, versionTimeSize) {
		if len(record) == versionTimeSize && bytes.Equal(record[:hashSize], hash) {
			return max(mtimeSeconds, int64(binary.BigEndian.Uint64(record[hashSize:])))
		}
	}
	return mtimeSeconds
}

// storeVersionTimes precedes the changes of a batch, which must be valid.
func storeVersionTimes(tx kv.Writer, entry kv.LogEntry, changes *pb.IndexChanges) error {
	if entry.Version < version.V5 {
		return nil
	}
	deletions, err := loadDeletionLog(tx, changes.CollectionId)
	if err == nil {
		err = deletions.loadRecords(changes.PackedChanges)
	}
	if err != nil {
		return err
	}
	entryPrefix := makeKey(prefixEntry, changes.CollectionId)
	entries, err := tx.NewIterator(bytes.Clone(entryPrefix), kv.GetPrefixEnd(entryPrefix))
	if err != nil {
		return err
	}
	times, err := NewVersionTimeCursor(tx, changes.CollectionId)
	if err != nil {
		return errors.Join(err, entries.Close())
	}
	var keys, values [][]byte // The cursors must not depend on whether they see the batch's own writes.
	var deletedFiles []deletedFile
	var touchedFiles []touchedFile
	var changeIndex uint32
	err = ScanChanges(changes.PackedChanges, entryPrefix, func(key, value []byte) error {
		_, isArchived := slices.BinarySearch(changes.ArchivedChangeIndexes, changeIndex)
		changeIndex++
		var previous []byte
		if entries.SeekExact(key) {
			previous = entries.Value()
		}
		path, minSeconds := key[len(entryPrefix):], int64(math.MinInt64)
		touchedFiles = appendIfTouched(touchedFiles, path, previous, value)
		records := times.findRecords(path)
		switch wasFile, isFile := hasType(previous, pb.EntryType_ENTRY_TYPE_FILE), hasType(value, pb.EntryType_ENTRY_TYPE_FILE); {
		case !isFile && !isArchived:
			if wasFile {
				deletedFiles = append(deletedFiles, newDeletedFile(path, records, previous))
			}
			return entries.GetError()
		case isFile && !wasFile:
			minSeconds = deletions.findMinSeconds(path, value)
		}
		if record := newVersionTimeRecord(records, previous, value, minSeconds); record != nil {
			keys = append(keys, append(makeKey(prefixVersionTime, changes.CollectionId), path...))
			values = append(values, append(record, records[:min(len(records), (maxVersionTimeCount-1)*versionTimeSize)]...))
		}
		return entries.GetError()
	})
	err = errors.Join(err, entries.Close(), times.Close())
	for i := 0; i < len(keys) && err == nil; i++ {
		err = tx.Set(keys[i], values[i])
	}
	if err == nil {
		err = storeFirstMtimes(tx, changes.CollectionId, touchedFiles)
	}
	if err != nil {
		return err
	}
	return deletions.appendFiles(deletedFiles)
}

// newVersionTimeRecord returns the record that the change of an entry from previous to value adds to records, or nil.
// The version time of a file is at least minSeconds.
func newVersionTimeRecord(records, previous, value []byte, minSeconds int64) []byte {
	var last []byte // The record of the path's last file.
	if len(records) >= versionTimeSize {
		last = records[:versionTimeSize]
	}
	if hasType(previous, pb.EntryType_ENTRY_TYPE_FILE) {
		hash := previous[hashOffset:mtimeOffset]
		last = binary.BigEndian.AppendUint64(bytes.Clone(hash), uint64(findVersionSeconds(records, hash, getMtimeSeconds(previous))))
	}
	if !hasType(value, pb.EntryType_ENTRY_TYPE_FILE) {
		if bytes.HasPrefix(records, last) {
			return nil
		}
		return last
	}
	hash := value[hashOffset:mtimeOffset]
	if last != nil {
		lastSeconds := int64(binary.BigEndian.Uint64(last[hashSize:]))
		if !bytes.Equal(last[:hashSize], hash) {
			lastSeconds++
		}
		minSeconds = max(minSeconds, lastSeconds)
	}
	if findVersionSeconds(records, hash, getMtimeSeconds(value)) >= minSeconds {
		return nil
	}
	return binary.BigEndian.AppendUint64(bytes.Clone(hash), uint64(minSeconds))
}

// VersionTimeCursor reads the version times of one collection, fastest in ascending order.
type VersionTimeCursor struct{ keyCursor }

// NewVersionTimeCursor returns a cursor that the caller must close. Close reports the errors of its reads.
func NewVersionTimeCursor(reader kv.Reader, collectionID uint64) (*VersionTimeCursor, error) {
	keys, err := newKeyCursor(reader, makeKey(prefixVersionTime, collectionID), nil)
	if err != nil {
		return nil, err
	}
	return &VersionTimeCursor{keys}, nil
}

func (c *VersionTimeCursor) findRecords(path []byte) []byte {
	if actual, found := c.seekKey(path); !found || !bytes.Equal(actual, path) {
		return nil
	}
	return c.iterator.Value()
}

// FindDelay returns the whole seconds by which the version time of file, which is at path, follows its mtime.
func (c *VersionTimeCursor) FindDelay(path []byte, file *pb.FileVersion) (delaySeconds int64, _ error) {
	mtimeSeconds := time.Unix(0, file.GetMtimeNs()).Unix()
	return findVersionSeconds(c.findRecords(path), file.GetHash(), mtimeSeconds) - mtimeSeconds, c.iterator.GetError()
}
