package contentstate

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// locateBytes maps the origin address of each byte of ranges to its present address.
func locateBytes(ranges []*pb.BlobRange) map[[2]uint64][2]uint64 {
	locations := map[[2]uint64][2]uint64{}
	for _, r := range ranges {
		for i := range r.Size {
			locations[[2]uint64{r.OriginStripeId, uint64(r.OriginOffset + i)}] = [2]uint64{r.StripeId, uint64(r.Offset + i)}
		}
	}
	return locations
}

func TestSubtractRangesMatchesSetsOfBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawNumber := func(low, high uint32) uint32 { return rapid.Uint32Range(low, high).Draw(t, "number") }
		var ranges, dropped []*pb.BlobRange
		for originID := range uint64(2) {
			for offset := uint32(0); offset < 12; {
				next := &pb.BlobRange{OriginStripeId: originID + 1, OriginOffset: offset + drawNumber(0, 4)/4, Size: drawNumber(1, 8)}
				next.StripeId, next.Offset = 9, drawNumber(0, 99)
				ranges, offset = append(ranges, next), next.OriginOffset+next.Size
			}
		}
		for range drawNumber(0, 4) {
			dropped = append(dropped, &pb.BlobRange{
				OriginStripeId: uint64(drawNumber(1, 2)), OriginOffset: drawNumber(0, 10), Size: drawNumber(0, 5),
			})
		}
		expected, droppedBytes := locateBytes(ranges), locateBytes(dropped)
		expectedCount := len(expected) - len(droppedBytes)
		maps.DeleteFunc(expected, func(origin, _ [2]uint64) bool {
			_, isDropped := droppedBytes[origin]
			return isDropped
		})
		remaining, hasAll := SubtractRanges(ranges, dropped)
		require.Equal(t, len(expected) == expectedCount, hasAll)
		if hasAll {
			require.Equal(t, expected, locateBytes(remaining))
			require.True(t, slices.IsSortedFunc(remaining, compareOrigins))
		}
	})
}
