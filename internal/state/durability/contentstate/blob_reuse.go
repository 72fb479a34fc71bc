package contentstate

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// ReuseJudge decides which blobs and stripes of one collection a protect may use instead of an upload.
// Apply and the planners share it. It reads each stripe once.
type ReuseJudge struct {
	*RegionRules
	losses *LossDetector
	// canHaveUnreadable is false if every stripe is readable.
	canHaveUnreadable bool
	// checksRedundancy is false if every stripe is fully redundant, and before version.V3.
	checksRedundancy bool
	statusByStripe   map[uint64]stripeStatus
}

type stripeStatus struct {
	region                       string
	isReadable, isFullyRedundant bool
}

// NewReuseJudge takes at most two lookups. reader is a point-in-time view.
func NewReuseJudge(reader kv.Reader, table *keyspace.SiteTable, collectionID uint64) (*ReuseJudge, error) {
	rules, err := LoadRegionRules(reader, table, collectionID)
	var header *pb.DurabilityHeader
	if err == nil && stripestate.CountImpairedSites(table, "") > 0 {
		header, err = keyspace.GetHeader(reader)
	}
	return &ReuseJudge{
		RegionRules: rules, losses: &LossDetector{Reader: reader, Table: table},
		canHaveUnreadable: CanHaveUnreadableCopies(table), statusByStripe: map[uint64]stripeStatus{},
		checksRedundancy: header.GetFormatVersion() >= keyspace.GetFormatVersion(version.V3),
	}, err
}

// IsUsable reports whether blob, which may be nil, can be the content of file. Beyond what isReadable
// requires, it must survive the promised failure, as an upload would.
func (j *ReuseJudge) IsUsable(blob *Blob, file *pb.FileVersion, required string) (bool, error) {
	if isReadable, err := j.isReadable(blob, file, required); !isReadable || !j.checksRedundancy {
		return isReadable, err
	}
	return j.AreFullyRedundant(blob.ListStripeIDs(j.reader))
}

// isReadable reports whether blob, which may be nil, is readable, legal for the path of file, and inside
// required unless that is empty.
func (j *ReuseJudge) isReadable(blob *Blob, file *pb.FileVersion, required string) (bool, error) {
	if blob == nil || blob.Size != file.Size || required != "" && !j.IsInside(blob.Region, required) {
		return false, nil
	}
	if isLegal, err := j.isLegal(blob.Region, file.Path, file.Hash); !isLegal || !j.canHaveUnreadable {
		return isLegal, err
	}
	health, err := j.losses.getBlobHealth(blob)
	return err == nil && health == CopyReadable, err
}

// CanReuse reports whether a new blob in region may have a range in a stripe.
func (j *ReuseJudge) CanReuse(stripeID uint64, region string, needsFullRedundancy bool) (bool, error) {
	status, err := j.getStripeStatus(stripeID)
	isHealthy := status.isFullyRedundant || status.isReadable && !needsFullRedundancy
	return isHealthy && j.IsInside(status.region, region), err
}

// CanHaveDegradedCopies is false if HasRequiredRedundancy holds for every copy.
func (j *ReuseJudge) CanHaveDegradedCopies() bool { return j.checksRedundancy }

// HasRequiredRedundancy is false for a degraded copy that a protect would newly report as saved. The
// tolerance of any other counts from its earlier save.
func (j *ReuseJudge) HasRequiredRedundancy(state *pb.SnapshotState, durableCopy *pb.DurableCopy) (bool, error) {
	if !j.checksRedundancy || IsSaved(state, durableCopy) {
		return true, nil
	}
	return j.AreFullyRedundant(ListCopyStripeIDs(j.reader, durableCopy))
}

// AreFullyRedundant reports whether every group of the stripes is readable and confirmed. It returns listingErr if
// that is not nil.
func (j *ReuseJudge) AreFullyRedundant(stripeIDs []uint64, listingErr error) (bool, error) {
	if listingErr != nil {
		return false, listingErr
	}
	for _, stripeID := range stripeIDs {
		if status, err := j.getStripeStatus(stripeID); !status.isFullyRedundant {
			return false, err
		}
	}
	return true, nil
}

