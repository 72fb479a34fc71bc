package agent

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

func (p *regionPolicy) getNarrowingsFileName() string { return getNarrowingsFileName(p.collection) }

func getNarrowingsFileName(collection *pb.Collection) string { return "narrowings-" + collection.Name }

// recordNarrowing keeps the confirmed rules of a protect in the agent's state, which outlives every replica.
func (p *regionPolicy) recordNarrowing(ctx context.Context) error {
	confirmed := &pb.AgentNarrowings_Narrowing{Region: p.requestedRegion, LogIndex: p.getRules().LogIndex}
	isConfirmed := map[string]bool{}
	for paths, err := range p.listRulePaths(ctx) {
		if err != nil {
			return err
		}
		for _, path := range paths {
			confirmed.Paths, isConfirmed[string(path)] = append(confirmed.Paths, path), true
		}
	}
	record := &pb.AgentNarrowings{}
	return p.agent.updateRecord(p.getNarrowingsFileName(), record, func() {
		record.Narrowings = append(slices.DeleteFunc(record.Narrowings, func(earlier *pb.AgentNarrowings_Narrowing) bool {
			if p.agent.isRegionInside(confirmed.Region, earlier.Region) {
				earlier.Paths = slices.DeleteFunc(earlier.Paths, func(path []byte) bool { return isConfirmed[string(path)] })
			}
			return len(earlier.Paths) == 0
		}), confirmed)
	})
}

// deleteReplacedNarrowing removes the recorded rule of the root if a publish has replaced that with another region.
func (p *regionPolicy) deleteReplacedNarrowing(ctx context.Context) error {
	if isReplaced, err := p.agent.replacesRootNarrowing(p.collection, p.requestedRegion); err != nil || !isReplaced {
		return err
	}
	// The core keeps a narrower rule if the sites that make the difference are excluded for this collection.
	request := &pb.ListRegionRulesRequest{CollectionId: p.collection.Id, MinLogIndex: p.getRules().LogIndex}
	page, err := protect.CallCore(ctx, p.core.ListRegionRules, request)
	if err != nil && !errcode.IsUnimplemented(err) {
		return errcode.FromRPC(err)
	}
	rootRegion := p.requestedRegion
	if rules := page.GetRules(); len(rules) > 0 && len(rules[0].Path) == 0 {
		rootRegion = rules[0].Rule.GetRegion()
	}
	return p.agent.deleteRootNarrowings(p.collection, rootRegion)
}

// deleteLostNarrowing is deleteReplacedNarrowing for a lost collection that a publish has registered in newRegion.
func (a *agent) deleteLostNarrowing(lost *pb.Collection, newRegion string) error {
	if isReplaced, err := a.replacesRootNarrowing(lost, newRegion); err != nil || !isReplaced {
		return err
	}
	return a.deleteRootNarrowings(lost, newRegion)
}

// replacesRootNarrowing reports whether newRegion is not inside the region of collection, or is unrelated to a recorded
// rule of its root, which a restore may have removed from the core.
func (a *agent) replacesRootNarrowing(collection *pb.Collection, newRegion string) (bool, error) {
	if !a.isRegionInside(newRegion, collection.Region) {
		return true, nil
	}
	record := &pb.AgentNarrowings{}
	err := a.readRecord(getNarrowingsFileName(collection), record)
	return slices.ContainsFunc(record.Narrowings, func(narrowing *pb.AgentNarrowings_Narrowing) bool {
		return !a.isRegionInside(newRegion, narrowing.Region) && !a.isRegionInside(narrowing.Region, newRegion) &&
			slices.ContainsFunc(narrowing.Paths, func(path []byte) bool { return len(path) == 0 })
	}), err
}

// deleteRootNarrowings removes the recorded rules of the root of collection, except one with rootRegion.
func (a *agent) deleteRootNarrowings(collection *pb.Collection, rootRegion string) error {
	record := &pb.AgentNarrowings{}
	return a.updateRecord(getNarrowingsFileName(collection), record, func() {
		record.Narrowings = slices.DeleteFunc(record.Narrowings, func(earlier *pb.AgentNarrowings_Narrowing) bool {
			if earlier.Region != rootRegion {
				earlier.Paths = slices.DeleteFunc(earlier.Paths, func(path []byte) bool { return len(path) == 0 })
			}
			return len(earlier.Paths) == 0
		})
	})
}

// repeatNarrowings begins again the narrowings that were confirmed in another history than that of p.rules. Every
// protect does so until the owner confirms them again, because a rule that has only begun can be cancelled.
// The paths of a refused one are added to p.refusals.
func (p *regionPolicy) repeatNarrowings(ctx context.Context) error {
	record, hasRepeated := &pb.AgentNarrowings{}, false
	if err := p.agent.readRecord(p.getNarrowingsFileName(), record); err != nil {
		return err
	}
	for _, narrowing := range record.Narrowings {
		if p.getRules().SupportsRules && raftgroup.IsSameHistory(narrowing.LogIndex, p.getRules().LogIndex) ||
			p.collection.Region == narrowing.Region || p.agent.isRegionNarrower(p.collection.Region, narrowing.Region) {
			continue
		}
		for paths := range slices.Chunk(narrowing.Paths, region.MaxBatchSize) {
			_, err := protect.CallCore(ctx, p.core.NarrowRegion, &pb.NarrowRegionRequest{
				Step: pb.NarrowingStep_NARROWING_STEP_BEGIN, CollectionId: p.collection.Id, Paths: paths, Region: narrowing.Region,
				CanSaveSharedFiles: true,
			})
			if err == nil {
				hasRepeated = true
				continue
			}
			err = errcode.New(errcode.Get(err), "repeat the narrowing to region %q after a restore: %w",
				narrowing.Region, errcode.FromRPC(err))
			if errcode.Get(err) != errcode.Placement {
				return err
			}
			for _, path := range paths {
				p.refusals.addRefusal(string(path), err)
			}
		}
	}
	if !hasRepeated {
		return nil
	}
	_, err := p.requestRegions(ctx, nil, 0)
	return err
}

// checkRestoredStripeRegion refuses to regenerate a stripe that a narrowing may have deleted before a restore, which
// the core need not know. Paths are not compared, because an item names only the first path of its content. No group
// is allowed inside the region either, because repair would decode the others from it.
func (a *agent) checkRestoredStripeRegion(collection *pb.Collection, stripe *pb.Stripe, repairLogIndex uint64) error {
	if !raftgroup.IsLaterHistory(repairLogIndex, stripe.Id) {
		return nil
	}
	record := &pb.AgentNarrowings{}
	if err := a.readRecord(getNarrowingsFileName(collection), record); err != nil {
		return err
	}
	isNarrower := func(other string) bool { return a.isRegionNarrower(other, stripe.Region) }
	if isNarrower(collection.Region) || slices.ContainsFunc(record.Narrowings, func(narrowing *pb.AgentNarrowings_Narrowing) bool {
		return !raftgroup.IsSameHistory(narrowing.LogIndex, repairLogIndex) && isNarrower(narrowing.Region)
	}) {
		return errcode.New(errcode.Corrupt, "stripe %d precedes a restore, and may have data that was narrowed from its region %q",
			stripe.Id, stripe.Region)
	}
	return nil
}
