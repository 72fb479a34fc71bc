package durability

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A protect that saves content again writes new records, so no origin address of an earlier backup leads to them. The
// stores of their stripes get copies of the manifests too, and each copy describes the blobs whose roots it has. A
// restore replaces the backup's blob with such a one, also after any number of compactions.

// maxCopiedRangeCount bounds the ranges in a manifest's copy, beyond one for each blob, to about 300 KiB.
const maxCopiedRangeCount = 1 << 14

// getOriginRecord returns the origin address of the record of item, which has format 2.
func getOriginRecord(item *pb.PackItem) *pb.BlobRange {
	moved := GetMovedRecord(item)
	return &pb.BlobRange{OriginStripeId: moved.OriginStripeId, OriginOffset: moved.OriginOffset, Size: item.Record.Size}
}

// hasRootIn reports whether the root of b is in the record of item.
func (b *Blob) hasRootIn(item *pb.PackItem) bool {
	record := getOriginRecord(item)
	return b.Blob.Root.OriginStripeId == record.OriginStripeId && b.Blob.RecordOffset == record.OriginOffset
}

// describeBlobs returns ManifestCopy.blobs.
func describeBlobs(reader kv.Reader, stripeID uint64) (map[uint64]*pb.Blob, error) {
	cursor, blobByOffset, rangeCount := NewBlobCursor(reader), map[uint64]*pb.Blob{}, uint64(0)
	defer cursor.Close()
	return blobByOffset, ScanPackItems(reader, stripeID, func(item *pb.PackItem) error {
		if item.Record.GetRootSize() == 0 || item.Abandoned {
			return nil
		}
		blob, err := cursor.GetBlob(item.File.CollectionId, item.File.Hash)
		if blob == nil || !blob.hasRootIn(item) || rangeCount+blob.RangeCount-1 > maxCopiedRangeCount {
			return err
		}
		ranges, err := blob.ListRanges(reader)
		rangeCount += blob.RangeCount - 1
		blobByOffset[item.Extent.Offset] = &pb.Blob{LabelSalt: blob.Blob.LabelSalt, Ranges: ranges}
		return err
	})
}

// noteResavedContent keeps target for ReplaceBlobs if it has another record of a blob that is still lost.
func (r *TargetRecovery) noteResavedContent(target *laterStripe) error {
	for _, item := range target.items {
		if item.Record == nil || item.Abandoned {
			continue
		}
		existing, err := r.findLostBlob(item, target)
		if err != nil {
			return err
		}
		if existing == nil {
			continue
		}
		originID := getOriginRecord(item).OriginStripeId
		if !slices.Contains(r.stripesByOrigin[originID], target) {
			r.stripesByOrigin[originID] = append(r.stripesByOrigin[originID], target)
		}
		if target.manifest.Blobs[item.Extent.Offset] != nil && !existing.hasRootIn(item) {
			r.resavedRoots = append(r.resavedRoots, resavedRoot{target, item})
		}
	}
	return nil
}

// findLostBlob returns the blob with the hash of item, if that uses a deleted stripe which target may replace.
func (r *TargetRecovery) findLostBlob(item *pb.PackItem, target *laterStripe) (*Blob, error) {
	existing, err := GetBlob(r.tx, item.File.CollectionId, item.File.Hash)
	if existing == nil || existing.Size != item.File.Size {
		return nil, err
	}
	stripeIDs, err := existing.ListStripeIDs(r.tx)
	if !slices.ContainsFunc(stripeIDs, func(id uint64) bool { return r.isDeleted[id] && target.replacesSource(id) }) {
		return nil, err
	}
	return existing, err
}

// resavedRoot is an item of stripe with the root of a later blob.
type resavedRoot struct {
	stripe *laterStripe
	item   *pb.PackItem
}

