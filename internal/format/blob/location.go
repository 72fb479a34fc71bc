package blob

import (
	"cmp"
	"iter"
	"sort"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// GetRootRecordID returns the ID of the record that ends with the root of header.
func GetRootRecordID(header *pb.Blob) Address {
	return Address{StripeID: header.GetRoot().GetOriginStripeId(), Offset: header.GetRecordOffset()}
}

// GetRangeOrigin returns where the first byte of blobRange was first written.
func GetRangeOrigin(blobRange *pb.BlobRange) Address {
	return Address{StripeID: blobRange.GetOriginStripeId(), Offset: blobRange.GetOriginOffset()}
}

// GetRangeLocation returns where the first byte of blobRange is now.
func GetRangeLocation(blobRange *pb.BlobRange) Address {
	if blobRange.GetStripeId() == 0 {
		return GetRangeOrigin(blobRange)
	}
	return Address{StripeID: blobRange.GetStripeId(), Offset: blobRange.GetOffset()}
}

// NewRootExtent returns the extent that starts at the capsule of header, and covers a file of size bytes.
func NewRootExtent(header *pb.Blob, size uint64) *pb.Extent {
	location := GetRangeLocation(header.GetRoot())
	return &pb.Extent{
		StripeId: location.StripeID, Offset: uint64(location.Offset), BlockCount: content.GetBlockCount(size),
	}
}

// LocateSegment returns where the segment of entry is now, if one of ranges holds all of it. ranges ascend by
// origin address.
func LocateSegment(ranges []*pb.BlobRange, entry Entry) (location Address, isFound bool) {
	i := sort.Search(len(ranges), func(i int) bool {
		origin := GetRangeOrigin(ranges[i])
		return cmp.Or(cmp.Compare(origin.StripeID, entry.StripeID), cmp.Compare(origin.Offset, entry.Offset)) > 0
	}) - 1
	if i < 0 || ranges[i].GetOriginStripeId() != entry.StripeID {
		return Address{}, false
	}
	location, skippedSize := GetRangeLocation(ranges[i]), entry.Offset-ranges[i].GetOriginOffset()
	location.Offset += skippedSize
	return location, uint64(skippedSize)+uint64(entry.Size) <= uint64(ranges[i].GetSize())
}

// GetStripeIDs returns each stripe that an entry of a fetch names, some of them repeatedly.
func GetStripeIDs(entry *pb.Entry) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, extent := range entry.GetExtents() {
			if !yield(extent.GetStripeId()) {
				return
			}
		}
		for _, blobRange := range entry.GetBlob().GetRanges() {
			if !yield(GetRangeLocation(blobRange).StripeID) {
				return
			}
		}
	}
}

// IsPlainRecord reports whether header, of a blob of size bytes, is one whole record in which no block is compressed
// or a hole. Either would make the record shorter.
func IsPlainRecord(header *pb.Blob, size uint64) bool {
	ranges := header.GetRanges()
	if header.GetHasMoreRanges() || len(ranges) != 1 || GetRangeOrigin(ranges[0]) != GetRootRecordID(header) {
		return false
	}
	recordSize := pack.CapsuleSize + size + SegmentOverhead
	// Each segment but the root has an entry.
	for count := content.GetBlockCount(size); count > 1; count = (count-1)/content.PageWidth + 1 {
		recordSize += count * uint64(SegmentOverhead+EntrySize)
	}
	return uint64(ranges[0].GetSize()) == recordSize
}
