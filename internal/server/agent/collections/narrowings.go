package collections

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// deleteLostNarrowing removes the recorded rule of the root of lost if a publish has replaced that with newRegion.
func (r *Registry) deleteLostNarrowing(lost *pb.Collection, newRegion string) error {
	if isReplaced, err := r.ReplacesRootNarrowing(lost, newRegion); err != nil || !isReplaced {
		return err
	}
	return r.DeleteRootNarrowings(lost, newRegion)
}

// ReplacesRootNarrowing reports whether newRegion is not inside the region of collection, or is unrelated to a recorded
// rule of its root, which a restore may have removed from the core.
func (r *Registry) ReplacesRootNarrowing(collection *pb.Collection, newRegion string) (bool, error) {
	if !r.IsRegionInside(newRegion, collection.Region) {
		return true, nil
	}
	record := &pb.AgentNarrowings{}
	err := r.ReadRecord(GetNarrowingsFileName(collection), record)
	return slices.ContainsFunc(record.Narrowings, func(narrowing *pb.AgentNarrowings_Narrowing) bool {
		return !r.IsRegionInside(newRegion, narrowing.Region) && !r.IsRegionInside(narrowing.Region, newRegion) &&
			slices.ContainsFunc(narrowing.Paths, func(path []byte) bool { return len(path) == 0 })
	}), err
}

// DeleteRootNarrowings removes the recorded rules of the root of collection, except one with rootRegion.
func (r *Registry) DeleteRootNarrowings(collection *pb.Collection, rootRegion string) error {
	record := &pb.AgentNarrowings{}
	return r.UpdateRecord(GetNarrowingsFileName(collection), record, func() {
		record.Narrowings = slices.DeleteFunc(record.Narrowings, func(earlier *pb.AgentNarrowings_Narrowing) bool {
			if earlier.Region != rootRegion {
				earlier.Paths = slices.DeleteFunc(earlier.Paths, func(path []byte) bool { return len(path) == 0 })
			}
			return len(earlier.Paths) == 0
		})
	})
}

// CheckRestoredStripeRegion refuses to regenerate a stripe that a narrowing may have deleted before a restore, which
// the core need not know. Paths are not compared, because an item names only the first path of its content. No group
// is allowed inside the region either, because repair would decode the others from it.
func (r *Registry) CheckRestoredStripeRegion(collection *pb.Collection, stripe *pb.Stripe, repairLogIndex uint64) error {
	if !raftgroup.IsLaterHistory(repairLogIndex, stripe.Id) {
		return nil
	}
	record := &pb.AgentNarrowings{}
	if err := r.ReadRecord(GetNarrowingsFileName(collection), record); err != nil {
		return err
	}
	isNarrower := func(other string) bool { return r.IsRegionNarrower(other, stripe.Region) }
	if isNarrower(collection.Region) || slices.ContainsFunc(record.Narrowings, func(narrowing *pb.AgentNarrowings_Narrowing) bool {
		return !raftgroup.IsSameHistory(narrowing.LogIndex, repairLogIndex) && isNarrower(narrowing.Region)
	}) {
		return errcode.New(errcode.Corrupt, "stripe %d precedes a restore, and may have data that was narrowed from its region %q",
			stripe.Id, stripe.Region)
	}
	return nil
}

// GetNarrowingsFileName names the record with the pb.AgentNarrowings of collection.
func GetNarrowingsFileName(collection *pb.Collection) string { return "narrowings-" + collection.Name }
