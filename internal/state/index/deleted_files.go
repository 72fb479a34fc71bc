package index

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// A file that returns at a deleted path continues from the version time of the deleted one. So a shard records the latest
// deletions of each collection, in two generations, of which a third replaces the older. A record has short digests instead of
// the path and the hash, because it outlives an exclusion and an unpublication.

const (
	// deletionGenerationSize is the number of deletions that a record outlives at least. Two generations have 5.4 MB.
	deletionGenerationSize = 1 << 16
	hashPrefixSize         = 4
)

type pathDigest [12]byte

// deletedFile is the record of one deletion.
type deletedFile struct {
	pathDigest     pathDigest
	hashPrefix     [hashPrefixSize]byte
	versionSeconds int64
}

func comparePathDigests(a, b pathDigest) int { return bytes.Compare(a[:], b[:]) }

func getPathDigest(path []byte) pathDigest {
	digest := sha256.Sum256(path)
	return pathDigest(digest[:])
}

// newDeletedFile takes the version time records of path, and the packed version of its file.
func newDeletedFile(path, records, value []byte) deletedFile {
	hash := value[hashOffset:mtimeOffset]
	return deletedFile{getPathDigest(path), [hashPrefixSize]byte(hash), findVersionSeconds(records, hash, getMtimeSeconds(value))}
}

// deletionLog has the records of one collection.
type deletionLog struct {
	tx           kv.Writer
	collectionID uint64
	// deletionCount and maxSeconds include the records that have been replaced.
	deletionCount uint64
	maxSeconds    int64
	// records is set by loadRecords.
	records map[pathDigest]deletedFile
}

func loadDeletionLog(tx kv.Writer, collectionID uint64) (*deletionLog, error) {
	log := &deletionLog{tx: tx, collectionID: collectionID, maxSeconds: math.MinInt64}
	value, _, err := tx.Get(makeKey(prefixDeletionCount, collectionID))
	if len(value) == 16 {
		log.deletionCount, log.maxSeconds = binary.BigEndian.Uint64(value), int64(binary.BigEndian.Uint64(value[8:]))
	}
	return log, err
}

// loadRecords reads what findMinSeconds needs for the files of a batch. It seeks in key order, which is several times as fast.
func (l *deletionLog) loadRecords(packedChanges []byte) error {
	if l.deletionCount == 0 {
		return nil
	}
	var digests []pathDigest
	err := ScanChanges(packedChanges, nil, func(path, value []byte) error {
		if hasType(value, pb.EntryType_ENTRY_TYPE_FILE) && getMtimeSeconds(value) <= l.maxSeconds {
			digests = append(digests, getPathDigest(path))
		}
		return nil
	})
	if err != nil || len(digests) == 0 {
		return err
	}
	slices.SortFunc(digests, comparePathDigests)
	l.records = map[pathDigest]deletedFile{}
	lastGeneration := (l.deletionCount - 1) / deletionGenerationSize
	for generation := max(lastGeneration, 1) - 1; generation <= lastGeneration; generation++ {
		cursor, err := newKeyCursor(l.tx, makeKey(prefixDeletedFile, l.collectionID, generation), nil)
		if err != nil {
			return err
		}
		for _, digest := range digests {
			if actual, found := cursor.seekKey(digest[:]); !found || !bytes.Equal(actual, digest[:]) {
				continue
			}
			if record := cursor.iterator.Value(); len(record) == hashPrefixSize+8 {
				l.records[digest] = deletedFile{digest, [hashPrefixSize]byte(record), int64(binary.BigEndian.Uint64(record[hashPrefixSize:]))}
			}
		}
		if err := cursor.Close(); err != nil {
			return err
		}
	}
	return nil
}

// findMinSeconds returns the least version time that the last deletion of path permits for the packed version value.
func (l *deletionLog) findMinSeconds(path, value []byte) int64 {
	if len(l.records) == 0 {
		return math.MinInt64
	}
	switch file, found := l.records[getPathDigest(path)]; {
	case !found:
		return math.MinInt64
	case bytes.HasPrefix(value[hashOffset:], file.hashPrefix[:]):
		return file.versionSeconds
	default:
		return file.versionSeconds + 1
	}
}

// appendFiles sorts and records files.
func (l *deletionLog) appendFiles(files []deletedFile) error {
	if len(files) == 0 {
		return nil
	}
	slices.SortFunc(files, func(a, b deletedFile) int { return comparePathDigests(a.pathDigest, b.pathDigest) })
	for _, file := range files {
		generation := l.deletionCount / deletionGenerationSize
		if generation >= 2 && l.deletionCount%deletionGenerationSize == 0 {
			start, end := makeKey(prefixDeletedFile, l.collectionID, generation-2), makeKey(prefixDeletedFile, l.collectionID, generation-1)
			if err := l.tx.DeleteRange(start, end); err != nil {
				return err
			}
		}
		record := binary.BigEndian.AppendUint64(file.hashPrefix[:], uint64(file.versionSeconds))
		if err := l.tx.Set(append(makeKey(prefixDeletedFile, l.collectionID, generation), file.pathDigest[:]...), record); err != nil {
			return err
		}
		l.deletionCount, l.maxSeconds = l.deletionCount+1, max(l.maxSeconds, file.versionSeconds)
	}
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.deletionCount), uint64(l.maxSeconds))
	return l.tx.Set(makeKey(prefixDeletionCount, l.collectionID), value)
}

// recordClearedFiles precedes the deletion of all entries of a collection, and records the files among the first
// deletionGenerationSize of them.
func recordClearedFiles(tx kv.Writer, entry kv.LogEntry, collectionID uint64) error {
	if entry.Version < version.V5 {
		return nil
	}
	log, err := loadDeletionLog(tx, collectionID)
	if err != nil {
		return err
	}
	times, err := NewVersionTimeCursor(tx, collectionID)
	if err != nil {
		return err
	}
	var files []deletedFile
	entryPrefix, entryCount := makeKey(prefixEntry, collectionID), 0
	err = kv.ScanPrefix(tx, entryPrefix, func(key, value []byte) error {
		if path := key[len(entryPrefix):]; hasType(value, pb.EntryType_ENTRY_TYPE_FILE) {
			files = append(files, newDeletedFile(path, times.findRecords(path), value))
		}
		if entryCount++; entryCount == deletionGenerationSize {
			return kv.ErrStopScan
		}
		return nil
	})
	if err = errors.Join(err, times.Close()); err != nil {
		return err
	}
	return log.appendFiles(files)
}
