package regions

import (
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
)

func (p *Policy) getNarrowingsFileName() string {
	return collections.GetNarrowingsFileName(p.collection)
}

// recordNarrowing keeps the confirmed rules of a protect in the agent's state, which outlives every replica.
func (p *Policy) recordNarrowing(ctx context.Context) error {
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
	return p.service.registry.UpdateRecord(p.getNarrowingsFileName(), record, func() {
		record.Narrowings = append(slices.DeleteFunc(record.Narrowings, func(earlier *pb.AgentNarrowings_Narrowing) bool {
			if p.service.registry.IsRegionInside(confirmed.Region, earlier.Region) {
				earlier.Paths = slices.DeleteFunc(earlier.Paths, func(path []byte) bool { return isConfirmed[string(path)] })
			}
			return len(earlier.Paths) == 0
		}), confirmed)
	})
}

// deleteReplacedNarrowing removes the recorded rule of the root if a publish has replaced that with another region.
func (p *Policy) deleteReplacedNarrowing(ctx context.Context) error {
	if isReplaced, err := p.service.registry.ReplacesRootNarrowing(p.collection, p.requestedRegion); err != nil || !isReplaced {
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
	return p.service.registry.DeleteRootNarrowings(p.collection, rootRegion)
}

// repeatNarrowings begins again the narrowings that were confirmed in another history than that of p.rules. Every
// protect does so until the owner confirms them again, because a core of federation version 3 lets a request cancel them.
// The paths of a refused one are added to p.refusals.
func (p *Policy) repeatNarrowings(ctx context.Context) error {
	last := p.service.lockRepetition(p.collection)
	defer last.Mutex.Unlock()
	return p.repeatLockedNarrowings(ctx, last)
}

func (s *Service) lockRepetition(collection *pb.Collection) *collections.Repetition {
	last := &s.registry.GetState(collection.Name).Repetition
	last.Mutex.Lock()
	return last
}

func (p *Policy) repeatLockedNarrowings(ctx context.Context, last *collections.Repetition) error {
	record, hasRepeated := &pb.AgentNarrowings{}, false
	if err := p.service.registry.ReadRecord(p.getNarrowingsFileName(), record); err != nil {
		return err
	}
	for _, narrowing := range record.Narrowings {
		if p.getRules().SupportsRules && raftgroup.IsSameHistory(narrowing.LogIndex, p.getRules().LogIndex) ||
			p.collection.Region == narrowing.Region || p.service.registry.IsRegionNarrower(p.collection.Region, narrowing.Region) {
			continue
		}
		if err := p.repeatNarrowing(ctx, narrowing, nil); err != nil {
			return err
		}
		hasRepeated = true
	}
	if !hasRepeated {
		return nil
	}
	last.LogIndex = p.getRules().LogIndex
	_, err := p.requestRegions(ctx, nil, 0)
	return err
}

// repeatNarrowing adds the refused paths of narrowing to p.refusals. newOwner is nil unless the collection is transferred.
func (p *Policy) repeatNarrowing(ctx context.Context, narrowing *pb.AgentNarrowings_Narrowing, newOwner *pb.Subject) error {
	for paths := range slices.Chunk(narrowing.Paths, region.MaxBatchSize) {
		_, err := protect.CallCore(ctx, p.core.NarrowRegion, &pb.NarrowRegionRequest{
			Step: pb.NarrowingStep_NARROWING_STEP_BEGIN, CollectionId: p.collection.Id, Paths: paths, Region: narrowing.Region,
			CanSaveSharedFiles: true, IsRepeated: true, Subject: newOwner,
		})
		if err == nil {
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
	return nil
}

// ApplyRestoreRecord sends the recorded rules of collection that precede a restore, and repeats them if request says so.
func (s *Service) ApplyRestoreRecord(
	ctx context.Context, collection *pb.Collection, request *pb.RestoreRecordRequest, send func(*pb.RestoreRecord) error,
) (err error) {
	policy := s.NewPolicy(&pb.ProtectRequest{Name: collection.Name}, &Target{Collection: collection})
	policy.refusals = &regionRefusals{}
	if request.AppliesRegions {
		if _, err = policy.requestRegions(ctx, nil, 0); err == nil {
			err = policy.repeatNarrowings(ctx)
		}
	}
	narrowings, readErr := s.listLostNarrowings(collection, request)
	if err := errors.Join(err, readErr); err != nil {
		return err
	}
	return sendNarrowings(narrowings, policy.refusals, send)
}

// RepeatLostNarrowings begins again the recorded narrowings of collection that precede the history of accessIndex. It does
// nothing once a command has done so, since it could replace the pending rule of that command.
func (s *Service) RepeatLostNarrowings(ctx context.Context, collection *pb.Collection, accessIndex uint64) error {
	last := s.lockRepetition(collection)
	defer last.Mutex.Unlock()
	narrowings, err := s.listLostNarrowings(collection, &pb.RestoreRecordRequest{FirstIndex: accessIndex})
	if len(narrowings) == 0 || err != nil || raftgroup.IsSameHistory(last.LogIndex, accessIndex) {
		return err
	}
	policy := s.NewPolicy(&pb.ProtectRequest{Name: collection.Name}, &Target{Collection: collection})
	policy.refusals = &regionRefusals{}
	if _, err := policy.requestRegions(ctx, nil, 0); err != nil {
		return err
	}
	return policy.repeatLockedNarrowings(ctx, last)
}

// ApplyTransferredRecord is ApplyRestoreRecord for newOwner, who has received the collection of request. This agent can
// no longer register its region, so a narrower one becomes a rule of its root.
func (s *Service) ApplyTransferredRecord(
	ctx context.Context, newOwner principal.Principal, request *pb.RestoreRecordRequest, send func(*pb.RestoreRecord) error,
) error {
	if err := s.registry.WaitForHistory(ctx, request.FirstIndex); err != nil {
		return err
	}
	collection, subject := s.registry.FindCollection(request.Collection), transport.ToSubject(newOwner)
	// This request has no paths, so the core only checks its subject.
	_, err := protect.CallCore(ctx, pb.NewRegionsClient(s.runtime.Core).NarrowRegion, &pb.NarrowRegionRequest{
		Step: pb.NarrowingStep_NARROWING_STEP_BEGIN, CollectionId: collection.GetId(), IsRepeated: true, Subject: subject,
	})
	if collection == nil || errcode.IsRefusal(err) {
		return errcode.New(errcode.Denied, "agent %q has no record of collection %.80q for %s; --without-agent confirms "+
			"its restored options", s.runtime.Principal.GetAddress(), request.Collection, newOwner.GetAddress())
	} else if err != nil {
		return errcode.FromRPC(err)
	}
	narrowings, err := s.listLostNarrowings(collection, request)
	if err != nil {
		return err
	}
	if s.registry.IsRegionNarrower(collection.Region, request.TransferredRegion) {
		narrowings = append(narrowings, &pb.AgentNarrowings_Narrowing{Region: collection.Region, Paths: [][]byte{nil}})
	}
	policy := s.NewPolicy(&pb.ProtectRequest{Name: collection.Name}, &Target{Collection: collection})
	policy.refusals = &regionRefusals{}
	for _, narrowing := range narrowings {
		isImplied := narrowing.Region == request.TransferredRegion ||
			s.registry.IsRegionNarrower(request.TransferredRegion, narrowing.Region)
		if request.AppliesRegions && !isImplied {
			if err := policy.repeatNarrowing(ctx, narrowing, subject); err != nil {
				return err
			}
		}
	}
	return sendNarrowings(narrowings, policy.refusals, send)
}

// listLostNarrowings returns the recorded narrowings that were confirmed in another history than that of request.
func (s *Service) listLostNarrowings(
	collection *pb.Collection, request *pb.RestoreRecordRequest,
) ([]*pb.AgentNarrowings_Narrowing, error) {
	record := &pb.AgentNarrowings{}
	err := s.registry.ReadRecord(collections.GetNarrowingsFileName(collection), record)
	return slices.DeleteFunc(record.Narrowings, func(narrowing *pb.AgentNarrowings_Narrowing) bool {
		return raftgroup.IsSameHistory(narrowing.LogIndex, request.FirstIndex)
	}), err
}

func sendNarrowings(narrowings []*pb.AgentNarrowings_Narrowing, refusals *regionRefusals, send func(*pb.RestoreRecord) error) error {
	for _, narrowing := range narrowings {
		for paths := range slices.Chunk(narrowing.Paths, region.MaxBatchSize) {
			page := &pb.RestoreRecord{}
			for _, path := range paths {
				rule := &pb.PathRegion{Path: path, Region: narrowing.Region}
				if refusal := refusals.findRefusal(path); refusal != nil {
					rule.Refusal = errcode.ToFailure(refusal)
				}
				page.Regions = append(page.Regions, rule)
			}
			if err := send(page); err != nil {
				return err
			}
		}
	}
	return nil
}
