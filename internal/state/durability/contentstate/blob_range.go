package contentstate

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func compareOrigins(a, b *pb.BlobRange) int {
	return cmp.Or(cmp.Compare(a.OriginStripeId, b.OriginStripeId), cmp.Compare(a.OriginOffset, b.OriginOffset))
}

func getOriginEnd(blobRange *pb.BlobRange) uint64 {
	return uint64(blobRange.OriginOffset) + uint64(blobRange.Size)
}

// SliceRange returns the bytes of blobRange whose origin offsets are in [start, end), which it contains.
func SliceRange(blobRange *pb.BlobRange, start, end uint64) *pb.BlobRange {
	slice := &pb.BlobRange{
		OriginStripeId: blobRange.OriginStripeId, OriginOffset: uint32(start), Size: uint32(end - start),
	}
	if blobRange.StripeId != 0 {
		slice.StripeId, slice.Offset = blobRange.StripeId, blobRange.Offset+uint32(start)-blobRange.OriginOffset
	}
	return slice
}

// SubtractRanges returns ranges, which are disjoint and ordered by origin address, without the bytes of
// dropped, which may overlap. It reports false unless ranges have every byte of dropped.
func SubtractRanges(ranges, dropped []*pb.BlobRange) (remaining []*pb.BlobRange, hasAll bool) {
	dropped = slices.SortedFunc(slices.Values(dropped), compareOrigins)
	// The bytes of the origin stripe droppedID up to droppedEnd have been dropped.
	var droppedID, droppedEnd uint64
	var current *pb.BlobRange
	for _, gap := range dropped {
		start, end := uint64(gap.OriginOffset), getOriginEnd(gap)
		if gap.OriginStripeId == droppedID {
			start = max(start, droppedEnd)
		}
		for start < end {
			if current == nil && len(ranges) == 0 {
				return nil, false
			} else if current == nil {
				current, ranges = ranges[0], ranges[1:]
			}
			first, last := uint64(current.OriginOffset), getOriginEnd(current)
			if order := cmp.Compare(current.OriginStripeId, gap.OriginStripeId); order < 0 || order == 0 && last <= start {
				remaining, current = append(remaining, current), nil
				continue
			} else if order > 0 || first > start {
				return nil, false
			}
			if first < start {
				remaining = append(remaining, SliceRange(current, first, start))
			}
			if start = min(end, last); start < last {
				current = SliceRange(current, start, last)
			} else {
				current = nil
			}
			droppedID, droppedEnd = gap.OriginStripeId, start
		}
	}
	if current != nil {
		remaining = append(remaining, current)
	}
	return append(remaining, ranges...), true
}
