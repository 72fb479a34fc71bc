package retention

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/compactiontime"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

// PlanCompaction implements pb.CompactionsServer.
func (s *Service) PlanCompaction(
	ctx context.Context, request *pb.PlanCompactionRequest,
) (*pb.PlanCompactionResponse, error) {
	collection, err := s.callers.RequireOwnCollection(ctx, request.CollectionId, len(request.Narrowing.GetPaths()))
	if err != nil {
		return nil, err
	}
	// An automatic search mostly finds nothing, and so does not wait for the other cores.
	if request.IsRequested || request.Narrowing != nil {
		if err := s.replica.CatchUp(ctx); err != nil {
			return nil, err
		}
	}
	if request.IsRequested {
		if hasDeleted, err := s.expireDueData(ctx, collection.Id); hasDeleted || err != nil {
			return &pb.PlanCompactionResponse{HasMore: true}, err
		}
	}
	response, command, err := s.planCompaction(collection, request)
	if err != nil || command == nil {
		return response, err
	}
	response.HasMore = true
	return response, s.replica.ProposeAndApply(ctx, command)
}

// expireDueData does what the leader would do within seconds, and reports whether it has deleted copies.
func (s *Service) expireDueData(ctx context.Context, collectionID uint64) (bool, error) {
	isDue, err := contentstate.IsSweepDue(s.replica.GetReader(raftgroup.Durability), collectionID, s.replica.GetUnixNanos())
	if err != nil {
		return false, err
	}
	isEarly, err := s.listEarlySweeps()
	if err != nil {
		return false, err
	}
	if isDue && !isEarly[collectionID] {
		if err := s.sweepCollection(ctx, collectionID); err != nil {
			return false, err
		}
	}
	return s.deleteExpiredCopies(ctx)
}

// planCompaction also returns the command to apply before the next plan, or nil.
func (s *Service) planCompaction(
	collection *pb.Collection, request *pb.PlanCompactionRequest,
) (*pb.PlanCompactionResponse, *pb.DurabilityCommand, error) {
	state, rules, err := s.replica.OpenRules(collection.Id)
	if err != nil {
		return nil, nil, err
	}
	defer state.Close()
	if rules == nil {
		return nil, nil, local.ErrMissingSummaries
	}
	planner := &contentstate.CompactionPlanner{
		RegionRules: rules, Request: request,
		DueNanos:  s.replica.GetUnixNanos() - int64(compactiontime.GetGarbageDelay(s.trust.GetRegistry())),
		Placement: placement.Planner{Table: state.Table, Random: local.NewRandom(), OwnerSite: collection.AgentSite},
	}
	if planner.IsUnrepairable, err = repair.NewUnrepairableCheck(state, planner.Placement, s.replica.GetUnixNanos()); err != nil {
		return nil, nil, err
	}
	response, err := planner.Plan()
	command := &pb.DurabilityCommand{}
	switch {
	case len(planner.CleanStripeIDs) > 0:
		command.Command = &pb.DurabilityCommand_ClearGarbageMarks{ClearGarbageMarks: &pb.ClearGarbageMarksCommand{
			CollectionId: collection.Id, StripeIds: planner.CleanStripeIDs, LogIndex: state.AppliedIndex,
		}}
	case planner.PartSweep != nil:
		command.Command = &pb.DurabilityCommand_Snapshot{Snapshot: &pb.SnapshotCommand{
			CollectionId: collection.Id, Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: planner.PartSweep},
		}}
	default:
		command = nil
	}
	return response, command, err
}

// SwitchStripes implements pb.CompactionsServer.
func (s *Service) SwitchStripes(ctx context.Context, request *pb.SwitchStripesRequest) (*pb.Position, error) {
	areCopied, err := s.manifests.CopyTargetManifests(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.Command != nil {
		request.Command.HasManifestCopies = areCopied
	}
	logIndex, err := s.callers.ProposeForSession(ctx, request.SessionId, &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_SwitchStripes{SwitchStripes: request.Command},
	})
	if err != nil {
		return nil, err
	}
	// The agent's next plan must not select the sources again.
	return &pb.Position{Group: raftgroup.Durability, Index: logIndex},
		s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
}
