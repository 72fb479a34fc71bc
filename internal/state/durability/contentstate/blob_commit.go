package contentstate

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// checkRecord refuses an item of a stripe of format 2 whose fields contradict each other.
func checkRecord(item *pb.PackItem) error {
	record, extent, blockCount := item.Record, item.Extent, content.GetBlockCount(item.File.Size)
	isPart := record.RootSize == 0
	problem := ""
	switch {
	case item.Abandoned:
	case record.Size == 0 || record.RootSize > record.Size:
		problem = "is empty, or smaller than its root"
	case !isPart && record.RootSize < pack.CapsuleSize+blob.SegmentOverhead:
		problem = "has a root that is smaller than a capsule and a segment"
	case extent.FirstBlock > blockCount || extent.BlockCount > blockCount-extent.FirstBlock:
		problem = "covers blocks that the file lacks"
	case isPart && len(record.Parts) > 0:
		problem = "names parts, but has no root"
	case len(record.BaseHash) != keyspace.HashSize && len(record.BaseHash)+len(record.DroppedRanges) > 0:
		problem = "has a malformed base_hash, or dropped_ranges without one"
	case bytes.Equal(record.BaseHash, item.File.Hash):
		problem = "is its own base"
	}
	if problem == "" {
		return nil
	}
	return errcode.New(errcode.Invalid, "the record of item %q in stripe %d %s", item.File.Path, extent.StripeId, problem)
}

// blobPlan is what the commit of a root does.
type blobPlan struct {
	// existing is the blob that has the hash already, or nil.
	existing *Blob
	// ranges are those of the new blob, which replaces existing. Without them, existing is kept.
	ranges []*pb.BlobRange
	// record is the one of ranges that has the root.
	record *pb.BlobRange
	parts  []*pb.BlobPart
}

// planBlobs returns the plans of the first root of each hash, by item index, and lists the refused
// items in the result. It writes nothing.
func (w *copyWriter) planBlobs(stripe *pb.Stripe, items []*pb.PackItem) ([]*blobPlan, error) {
	if err := w.blobs.cursor.loadItemBlobs(w.collectionID, items); err != nil {
		return nil, err
	}
	plans, isPlanned := make([]*blobPlan, len(items)), make(map[content.Hash]bool, len(items))
	for i, item := range items {
		hash, isAccepted := content.Hash(item.File.Hash), true
		var err error
		switch {
		case item.Record == nil || item.Abandoned:
		case item.Record.RootSize == 0:
			isAccepted, err = w.canCompletePart(item)
		case !isPlanned[hash]:
			plans[i], err = w.planBlob(stripe, item)
			isAccepted = plans[i] != nil
			isPlanned[hash] = isAccepted
		}
		if err != nil {
			return nil, err
		}
		if !isAccepted {
			w.Result.RefusedIndexes = append(w.Result.RefusedIndexes, uint32(i))
		}
	}
	return plans, nil
}

// canCompletePart only spares the writer the rest of an upload whose base is gone; the root decides.
func (w *copyWriter) canCompletePart(item *pb.PackItem) (bool, error) {
	if len(item.Record.BaseHash) == 0 {
		return true, nil
	}
	base, err := w.blobs.findBlob(w.collectionID, item.Record.BaseHash)
	return base != nil, err
}

// planBlob returns nil if the root in item is refused.
func (w *copyWriter) planBlob(stripe *pb.Stripe, item *pb.PackItem) (*blobPlan, error) {
	existing, err := w.blobs.findBlob(w.collectionID, item.File.Hash)
	if err != nil {
		return nil, err
	}
	plan := &blobPlan{existing: existing}
	hasAllParts, err := w.loadParts(plan, item)
	if err != nil {
		return nil, err
	}
	if existing != nil {
		if isUsable, err := w.judge.IsUsable(existing, item.File, stripe.Region); isUsable || err != nil {
			return plan, err
		}
		// The other copies of the blob may be restricted to its region.
		if !w.judge.IsInside(stripe.Region, existing.Region) || existing.Size != item.File.Size {
			return nil, nil
		}
	}
	if !hasAllParts {
		return nil, nil
	}
	if isComplete, err := w.planRanges(plan, stripe, item); !isComplete || err != nil {
		return nil, err
	}
	return plan, nil
}

// loadParts adds the parts that item names to plan, and reports whether each exists and is named once.
func (w *copyWriter) loadParts(plan *blobPlan, item *pb.PackItem) (hasAll bool, _ error) {
	isNamed := map[string]bool{}
	for _, extent := range item.Record.Parts {
		key, part := encodePartKey(w.collectionID, item.File.Hash, extent), &pb.BlobPart{}
		found, err := kv.GetMessage(w.Tx, key, part)
		if err != nil {
			return false, err
		}
		if found && !isNamed[string(key)] {
			isNamed[string(key)], plan.parts = true, append(plan.parts, part)
		}
	}
	return len(plan.parts) == len(item.Record.Parts), nil
}

func newRecordRange(extent *pb.Extent, record *pb.BlobRecord) *pb.BlobRange {
	return &pb.BlobRange{OriginStripeId: extent.StripeId, OriginOffset: uint32(extent.Offset), Size: record.Size}
}

