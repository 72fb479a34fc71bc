package contentstate

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// span is the interval [start, end) of a stripe's payload.
type span struct{ start, end uint64 }

// getRangeSpan returns where blobRange is in its present stripe.
func getRangeSpan(blobRange *pb.BlobRange) span {
	start := uint64(blobRange.OriginOffset)
	if blobRange.StripeId != 0 {
		start = uint64(blobRange.Offset)
	}
	return span{start, start + uint64(blobRange.Size)}
}

// mergeSpans returns the union of spans, which it reorders, in ascending order.
func mergeSpans(spans []span) (merged []span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	for _, next := range spans {
		if last := len(merged) - 1; last >= 0 && next.start <= merged[last].end {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// intersectSpans returns the parts of merged, the output of mergeSpans, that are within bounds.
func intersectSpans(merged []span, bounds span) (parts []span) {
	first, _ := slices.BinarySearchFunc(merged, bounds.start+1, func(s span, end uint64) int {
		return cmp.Compare(s.end, end)
	})
	for _, next := range merged[first:] {
		if next.start >= bounds.end {
			break
		}
		parts = append(parts, span{max(next.start, bounds.start), min(next.end, bounds.end)})
	}
	return parts
}

// GetMovedRecord describes the bytes that the stripe of item has of its record, which has format 2. For a
// record that has not moved, that is one run and no key.
func GetMovedRecord(item *pb.PackItem) *pb.MovedRecord {
	if moved := item.Record.Moved; moved != nil {
		return moved
	}
	return &pb.MovedRecord{
		OriginStripeId: item.Extent.StripeId, OriginOffset: uint32(item.Extent.Offset),
		Runs: []*pb.ByteRange{{Length: uint64(item.Record.Size)}},
	}
}

// compactionLoad is what the size of a batch is measured in.
type compactionLoad struct{ liveBytes, recordCount, rangeCount, pathBytes uint64 }

// compactionSource is the referenced content of a committed stripe.
type compactionSource struct {
	stripe *pb.Stripe
	load   compactionLoad
	// selectedRecords must move into the region of a narrowing. No record has its offset in the target yet.
	selectedRecords, otherRecords []*pb.CompactedRecord
	// userCount is below the stripe's reference count while an unfinished file refers to it.
	userCount uint64
}

// loadCompactionSource takes a selection that is nil unless a narrowing is planned.
func loadCompactionSource(reader kv.Reader, stripe *pb.Stripe, selection *WiderData) (*compactionSource, error) {
	source := &compactionSource{stripe: stripe}
	if stripe.FormatVersion == blob.FormatVersion {
		return source, source.loadBlobRecords(reader, selection)
	}
	return source, scanLiveExtents(reader, stripe.Id, func(item *pb.PackItem, _ *pb.DurableCopy, _ int) error {
		source.userCount++
		extent := item.Extent
		size := pack.GetRecordSize(item.File.Size, extent.FirstBlock, extent.BlockCount)
		source.addRecord(item, []*pb.ByteRange{{Offset: extent.Offset, Length: size}}, selection.selectsItem(item))
		return nil
	})
}

// scanLiveExtents calls visit for each item of a stripe of format 1 that is an extent of a copy.
func scanLiveExtents(
	reader kv.Reader, stripeID uint64, visit func(item *pb.PackItem, owner *pb.DurableCopy, extentIndex int) error,
) error {
	return stripestate.ScanPackItems(reader, stripeID, func(item *pb.PackItem) error {
		owner, err := GetCopy(reader, item.File.CollectionId, item.File.Path, item.File.Hash)
		extentIndex := slices.IndexFunc(owner.GetExtents(), func(extent *pb.Extent) bool {
			return extent.StripeId == stripeID && extent.Offset == item.Extent.Offset
		})
		if extentIndex < 0 {
			return err
		}
		return visit(item, owner, extentIndex)
	})
}

func (s *compactionSource) addRecord(item *pb.PackItem, sourceRanges []*pb.ByteRange, isSelected bool) {
	record := &pb.CompactedRecord{Item: item, SourceStripeId: s.stripe.Id, SourceRanges: sourceRanges}
	s.load.liveBytes += getCompactedSize(record)
	s.load.recordCount++
	s.load.pathBytes += uint64(len(item.File.Path))
	if isSelected {
		s.selectedRecords = append(s.selectedRecords, record)
	} else {
		s.otherRecords = append(s.otherRecords, record)
	}
}

func getCompactedSize(record *pb.CompactedRecord) (size uint64) {
	for _, sourceRange := range record.SourceRanges {
		size += sourceRange.Length
	}
	return size
}

func (s *compactionSource) loadBlobRecords(reader kv.Reader, selection *WiderData) error {
	selected, err := selection.listTracedSpans(reader, s.stripe)
	if err != nil {
		return err
	}
	var live []span
	err = ScanStripeBlobs(reader, s.stripe.CollectionId, s.stripe.Id, func(user *Blob) error {
		s.userCount++
		ranges, err := user.ListRangesInStripe(reader, s.stripe.Id)
		for _, blobRange := range ranges {
			live = append(live, getRangeSpan(blobRange))
			if selection.selectsBlob(user) {
				selected = append(selected, getRangeSpan(blobRange))
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	s.load.rangeCount = uint64(len(live))
	live, selected = mergeSpans(live), mergeSpans(selected)
	return stripestate.ScanPackItems(reader, s.stripe.Id, func(item *pb.PackItem) error {
		moved, offset := proto.CloneOf(GetMovedRecord(item)), item.Extent.Offset
		var liveRuns, sourceRanges []*pb.ByteRange
		for _, run := range moved.Runs {
			for _, part := range intersectSpans(live, span{offset, offset + run.Length}) {
				size := part.end - part.start
				liveRuns = append(liveRuns, &pb.ByteRange{Offset: run.Offset + part.start - offset, Length: size})
				sourceRanges = append(sourceRanges, &pb.ByteRange{Offset: part.start, Length: size})
			}
			offset += run.Length
		}
		if len(liveRuns) > 0 {
			moved.Runs, item.Record.Moved, item.Record.DroppedRanges, item.Record.Parts = liveRuns, moved, nil, nil
			isShared := len(intersectSpans(selected, span{item.Extent.Offset, offset})) > 0
			s.addRecord(item, sourceRanges, isShared || selection.selectsItem(item))
		}
		return nil
	})
}
