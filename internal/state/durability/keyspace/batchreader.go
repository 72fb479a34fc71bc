package keyspace

import (
	"bytes"
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
)

// maxStepCount is the distance up to which stepping is cheaper than a seek in every level.
const maxStepCount = 8

// BatchReader reads the records of neighbouring stripes through iterators, because a point read opens
// a table at every level of the database. It is slower for scattered or recently written records, and
// may miss writes that follow its creation.
type BatchReader struct {
	kv.Reader
	// cursors is indexed by the part of a key before the stripe ID.
	cursors map[string]*stripeCursor
}

// NewBatchReader returns a reader that the caller must close.
func NewBatchReader(reader kv.Reader) *BatchReader {
	return &BatchReader{Reader: reader, cursors: map[string]*stripeCursor{}}
}

// Get implements kv.Reader.
func (r *BatchReader) Get(key []byte) (value []byte, found bool, err error) {
	if key[0] != PrefixStripe && key[0] != PrefixHashes && key[0] != PrefixStoreGroup {
		return r.Reader.Get(key)
	}
	prefix := key[:len(key)-8]
	cursor := r.cursors[string(prefix)]
	if cursor == nil {
		cursor = &stripeCursor{}
		if cursor.Iterator, err = r.NewIterator(prefix, kv.GetPrefixEnd(prefix)); err != nil {
			return nil, false, err
		}
		r.cursors[string(prefix)] = cursor
	}
	if cursor.moveTo(key) && bytes.Equal(cursor.Key(), key) {
		if value := cursor.Value(); len(value) > 0 {
			return bytes.Clone(value), true, nil
		}
	}
	return r.Reader.Get(key) // tells an absent key from a failure, and retries on another disk
}

// Close releases the iterators. Get has already reported their errors.
func (r *BatchReader) Close() {
	for _, cursor := range r.cursors {
		_ = cursor.Close()
	}
}

// stripeCursor iterates over keys that differ only in the stripe ID at their end.
type stripeCursor struct {
	kv.Iterator
	// stripeID is that of the current key, or 0.
	stripeID uint64
}

func DecodeFinalNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// moveTo positions the cursor at the first key that is at least key, and reports whether there is one.
func (c *stripeCursor) moveTo(key []byte) (isValid bool) {
	stripeID := DecodeFinalNumber(key)
	isNear := c.stripeID != 0 && c.stripeID < stripeID && stripeID-c.stripeID <= maxStepCount
	for {
		if isNear {
			isValid = c.Next()
		} else {
			isValid = c.SeekGE(key)
		}
		c.stripeID = 0
		if !isValid {
			return false
		}
		if c.stripeID = DecodeFinalNumber(c.Key()); c.stripeID >= stripeID {
			return true
		}
	}
}
