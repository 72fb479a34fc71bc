package contentstate

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/keytable"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// A target is a stripe that a compaction writes. Its commit saves no copy, so its session deletes it unless a
// switch has given it references.

// isAwaitingSwitch reports whether stripe is a target that is reserved, or committed and not referenced yet.
func isAwaitingSwitch(stripe *pb.Stripe) bool {
	return stripe.IsCompacted && stripe.ReferenceCount == 0 && stripe.ReplacedLogIndex == 0
}

// checkTargetReservation refuses a target once one of its sources has been replaced: a narrowing may have been
// confirmed since then, and the target would bring the data back into a wider region.
func (t *Transaction) checkTargetReservation(command *pb.ReserveStripesCommand) error {
	if command.Purpose != pb.SessionPurpose_SESSION_PURPOSE_COMPACTION {
		return nil
	}
	if command.Paths != nil {
		return errcode.New(errcode.Invalid, "the reservation of a compaction must cover every path")
	}
	_, err := t.loadSources(command.SourceStripeIds, command.Stripes)
	return err
}

// loadSources fails unless each stripe has references, which may move into any of targets.
func (t *Transaction) loadSources(stripeIDs []uint64, targets []*pb.Stripe) (sources []*pb.Stripe, _ error) {
	if !isAscending(stripeIDs, maxBatchSourceCount) {
		return nil, errcode.New(errcode.Invalid, "source_stripe_ids must be 1 to %d ascending IDs", maxBatchSourceCount)
	}
	for _, stripeID := range stripeIDs {
		source, err := stripestate.GetStripeWithoutHashes(t.Tx, stripeID)
		if err != nil {
			return nil, err
		}
		if source.GetReferenceCount() == 0 {
			return nil, errcode.New(errcode.Conflict, "stripe %d has been replaced or deleted", stripeID)
		}
		for _, target := range targets {
			if target.CollectionId != source.CollectionId || target.FormatVersion != source.FormatVersion ||
				target.KeyId != source.KeyId || !t.Table.IsInside(source.CollectionId, target.Region, source.Region) {
				return nil, errcode.New(errcode.Invalid, "the replacement of stripe %d must have its collection, "+
					"format and key, and a region inside %q", stripeID, source.Region)
			}
		}
		sources = append(sources, source)
	}
	return sources, nil
}

// isAscending reports whether ids has 1 to maxCount elements, in strictly ascending order.
func isAscending(ids []uint64, maxCount int) bool {
	return len(ids) > 0 && len(ids) <= maxCount && slices.IsSorted(ids) &&
		len(slices.Compact(slices.Clone(ids))) == len(ids)
}

// getMovedSize returns the payload bytes of an item of a target of format 2, unless its runs are malformed.
func getMovedSize(item *pb.PackItem) (size uint64, _ error) {
	moved, recordSize, end := item.Record.Moved, uint64(item.Record.Size), uint64(0)
	isValid := len(moved.GetRuns()) > 0 && len(moved.MaskedKey) == len(blob.RecordKey{}) && !item.Abandoned
	for _, run := range moved.GetRuns() {
		isValid = isValid && run.Offset >= end && run.Offset < recordSize && run.Length-1 < recordSize-run.Offset
		size, end = size+run.Length, run.Offset+run.Length
	}
	if !isValid {
		return 0, errcode.New(errcode.Invalid, "item %q of stripe %d lacks a masked key, or runs within its record",
			item.File.Path, item.Extent.StripeId)
	}
	return size, nil
}

// movedRun is a run of a record of format 2 in a target.
type movedRun struct {
	*pb.BlobRange
	maskedKey []byte
}

// extentKey names the content of a record of format 1.
type extentKey struct {
	path, hash                   string
	size, firstBlock, blockCount uint64
}

func getExtentKey(item *pb.PackItem) extentKey {
	file, extent := item.File, item.Extent
	return extentKey{string(file.Path), string(file.Hash), file.Size, extent.FirstBlock, extent.BlockCount}
}

// targetTable finds bytes in the targets of a switch, and records which ones were asked for.
type targetTable struct {
	itemsByStripe map[uint64][]*pb.PackItem
	// runs is ordered by origin address.
	runs          []movedRun
	extents       map[extentKey]*pb.Extent
	spansByStripe map[uint64][]span
}

