package durability

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/kv"
)

// maxStepCount is the distance up to which stepping is cheaper than a seek in every level.
const maxStepCount = 8

// BatchReader reads runs of neighbouring manifests through one iterator, because a point read opens
// a table at every level of the database. It is slower for scattered or recently written manifests.
//
// Only the first read of a manifest uses the iterator, so a caller that reads each one before it
// writes it observes its own writes.
type BatchReader struct {
	kv.Reader
	iterator kv.Iterator
	readIDs  map[uint64]bool
	// currentID is that of the iterator's manifest, or 0.
	currentID uint64
}

// NewBatchReader returns a reader that the caller must close.
func NewBatchReader(reader kv.Reader) *BatchReader {
	return &BatchReader{Reader: reader, readIDs: map[uint64]bool{}}
}

// Get implements kv.Reader.
func (r *BatchReader) Get(key []byte) (value []byte, found bool, err error) {
	if key[0] != prefixStripe || r.readIDs[decodeNumber(key, 0)] {
		return r.Reader.Get(key)
	}
	if r.readIDs[decodeNumber(key, 0)] = true; r.iterator == nil {
		if r.iterator, err = r.NewIterator(encodeKey(prefixStripe), encodeKey(prefixStripe+1)); err != nil {
			return nil, false, err
		}
	}
	if r.moveTo(key) && bytes.Equal(r.iterator.Key(), key) {
		if value := r.iterator.Value(); len(value) > 0 {
			return bytes.Clone(value), true, nil
		}
	}
	return r.Reader.Get(key) // tells an absent key from a failure, and retries on another disk
}

// moveTo positions the iterator at the first key that is at least key, and reports whether there is one.
func (r *BatchReader) moveTo(key []byte) (isValid bool) {
	stripeID := decodeNumber(key, 0)
	isNear := r.currentID != 0 && r.currentID < stripeID && stripeID-r.currentID <= maxStepCount
	for {
		if isNear {
			isValid = r.iterator.Next()
		} else {
			isValid = r.iterator.SeekGE(key)
		}
		if r.currentID = 0; !isValid {
			return false
		}
		if r.currentID = decodeNumber(r.iterator.Key(), 0); r.currentID >= stripeID {
			return true
		}
	}
}

// Close releases the iterator. Get has already reported its errors.
func (r *BatchReader) Close() {
	if r.iterator != nil {
		_ = r.iterator.Close()
	}
}