// getStripeStatus returns the zero value for an absent stripe.
func (j *ReuseJudge) getStripeStatus(stripeID uint64) (stripeStatus, error) {
	status, isKnown := j.statusByStripe[stripeID]
	if !isKnown {
		stripe, err := stripestate.GetStripeWithoutHashes(j.reader, stripeID)
		if stripe == nil {
			return status, err
		}
		status = stripeStatus{stripe.Region, classifyStripe(j.table, stripe) == CopyReadable, true}
		for _, group := range stripe.Groups {
			if !j.table.IsReadable(group) || !j.table.IsConfirmed(group, stripeID) ||
				placement.CountFailedDisks(j.table.GetStore(group.Site, group.Store), group) > 0 {
				status.isFullyRedundant = false
			}
		}
		j.statusByStripe[stripeID] = status
	}
	return status, nil
}

// PlanBlob tells a writer what it need not send of file, or returns nil if that is nothing. tree and
// blobs read the judge's view.
func (j *ReuseJudge) PlanBlob(
	tree *TreeReader, blobs *BlobCursor, file *pb.FileVersion, region string,
) (*pb.BlobPlan, error) {
	existing, err := blobs.GetBlob(j.CollectionID, file.Hash)
	if err != nil {
		return nil, err
	}
	if isUsable, err := j.IsUsable(existing, file, region); isUsable || err != nil {
		return &pb.BlobPlan{IsSaved: true}, err
	}
	if existing != nil && !j.IsInside(region, existing.Region) {
		return &pb.BlobPlan{NeedsFormat_1: true}, nil
	}
	if !hasSeveralBlocks(file) {
		return nil, nil
	}
	plan := &pb.BlobPlan{}
	if err := j.planParts(plan, file, region); err != nil {
		return nil, err
	}
	// Content that is saved again reuses no blocks, so that the restore of an earlier backup needs only its own records.
	durableCopy, err := tree.FindCopy(file)
	if err == nil && existing == nil && durableCopy == nil {
		err = j.planPredecessor(plan, tree, file, region)
	}
	if err != nil || plan.Predecessor == nil && plan.Parts == nil {
		return nil, err
	}
	return plan, nil
}

func hasSeveralBlocks(file *pb.FileVersion) bool { return file.Size > content.BlockSize }

func (j *ReuseJudge) planParts(plan *pb.BlobPlan, file *pb.FileVersion, region string) error {
	parts, err := ListParts(j.reader, j.CollectionID, file.Hash)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if canReuse, err := j.CanReuse(part.Extent.StripeId, region, true); err != nil {
			return err
		} else if canReuse {
			plan.Parts = append(plan.Parts, part)
		}
	}
	slices.SortStableFunc(plan.Parts, func(a, b *pb.BlobPart) int {
		return cmp.Compare(a.Extent.FirstBlock, b.Extent.FirstBlock)
	})
	return nil
}

func (j *ReuseJudge) planPredecessor(plan *pb.BlobPlan, tree *TreeReader, file *pb.FileVersion, region string) error {
	copies, err := tree.ListCopies(file.Path, nil)
	copies = slices.DeleteFunc(copies, func(other *pb.DurableCopy) bool {
		return !other.IsBlob || !hasSeveralBlocks(other.File) || bytes.Equal(other.File.Hash, file.Hash)
	})
	if err != nil || len(copies) == 0 {
		return err
	}
	// A copy to which the file has returned keeps its first time, but has a later stage.
	last := slices.MaxFunc(copies, func(a, b *pb.DurableCopy) int {
		if a.StageId != 0 && b.StageId != 0 {
			return cmp.Compare(a.StageId, b.StageId)
		}
		return cmp.Compare(GetProtectTime(a, math.MaxInt64), GetProtectTime(b, math.MaxInt64))
	})
	base, err := GetCopyBlob(j.reader, last)
	if err != nil {
		return err
	}
	if isReadable, err := j.isReadable(base, last.File, region); !isReadable {
		return err
	}
	plan.Predecessor = last.File
	return base.ScanRanges(j.reader, func(ranges []*pb.BlobRange) error {
		for _, stripeID := range ListRangeStripeIDs(ranges) {
			if canReuse, err := j.CanReuse(stripeID, region, true); !canReuse {
				plan.DegradedOriginStripeIds = append(plan.DegradedOriginStripeIds, ranges[0].OriginStripeId)
				return err
			}
		}
		return nil
	})
}
