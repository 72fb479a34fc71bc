package protect

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/fedstore/fedstore/internal/format/blob"
)

// Memory can change a byte between its verification and its hashing. So each segment gets a checksum before it is
// verified, which is compared after every stream has hashed it. An earlier change fails the verification, and a later
// one the store's hash.

// checkedRange is a buffer for the payload bytes from offset. Its methods are safe for concurrent use.
type checkedRange struct {
	data   []byte
	offset uint64

	mutex sync.Mutex
	spans []checkedSpan
}

// checkedSpan has the CRC32C of data[start:end] of its checkedRange.
type checkedSpan struct {
	start, end uint64
	checksum   uint32
}

// sumSegment returns the span that segment, which has segmentOffset in the payload, will fill.
func (r *checkedRange) sumSegment(segment []byte, segmentOffset uint64) checkedSpan {
	start := max(r.offset, segmentOffset)
	end := min(r.offset+uint64(len(r.data)), segmentOffset+uint64(len(segment)))
	return checkedSpan{start - r.offset, end - r.offset, blob.GetChecksum(segment[start-segmentOffset : end-segmentOffset])}
}

func (r *checkedRange) addSpan(span checkedSpan) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spans = append(r.spans, span)
}

// isIntact reports whether each span has its checksum, and all other bytes are zeros. No fill may be running.
func (r *checkedRange) isIntact() bool {
	isZero := func(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
	slices.SortFunc(r.spans, func(a, b checkedSpan) int { return cmp.Compare(a.start, b.start) })
	var end uint64
	for _, span := range r.spans {
		if !isZero(r.data[end:span.start]) || blob.GetChecksum(r.data[span.start:span.end]) != span.checksum {
			return false
		}
		end = span.end
	}
	return isZero(r.data[end:])
}
