package index

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A mirror identifies a replaced version by an mtime that it has listed. The first mtime of a content is the one that every mirror
// can know: it either has listed that, or gets it with a later one. The value of a path has one record for each content whose mtime
// has changed, the newest first: its hash, and its first mtime in nanoseconds (8 bytes).

const (
	firstMtimeSize = hashSize + 8
	// maxFirstMtimeCount bounds the records of a path.
	maxFirstMtimeCount = 4
)

// touchedFile is a file whose mtime has changed without its content.
type touchedFile struct{ path, record []byte }

// appendIfTouched appends the file at path if its entry changes from previous to value with the same hash and another mtime.
func appendIfTouched(files []touchedFile, path, previous, value []byte) []touchedFile {
	if !hasType(previous, pb.EntryType_ENTRY_TYPE_FILE) || !hasType(value, pb.EntryType_ENTRY_TYPE_FILE) ||
		!bytes.Equal(previous[hashOffset:mtimeOffset], value[hashOffset:mtimeOffset]) ||
		bytes.Equal(previous[mtimeOffset:sizeOffset], value[mtimeOffset:sizeOffset]) {
		return files
	}
	return append(files, touchedFile{bytes.Clone(path), bytes.Clone(previous[hashOffset:sizeOffset])})
}

func storeFirstMtimes(tx kv.Writer, collectionID uint64, files []touchedFile) error {
	for _, file := range files {
		key := append(makeKey(prefixFirstMtime, collectionID), file.path...)
		records, _, err := tx.Get(key)
		if err == nil && findFirstMtime(records, file.record[:hashSize]) == nil {
			err = tx.Set(key, append(file.record, records[:min(len(records), (maxFirstMtimeCount-1)*firstMtimeSize)]...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func findFirstMtime(records, hash []byte) (mtimeNanos *int64) {
	for record := range slices.Chunk(records, firstMtimeSize) {
		if len(record) == firstMtimeSize && bytes.Equal(record[:hashSize], hash) {
			return new(int64(binary.BigEndian.Uint64(record[hashSize:])))
		}
	}
	return nil
}

// FirstMtimeCursor reads the first mtimes of one collection, fastest in ascending order.
type FirstMtimeCursor struct{ keyCursor }

// NewFirstMtimeCursor returns a cursor that the caller must close. Close reports the errors of its reads.
func NewFirstMtimeCursor(reader kv.Reader, collectionID uint64) (*FirstMtimeCursor, error) {
	keys, err := newKeyCursor(reader, makeKey(prefixFirstMtime, collectionID), nil)
	if err != nil {
		return nil, err
	}
	return &FirstMtimeCursor{keys}, nil
}

// FindMtime returns the first mtime of the content with hash at path, or nil if that has never changed.
func (c *FirstMtimeCursor) FindMtime(path, hash []byte) (mtimeNanos *int64) {
	if actual, found := c.seekKey(path); !found || !bytes.Equal(actual, path) {
		return nil
	}
	return findFirstMtime(c.iterator.Value(), hash)
}
