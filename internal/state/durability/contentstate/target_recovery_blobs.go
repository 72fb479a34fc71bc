package contentstate

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// A protect that saves content again writes new records, so no origin address of an earlier backup leads to them. The
// stores of their stripes get copies of the manifests too, and each copy describes the blobs whose roots it has. A
// restore replaces the backup's blob with such a one, also after any number of compactions.

// These bound the ranges in a manifest's copy, beyond one for each blob.
const (
	// maxCopiedRangeCount ranges take at most 40 MiB, which fits one message.
	maxCopiedRangeCount = 1 << 20
	// maxTrimmedRangeCount ranges take about 300 KiB.
	maxTrimmedRangeCount = 1 << 14
)

// TrimManifestCopy returns manifest without the blobs that exceed maxTrimmedRangeCount, or nil if none does.
func TrimManifestCopy(manifest *pb.ManifestCopy) *pb.ManifestCopy {
	blobByOffset, rangeCount := map[uint64]*pb.Blob{}, 0
	for _, offset := range slices.Sorted(maps.Keys(manifest.Blobs)) {
		if blob := manifest.Blobs[offset]; rangeCount+len(blob.Ranges)-1 <= maxTrimmedRangeCount {
			blobByOffset[offset], rangeCount = blob, rangeCount+len(blob.Ranges)-1
		}
	}
	if len(blobByOffset) == len(manifest.Blobs) {
		return nil
	}
	return &pb.ManifestCopy{Stripe: manifest.Stripe, Items: manifest.Items, Blobs: blobByOffset}
}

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
	var roots []*pb.PackItem
	err := stripestate.ScanPackItems(reader, stripeID, func(item *pb.PackItem) error {
		if item.Record.GetRootSize() > 0 && !item.Abandoned {
			roots = append(roots, item)
		}
		return nil
	})
	if err != nil || len(roots) == 0 {
		return blobByOffset, err
	}
	if err := cursor.loadItemBlobs(roots[0].File.CollectionId, roots); err != nil {
		return nil, err
	}
	for _, item := range roots {
		blob, err := cursor.GetBlob(item.File.CollectionId, item.File.Hash)
		if err != nil {
			return nil, err
		}
		if blob == nil || !blob.hasRootIn(item) || rangeCount+blob.RangeCount-1 > maxCopiedRangeCount {
			continue
		}
		ranges, err := blob.ListRanges(reader)
		if err != nil {
			return nil, err
		}
		rangeCount += blob.RangeCount - 1
		blobByOffset[item.Extent.Offset] = &pb.Blob{LabelSalt: blob.Blob.LabelSalt, Ranges: ranges}
	}
	return blobByOffset, nil
}

// noteResavedContent keeps target for ReplaceBlobs if it may have a range of content that is still lost.
func (r *TargetRecovery) noteResavedContent(target *laterStripe) error {
	for _, item := range target.items {
		if item.Record == nil || item.Abandoned {
			continue
		}
		lost, err := r.findLostContent(item, target)
		if err != nil {
			return err
		}
		if lost == nil && !target.manifest.Stripe.SupersedesStripes {
			continue
		}
		originID := getOriginRecord(item).OriginStripeId
		if !slices.Contains(r.stripesByOrigin[originID], target) {
			r.stripesByOrigin[originID] = append(r.stripesByOrigin[originID], target)
		}
		if lost != nil && target.manifest.Blobs[item.Extent.Offset] != nil && (lost.blob == nil || !lost.blob.hasRootIn(item)) {
			r.resavedRoots = append(r.resavedRoots, resavedRoot{target, item})
		}
	}
	return nil
}

// lostContent is a blob of the backup or, if that is nil, a copy of format 1.
type lostContent struct {
	blob   *Blob
	region string
}

// findLostContent returns nil unless the backup has the content of item in a deleted stripe that target may replace.
func (r *TargetRecovery) findLostContent(item *pb.PackItem, target *laterStripe) (lost *lostContent, _ error) {
	file := item.File
	isReplaced := func(stripeID uint64) bool { return r.isDeleted[stripeID] && target.replacesSource(stripeID) }
	blob, err := GetBlob(r.tx, file.CollectionId, file.Hash)
	if blob != nil && blob.Size == file.Size {
		var stripeIDs []uint64
		if stripeIDs, err = blob.ListStripeIDs(r.tx); slices.ContainsFunc(stripeIDs, isReplaced) {
			lost = &lostContent{blob, blob.Region}
		}
	}
	if blob != nil || err != nil || r.entry.Version < version.V2 { // Version 1 has no blobs.
		return lost, err
	}
	for _, saved := range r.extentFiles[newBlobKey(file.CollectionId, file.Hash)] {
		durableCopy, err := r.findLostCopy(saved, isReplaced)
		if err != nil {
			return nil, err
		}
		if durableCopy != nil && saved.Size == file.Size && (lost == nil || bytes.Equal(saved.Path, file.Path)) {
			lost = &lostContent{region: durableCopy.Region}
		}
	}
	return lost, nil
}