// planRanges sets the ranges of the new blob, and reports whether all of them may be used.
func (w *copyWriter) planRanges(plan *blobPlan, stripe *pb.Stripe, item *pb.PackItem) (bool, error) {
	record := item.Record
	plan.record = newRecordRange(item.Extent, record)
	plan.ranges = []*pb.BlobRange{plan.record}
	dropped := slices.Clone(record.DroppedRanges)
	for _, part := range plan.parts {
		// Before version.V3, a part of the session counts as fully redundant, as it was when it committed.
		needsFullRedundancy := w.judge.checksRedundancy || part.SessionId != w.sessionID
		canReuse, err := w.judge.CanReuse(part.Extent.StripeId, stripe.Region, needsFullRedundancy)
		if !canReuse || !bytes.Equal(part.Record.BaseHash, record.BaseHash) {
			return false, err
		}
		plan.ranges = append(plan.ranges, newRecordRange(part.Extent, part.Record))
		dropped = append(dropped, part.Record.DroppedRanges...)
	}
	if len(record.BaseHash) > 0 {
		reused, isLive, err := w.listReusedRanges(record.BaseHash, dropped)
		if !isLive {
			return false, err
		}
		for _, stripeID := range ListRangeStripeIDs(reused) {
			if canReuse, err := w.judge.CanReuse(stripeID, stripe.Region, true); !canReuse {
				return false, err
			}
		}
		plan.ranges = append(plan.ranges, reused...)
	}
	slices.SortFunc(plan.ranges, compareOrigins)
	return true, nil
}

// listReusedRanges returns the ranges of a base without dropped. It reports false unless the base is the
// one that the writer read: one that has been replaced since then has another root.
func (w *copyWriter) listReusedRanges(baseHash []byte, dropped []*pb.BlobRange) ([]*pb.BlobRange, bool, error) {
	base, err := w.blobs.findBlob(w.collectionID, baseHash)
	if base == nil {
		return nil, false, err
	}
	ranges, err := base.ListRanges(w.Tx)
	if err != nil {
		return nil, false, err
	}
	reused, hasAll := SubtractRanges(ranges, dropped)
	root := base.Blob.Root
	hasRoot := slices.ContainsFunc(reused, func(other *pb.BlobRange) bool {
		return other.OriginStripeId == root.OriginStripeId && uint64(other.OriginOffset) < getOriginEnd(root) &&
			uint64(root.OriginOffset) < getOriginEnd(other)
	})
	return reused, hasAll && !hasRoot, nil
}

// saveRecord stores a part, or carries out the plan of a root and saves its file. plan is nil for a root
// whose hash an earlier item has.
func (w *copyWriter) saveRecord(stripe *pb.Stripe, item *pb.PackItem, plan *blobPlan, isNew bool) error {
	file := item.File
	if !item.Abandoned && item.Record.RootSize == 0 {
		existing, err := w.blobs.findBlob(w.collectionID, file.Hash)
		if err != nil {
			return err
		}
		w.session.UnreferencedCollectionId, w.resavesPart = w.collectionID, w.resavesPart || existing != nil
		w.blobs.references[stripe.Id]++
		part := &pb.BlobPart{Extent: item.Extent, Record: item.Record, SessionId: w.sessionID, KeyId: stripe.KeyId}
		return w.SetMessage(encodePartKey(w.collectionID, file.Hash, item.Extent), part)
	}
	isUsed := plan != nil && plan.ranges != nil
	var saved *Blob
	var err error
	if isUsed {
		if saved, err = w.blobs.createBlob(stripe, item, plan); err == nil && plan.existing != nil {
			err = w.blobs.addSuccessors(copyContent{blob: saved})
		}
	} else if err = w.saveHashTrace(w.collectionID, file.Hash, stripe.Id); err == nil && !item.Abandoned {
		saved, err = w.blobs.findBlob(w.collectionID, file.Hash)
	}
	if err != nil || item.Abandoned {
		return err
	}
	if plan != nil {
		for _, part := range plan.parts {
			if err := w.blobs.dropPart(w.collectionID, file.Hash, part, isUsed); err != nil {
				return err
			}
		}
	}
	return w.addCopy(file, copyContent{blob: saved, region: stripe.Region}, isNew)
}

// createBlob stores the blob whose root is in item. It replaces an existing one for all its copies.
func (w *blobWriter) createBlob(stripe *pb.Stripe, item *pb.PackItem, plan *blobPlan) (*Blob, error) {
	record := plan.record
	end := getOriginEnd(record)
	created := &Blob{CollectionID: stripe.CollectionId, Hash: item.File.Hash, StoredBlob: &pb.StoredBlob{
		Size: item.File.Size, Region: stripe.Region,
		Blob: &pb.Blob{
			Root: SliceRange(record, end-uint64(item.Record.RootSize), end), RecordOffset: record.OriginOffset,
			KeyId: stripe.KeyId, HasMoreRanges: len(plan.ranges) > 1, LabelSalt: item.Record.LabelSalt,
		},
	}}
	if plan.existing != nil {
		created.CopyCount, created.HadUnstableCopy = plan.existing.CopyCount, plan.existing.HadUnstableCopy
		created.HadDuplicate = plan.existing.HadDuplicate
		if err := w.removeRanges(plan.existing); err != nil {
			return nil, err
		}
	}
	return created, w.addRanges(created, plan.ranges)
}