// ReplaceBlobs follows the last AddTarget. It gives each blob that is still lost the records of a later protect.
func (r *TargetRecovery) ReplaceBlobs() error {
	t, err := beginTransaction(r.tx, r.entry)
	if err != nil {
		return err
	}
	t.keepsFragments = true
	blobs := t.newBlobWriter()
	defer blobs.cursor.Close()
	for _, root := range r.resavedRoots {
		if blobs.changedByKey[newBlobKey(root.item.File.CollectionId, root.item.File.Hash)] != nil {
			continue
		}
		if err := r.replaceBlob(blobs, root); err != nil {
			return err
		}
	}
	return errors.Join(blobs.finishBlobs(), t.flushTable())
}

// replaceBlob does nothing unless it finds each range of the later blob, inside the region of the earlier one.
func (r *TargetRecovery) replaceBlob(blobs *blobWriter, root resavedRoot) error {
	item, rootStripe := root.item, root.stripe.manifest.Stripe
	existing, err := r.findLostBlob(item, root.stripe)
	if existing == nil || err != nil {
		return err
	}
	base, baseRegion, err := r.loadBaseRanges(blobs, item)
	if err != nil {
		return err
	}
	described, record := root.stripe.manifest.Blobs[item.Extent.Offset], getOriginRecord(item)
	plan, holders := &blobPlan{existing: existing}, []*laterStripe{root.stripe}
	var maskedRecordKey []byte
	plan.record, maskedRecordKey = root.stripe.locateRange(record)
	for _, blobRange := range described.Ranges {
		located, _ := root.stripe.locateRange(blobRange)
		for _, holder := range r.stripesByOrigin[blobRange.OriginStripeId] {
			if located != nil {
				break
			}
			if located, _ = holder.locateRange(blobRange); located != nil {
				holders = append(holders, holder)
			}
		}
		if located == nil {
			located, _ = base.locateRange(blobRange)
		}
		plan.ranges = append(plan.ranges, located)
	}
	isInside := func(region string) bool {
		return blobs.table.IsInside(existing.CollectionID, cmp.Or(baseRegion, region), region) &&
			!slices.ContainsFunc(holders, func(holder *laterStripe) bool {
				return !blobs.table.IsInside(existing.CollectionID, holder.manifest.Stripe.Region, region)
			})
	}
	if plan.record == nil || slices.Contains(plan.ranges, nil) || !isInside(existing.Region) {
		return nil
	}
	for _, holder := range holders {
		if err := r.saveLaterStripe(blobs.transaction, holder, true); err != nil {
			return err
		}
	}
	item.Record.LabelSalt = described.LabelSalt
	created, err := blobs.createBlob(rootStripe, item, plan)
	if err != nil {
		return err
	}
	created.Blob.MaskedRecordKey = maskedRecordKey
	if !isInside(created.Region) {
		created.Region = existing.Region
	}
	return nil
}

// loadBaseRanges returns the ranges of the base of item that are in no deleted stripe, if the backup has that blob.
func (r *TargetRecovery) loadBaseRanges(blobs *blobWriter, item *pb.PackItem) (_ *targetTable, region string, _ error) {
	table := newTargetTable(nil)
	base, err := blobs.findBlob(item.File.CollectionId, item.Record.BaseHash)
	if base == nil {
		return table, "", err
	}
	ranges, err := base.ListRanges(r.tx)
	for _, blobRange := range ranges {
		if !r.isDeleted[GetRangeStripeID(blobRange)] {
			table.runs = append(table.runs, movedRun{BlobRange: blobRange})
		}
	}
	return table, base.Region, err
}

// locateRange is targetTable.locateRange, also for a stripe that a protect wrote.
func (s *laterStripe) locateRange(blobRange *pb.BlobRange) (_ *pb.BlobRange, maskedKey []byte) {
	if blobRange.OriginStripeId != s.manifest.Stripe.Id {
		return s.locations.locateRange(blobRange)
	}
	return &pb.BlobRange{OriginStripeId: blobRange.OriginStripeId, OriginOffset: blobRange.OriginOffset, Size: blobRange.Size}, nil
}