// findLostCopy returns the copy of file if it has an extent in a stripe for which isLost is true, or nil.
func (r *TargetRecovery) findLostCopy(file *pb.FileVersion, isLost func(stripeID uint64) bool) (*pb.DurableCopy, error) {
	durableCopy, err := GetCopy(r.tx, file.CollectionId, file.Path, file.Hash)
	if !slices.ContainsFunc(durableCopy.GetExtents(), func(extent *pb.Extent) bool { return isLost(extent.StripeId) }) {
		return nil, err
	}
	return durableCopy, err
}

// linkLostCopy gives the copy of file, if it is of format 1 and still lost, the blob of its hash inside its region.
func (r *TargetRecovery) linkLostCopy(blobs *blobWriter, file *pb.FileVersion) error {
	isDeleted := func(stripeID uint64) bool { return r.isDeleted[stripeID] }
	durableCopy, err := r.findLostCopy(file, isDeleted)
	if durableCopy == nil {
		return err
	}
	blob, err := blobs.findBlob(file.CollectionId, file.Hash)
	if blob == nil || blob.Size != file.Size || !blobs.Table.IsInside(file.CollectionId, blob.Region, durableCopy.Region) {
		return err
	}
	if stripeIDs, err := blob.ListStripeIDs(r.tx); err != nil || slices.ContainsFunc(stripeIDs, isDeleted) {
		return err
	}
	if err := blobs.detachCopy(durableCopy); err != nil {
		return err
	}
	blobs.attachCopy(durableCopy, blob)
	return blobs.SaveCopy(durableCopy)
}

// resavedRoot is an item of stripe with the root of a later blob.
type resavedRoot struct {
	stripe *laterStripe
	item   *pb.PackItem
}

// ReplaceBlobs follows the last AddTarget. It gives the content that is still lost the records of a later protect,
// and completes the recovery.
func (r *TargetRecovery) ReplaceBlobs() error {
	t, err := BeginTransaction(r.tx, r.entry)
	if err != nil {
		return err
	}
	t.KeepsFragments = true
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
	for _, key := range slices.SortedFunc(maps.Keys(r.extentFiles), func(a, b blobKey) int { return bytes.Compare(a[:], b[:]) }) {
		for _, file := range r.extentFiles[key] {
			if err := r.linkLostCopy(blobs, file); err != nil {
				return err
			}
		}
	}
	return errors.Join(blobs.finishBlobs(), r.recordRecoveredStripes(t), t.FlushTable())
}

// replaceBlob does nothing unless it finds each range of the later blob, inside the region of the lost content.
func (r *TargetRecovery) replaceBlob(blobs *blobWriter, root resavedRoot) error {
	item, rootStripe := root.item, root.stripe.manifest.Stripe
	lost, err := r.findLostContent(item, root.stripe)
	if lost == nil || err != nil {
		return err
	}
	base, baseRegion, err := r.loadBaseRanges(blobs, item)
	if err != nil {
		return err
	}
	described, record := root.stripe.manifest.Blobs[item.Extent.Offset], getOriginRecord(item)
	plan, holders := &blobPlan{existing: lost.blob}, []*laterStripe{root.stripe}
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
		return blobs.Table.IsInside(rootStripe.CollectionId, cmp.Or(baseRegion, region), region) &&
			!slices.ContainsFunc(holders, func(holder *laterStripe) bool {
				return !blobs.Table.IsInside(rootStripe.CollectionId, holder.manifest.Stripe.Region, region)
			})
	}
	if plan.record == nil || slices.Contains(plan.ranges, nil) || !isInside(lost.region) {
		return nil
	}
	for _, holder := range holders {
		if err := r.saveLaterStripe(blobs.Transaction, holder, true); err != nil {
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
		created.Region = lost.region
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