func (t *Transaction) loadTargetTable(targets []*pb.Stripe) (*targetTable, error) {
	var items []*pb.PackItem
	for _, target := range targets {
		err := stripestate.ScanPackItems(t.Tx, target.Id, func(item *pb.PackItem) error {
			items = append(items, item)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return newTargetTable(items), nil
}

func newTargetTable(items []*pb.PackItem) *targetTable {
	table := &targetTable{
		itemsByStripe: map[uint64][]*pb.PackItem{}, extents: map[extentKey]*pb.Extent{},
		spansByStripe: map[uint64][]span{},
	}
	for _, item := range items {
		table.addItem(item)
	}
	slices.SortStableFunc(table.runs, func(a, b movedRun) int { return compareOrigins(a.BlobRange, b.BlobRange) })
	return table
}

func (t *targetTable) addItem(item *pb.PackItem) {
	stripeID, offset, moved := item.Extent.StripeId, item.Extent.Offset, item.Record.GetMoved()
	t.itemsByStripe[stripeID] = append(t.itemsByStripe[stripeID], item)
	if item.Record == nil && !item.Abandoned {
		t.extents[getExtentKey(item)] = item.Extent
	}
	for _, run := range moved.GetRuns() {
		t.runs = append(t.runs, movedRun{&pb.BlobRange{
			OriginStripeId: moved.OriginStripeId, OriginOffset: moved.OriginOffset + uint32(run.Offset),
			Size: uint32(run.Length), StripeId: stripeID, Offset: uint32(offset),
		}, moved.MaskedKey})
		offset += run.Length
	}
}

// locateRange returns blobRange at its position in a target, with its record's key, or nil.
func (t *targetTable) locateRange(blobRange *pb.BlobRange) (_ *pb.BlobRange, maskedKey []byte) {
	index, _ := slices.BinarySearchFunc(t.runs, blobRange, func(run movedRun, sought *pb.BlobRange) int {
		return cmp.Or(cmp.Compare(run.OriginStripeId, sought.OriginStripeId),
			cmp.Compare(getOriginEnd(run.BlobRange), getOriginEnd(sought)))
	})
	if index == len(t.runs) {
		return nil, nil
	}
	run := t.runs[index]
	if run.OriginStripeId != blobRange.OriginStripeId || run.OriginOffset > blobRange.OriginOffset {
		return nil, nil
	}
	located := SliceRange(run.BlobRange, uint64(blobRange.OriginOffset), getOriginEnd(blobRange))
	t.spansByStripe[run.StripeId] = append(t.spansByStripe[run.StripeId], getRangeSpan(located))
	return located, run.maskedKey
}

// intersectRange returns the parts of blobRange that the targets have, at their positions there. It records no request.
func (t *targetTable) intersectRange(blobRange *pb.BlobRange) (parts []*pb.BlobRange) {
	start, end := uint64(blobRange.OriginOffset), getOriginEnd(blobRange)
	first, _ := slices.BinarySearchFunc(t.runs, start+1, func(run movedRun, minEnd uint64) int {
		return cmp.Or(cmp.Compare(run.OriginStripeId, blobRange.OriginStripeId), cmp.Compare(getOriginEnd(run.BlobRange), minEnd))
	})
	for _, run := range t.runs[first:] {
		if run.OriginStripeId != blobRange.OriginStripeId || uint64(run.OriginOffset) >= end {
			break
		}
		if partStart, partEnd := max(start, uint64(run.OriginOffset)), min(end, getOriginEnd(run.BlobRange)); partStart < partEnd {
			parts = append(parts, SliceRange(run.BlobRange, partStart, partEnd))
		}
	}
	return parts
}

// locateExtent returns the extent in a target that has the blocks of item, or nil.
func (t *targetTable) locateExtent(item *pb.PackItem) *pb.Extent {
	extent := t.extents[getExtentKey(item)]
	if extent != nil {
		end := extent.Offset + pack.GetRecordSize(item.File.Size, extent.FirstBlock, extent.BlockCount)
		t.spansByStripe[extent.StripeId] = append(t.spansByStripe[extent.StripeId], span{extent.Offset, end})
	}
	return extent
}

// hasGarbage reports whether target has bytes that were not asked for.
func (t *targetTable) hasGarbage(target *pb.Stripe) bool {
	return !slices.Equal(mergeSpans(t.spansByStripe[target.Id]), []span{{0, keytable.GetOffset(target)}})
}
