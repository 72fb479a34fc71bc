package protect

import (
	"bytes"
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/pack"
)

// savedBlobs reads what earlier jobs have committed, as the collection's owner.
type savedBlobs interface {
	openBase(ctx context.Context, plan *pb.BlobPlan) (*baseBlob, error)
	// getSeeds may omit some of stripeIDs, which have the federation key keyID.
	getSeeds(ctx context.Context, keyID uint64, stripeIDs []uint64) (map[uint64]pack.Seed, error)
}

// prepareReuse gives file the base and the parts of plan that it can use. A failure costs only their upload.
func (p *jobPipeline) prepareReuse(ctx context.Context, file *blobFile, plan *pb.BlobPlan) {
	// All records of a blob have one base, so the first attempt's choice stands.
	mayUseBase := len(plan.GetParts()) == 0 || slices.ContainsFunc(plan.GetParts(), func(part *pb.BlobPart) bool {
		return len(part.GetRecord().GetBaseHash()) > 0
	})
	var err error
	if predecessor := plan.GetPredecessor(); predecessor != nil && mayUseBase && file.retryCount == 0 &&
		predecessor.GetSize()/maxBaseSizeRatio < file.version.GetSize() {
		if file.base, err = p.openUsefulBase(ctx, file.version, plan); err != nil && ctx.Err() == nil {
			p.logger.Warn("saving a file without reuse", "error", err)
		}
	}
	if err := p.resumeParts(ctx, file, plan.GetParts()); err != nil && ctx.Err() == nil {
		p.logger.Warn("saving a file without its earlier parts", "error", err)
	}
}

// openUsefulBase returns nil if file has nothing in common with its predecessor.
func (p *jobPipeline) openUsefulBase(ctx context.Context, file *pb.FileVersion, plan *pb.BlobPlan) (*baseBlob, error) {
	base, err := p.saved.openBase(ctx, plan)
	if err != nil {
		return nil, err
	}
	reader, err := p.job.Source.OpenFile(ctx, file)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if isUseful, err := base.sharesContent(ctx, reader, blob.GetRoot(file.GetSize())); !isUseful {
		return nil, err
	}
	return base, nil
}

// resumeParts adopts the parts that have the file's base, whose seeds it gets, and whose pages no other has.
func (p *jobPipeline) resumeParts(ctx context.Context, file *blobFile, parts []*pb.BlobPart) error {
	var baseHash []byte
	if file.base != nil {
		baseHash = file.base.version.GetHash()
	}
	parts = slices.DeleteFunc(slices.Clone(parts), func(part *pb.BlobPart) bool {
		return !bytes.Equal(part.GetRecord().GetBaseHash(), baseHash) || part.GetRecord().GetMoved() != nil
	})
	stripeIDsByKey := map[uint64][]uint64{}
	for _, part := range parts {
		stripeIDsByKey[part.GetKeyId()] = append(stripeIDsByKey[part.GetKeyId()], part.GetExtent().GetStripeId())
	}
	for keyID, stripeIDs := range stripeIDsByKey {
		seeds, err := p.saved.getSeeds(ctx, keyID, stripeIDs)
		if err != nil {
			return err
		}
		for _, part := range parts {
			if seed, hasSeed := seeds[part.GetExtent().GetStripeId()]; hasSeed {
				file.adoptPart(part, seed)
			}
		}
	}
	return nil
}

// derivePages returns the pages of part, which end its record, or nil if the file cannot use them.
func (f *blobFile) derivePages(part *pb.BlobPart, seed pack.Seed) map[uint64]blob.Node {
	id := blob.Address{StripeID: part.GetExtent().GetStripeId(), Offset: uint32(part.GetExtent().GetOffset())}
	key, end := blob.DeriveRecordKey(seed, id), id.Offset+part.GetRecord().GetSize()
	pages := map[uint64]blob.Node{}
	for _, run := range slices.Backward(part.GetRecord().GetPages()) {
		for i := range run.GetPageCount() {
			page := blob.Position{Tier: 1, Index: run.GetFirstIndex() + run.GetPageCount() - 1 - i}
			if _, isTaken := f.resumedPages[page.Index]; isTaken || run.GetTier() != 1 {
				return nil
			}
			size := uint32(page.GetPlainSize(f.version.GetSize()) + blob.SegmentOverhead)
			end -= size
			address := blob.Address{StripeID: id.StripeID, Offset: end}
			entry := blob.Entry{Key: key.DeriveKey(page), Address: address, Size: size}
			pages[page.Index] = blob.Node{Position: page, Entry: entry}
		}
	}
	return pages
}

func (f *blobFile) adoptPart(part *pb.BlobPart, seed pack.Seed) {
	pages, copies := f.derivePages(part, seed), f.derivePages(part, seed)
	if pages == nil {
		return
	}
	if f.resumedPages == nil {
		f.resumedPages = map[uint64]blob.Node{}
	}
	for index, page := range pages {
		page.LocationChecksum = copies[index].GetLocationChecksum()
		f.resumedPages[index] = page
	}
	f.resumedParts = append(f.resumedParts, part.GetExtent())
}
