package simulation

import (
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// compactor carries out one plan per session. It plans again once its writer has given up.
type compactor struct {
	writer
	plan *pb.CompactionPlan
	// isCommitted is set once the only target, which is the writer's stripe, awaits the switch.
	isCommitted bool
}

func (b *blobWorkload) stepCompactor(c *compactor) {
	switch {
	case b.stepCount < c.waitUntilStep:
	case c.sessionID == 0 || b.hasFaults && b.random.IntN(100) == 0:
		*c = compactor{}
		if b.random.IntN(25) == 0 {
			b.planCompaction(c)
		}
	case c.stripe == nil:
		reservation := durabilitytest.NewTargetReservation(c.plan, c.plan.Targets[0])
		reservation.RequestId = fmt.Append(nil, c.sessionID)
		b.reservePlanned(&c.writer, reservation, func() { b.copySegments(c.plan.Targets[0], c.stripe.Id) })
	case slices.Contains(c.acknowledgements, nil):
		b.uploadGroups(&c.writer)
	case !c.isCommitted:
		b.commitItems(&c.writer, durabilitytest.NewTargetItems(c.plan.Targets[0]), func(*pb.DurabilityResult) {
			c.isCommitted = true
		})
	default:
		b.Counts["compaction: switch proposed"]++
		b.callCore(&c.writer, durabilitytest.NewSwitchCommand(c.plan, []*pb.Stripe{c.stripe}), func(*pb.DurabilityResult) {
			b.Counts[fmt.Sprint("compaction: switched in format ", c.stripe.FormatVersion)]++
			*c = compactor{}
		})
	}
}

// planCompaction plans from any replica. Small stripes merge only while there are faults, and garbage is always due.
func (b *blobWorkload) planCompaction(c *compactor) {
	view := b.log.GetStaleView()
	request := &pb.PlanCompactionRequest{
		CollectionId: []uint64{collectionID, blobCollectionID, blobCollectionID}[b.random.IntN(3)],
		IsRequested:  b.hasFaults && b.random.IntN(3) == 0,
	}
	planner := requireValue((&durabilitytest.Driver{Random: b.random}).NewCompactionPlanner(view, request))
	planner.DueNanos = b.getTimeNanos()
	c.plan = requireValue(planner.Plan()).Plan
	if len(planner.CleanStripeIDs) > 0 {
		b.Counts["compaction: garbage mark cleared"]++
		b.proposeCommand(durabilitytest.NewClearCommand(planner, view.LogIndex), nil)
	}
	if c.plan == nil {
		return
	}
	c.sessionID = b.newID()
	// Safety must not depend on the plan.
	if target := c.plan.Targets[0]; b.hasFaults && len(target.Records) > 1 && b.random.IntN(4) == 0 {
		b.Counts["compaction: record omitted"]++
		omittedIndex := b.random.IntN(len(target.Records))
		target.Records, target.PayloadSize = slices.Delete(target.Records, omittedIndex, omittedIndex+1), 0
		for _, record := range target.Records {
			record.Item.Extent.Offset = target.PayloadSize
			for _, sourceRange := range record.SourceRanges {
				target.PayloadSize += sourceRange.Length
			}
		}
	}
}

// copySegments does to the model of the payloads what an agent does to their bytes.
func (b *blobWorkload) copySegments(target *pb.CompactionTarget, stripeID uint64) {
	for _, record := range target.Records {
		targetOffset := uint32(record.Item.Extent.Offset)
		for _, sourceRange := range record.SourceRanges {
			end := uint32(sourceRange.Offset + sourceRange.Length)
			for offset := uint32(sourceRange.Offset); offset < end && record.Item.Record != nil; {
				copied := b.findSegment(record.SourceStripeId, offset)
				if copied == nil {
					b.reportViolation("no segment starts at offset %d of stripe %d", offset, record.SourceStripeId)
					return
				}
				b.segments[blob.Address{StripeID: stripeID, Offset: targetOffset}] = copied
				offset, targetOffset = offset+copied.location.Size, targetOffset+copied.location.Size
			}
		}
	}
}

// countRepair counts the races of a repair of stripe with the blobs and with a compaction in progress.
func (b *blobWorkload) countRepair(stripe *pb.Stripe) {
	if stripe.CollectionId != blobCollectionID {
		return
	}
	b.Counts["blob: stripe repaired"]++
	isSource := func(record *pb.CompactedRecord) bool { return record.SourceStripeId == stripe.Id }
	for _, c := range b.compactors {
		if c.sessionID != 0 && c.plan != nil && slices.ContainsFunc(c.plan.Targets[0].Records, isSource) {
			b.Counts["compaction: source repaired"]++
		}
	}
}

// deleteReplacedStripes takes three replicas for the sites' backups.
func (b *blobWorkload) deleteReplacedStripes() {
	command := durabilitytest.NewDeleteReplacedCommand(
		b.log.GetStaleView().LogIndex, b.log.GetStaleView().LogIndex, b.log.GetStaleView().LogIndex)
	b.proposeCommand(command, b.countAccepted("compaction: replaced stripe deleted"))
}

// checkNoGarbage returns an error until the blobs use every byte of their stripes.
func (b *blobWorkload) checkNoGarbage(view kv.Reader) error {
	isUsed, usedBytes := map[*segment]bool{}, uint64(0)
	_ = contentstate.ScanBlobs(view, func(header *contentstate.Blob) error {
		for _, used := range b.findRoot(header).listSubtree() {
			if !isUsed[used] {
				isUsed[used], usedBytes = true, usedBytes+uint64(used.location.Size)
			}
		}
		return nil
	})
	storedBytes := uint64(0)
	err := stripestate.ScanStripes(view, 0, func(stripe *pb.Stripe) error {
		if stripe.CollectionId == blobCollectionID {
			storedBytes += stripe.PayloadSize
		}
		return nil
	})
	if err == nil && storedBytes != usedBytes {
		err = fmt.Errorf("unreferenced ranges are left behind: the stripes have %d bytes, and the blobs use %d",
			storedBytes, usedBytes)
	}
	return err
}
