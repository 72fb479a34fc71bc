package durabilityservice

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/compactiontime"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// PlanCompaction implements pb.CompactionsServer.
func (s *service) PlanCompaction(
	ctx context.Context, request *pb.PlanCompactionRequest,
) (*pb.PlanCompactionResponse, error) {
	collection, err := s.requireOwnCollection(ctx, request.CollectionId, len(request.Narrowing.GetPaths()))
	if err != nil {
		return nil, err
	}
	// An automatic search mostly finds nothing, and so does not wait for the other cores.
	if request.IsRequested || request.Narrowing != nil {
		if err := s.catchUp(ctx); err != nil {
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
	return response, s.proposeAndApply(ctx, command)
}

// expireDueData does what the leader would do within seconds, and reports whether it has deleted copies.
func (s *service) expireDueData(ctx context.Context, collectionID uint64) (bool, error) {
	isDue, err := durability.IsSweepDue(s.replica.GetReader(raftgroup.Durability), collectionID, s.replica.GetUnixNanos())
	if err != nil {
		return false, err
	}
	if isDue {
		if err := s.sweepCollection(ctx, collectionID); err != nil {
			return false, err
		}
	}
	return s.deleteExpiredCopies(ctx)
}

// planCompaction also returns the command to apply before the next plan, or nil.
func (s *service) planCompaction(
	collection *pb.Collection, request *pb.PlanCompactionRequest,
) (*pb.PlanCompactionResponse, *pb.DurabilityCommand, error) {
	state, rules, err := s.openRules(collection.Id)
	if err != nil {
		return nil, nil, err
	}
	defer state.Close()
	if rules == nil {
		return nil, nil, errMissingSummaries
	}
	planner := &durability.CompactionPlanner{
		RegionRules: rules, Request: request,
		DueNanos:  s.replica.GetUnixNanos() - int64(compactiontime.GetGarbageDelay(s.trust.GetDirectory())),
		Placement: placement.Planner{Table: state.table, Random: newRandom(), OwnerSite: collection.AgentSite},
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

// addCompactionSources gives the stripes of reservation the key of their sources, under which their capsules are.
func addCompactionSources(state snapshot, reservation *pb.ReserveStripesCommand, sourceIDs []uint64) error {
	if len(sourceIDs) == 0 {
		return errcode.New(errcode.Invalid, "the reservation of a compaction has no source_stripe_ids")
	}
	source, err := durability.GetStripeWithoutHashes(state, sourceIDs[0])
	if source == nil && err == nil {
		return errcode.New(errcode.Conflict, "stripe %d has been deleted", sourceIDs[0])
	}
	reservation.SourceStripeIds = sourceIDs
	for _, stripe := range reservation.Stripes {
		stripe.KeyId = source.GetKeyId()
	}
	return err
}

// SwitchStripes implements pb.CompactionsServer.
func (s *service) SwitchStripes(ctx context.Context, request *pb.SwitchStripesRequest) (*pb.Position, error) {
	areCopied, err := s.copyTargetManifests(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.Command != nil {
		request.Command.HasManifestCopies = areCopied
	}
	logIndex, err := s.proposeForSession(ctx, request.SessionId, &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_SwitchStripes{SwitchStripes: request.Command},
	})
	if err != nil {
		return nil, err
	}
	// The agent's next plan must not select the sources again.
	return &pb.Position{Group: raftgroup.Durability, Index: logIndex},
		s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
}
