package snapshots

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// OpenStage implements pb.SnapshotsServer.
func (s *Service) OpenStage(ctx context.Context, request *pb.OpenStageRequest) (*pb.OpenStageResponse, error) {
	if _, err := s.callers.RequireAgentCollection(ctx, request.CollectionId); err != nil {
		return nil, err
	}
	result, _, err := s.replica.ProposeSnapshotCommand(ctx, &pb.SnapshotCommand{
		CollectionId: request.CollectionId, Command: &pb.SnapshotCommand_OpenStage{OpenStage: request},
	})
	return result.GetOpened(), err
}

// CommitSnapshot implements pb.SnapshotsServer.
func (s *Service) CommitSnapshot(
	request *pb.CommitSnapshotRequest, stream grpc.ServerStreamingServer[pb.CommitSnapshotProgress],
) error {
	ctx := stream.Context()
	collection, err := s.callers.RequireAgentCollection(ctx, request.CollectionId)
	if err != nil {
		return err
	}
	if err := s.prepareCommit(ctx, collection, request.StageId); err != nil {
		return err
	}
	if err := s.waitForClaimHolders(ctx, request, stream.Send); err != nil {
		return err
	}
	if degraded, err := s.countDegradedClaims(request, stream.Send); err != nil {
		return err
	} else if degraded != nil {
		return stream.Send(&pb.CommitSnapshotProgress{IsAborted: true, Degraded: degraded})
	}
	for range local.MaxPlanAttempts {
		result, logIndex, err := s.replica.ProposeSnapshotCommand(ctx, &pb.SnapshotCommand{
			CollectionId: collection.Id, Command: &pb.SnapshotCommand_CommitStage{CommitStage: request.StageId},
		})
		if err == nil {
			err = s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
		}
		switch {
		case err != nil:
			return err
		case result.IsAborted:
			return stream.Send(&pb.CommitSnapshotProgress{IsAborted: true})
		case len(result.Snapshots) > 0:
			if err := s.confirmSnapshot(ctx, collection, request.StageId, result.Snapshots[0]); err != nil {
				return err
			}
			position := &pb.Position{Group: raftgroup.Durability, Index: logIndex}
			return stream.Send(&pb.CommitSnapshotProgress{Snapshot: result.Snapshots[0], Position: position})
		}
		if err := s.stageMissingEntries(ctx, request, stream.Send); err != nil {
			return err
		}
	}
	return errcode.New(errcode.Unavailable, "stage %d still has entries whose content is not saved", request.StageId)
}

// prepareCommit waits until the stage's entries, if it has any, would survive the promised failure.
func (s *Service) prepareCommit(ctx context.Context, collection *pb.Collection, stageID uint64) error {
	// Another core may have staged the entries.
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
		return err
	}
	state, err := contentstate.GetSnapshotState(s.replica.GetReader(raftgroup.Durability), collection.Id)
	stage := state.GetOpenStage()
	if err != nil || stage.GetId() != stageID {
		return err
	}
	if stage.RetainUntilNs != 0 {
		if err := s.callers.RecordChange(collection.Owner, "retain", collection, [][]byte{stage.Path}); err != nil {
			return err
		}
	} else if stage.SweepDueNs == 0 {
		return nil
	}
	return s.health.WaitForLossTolerance(ctx)
}

// confirmSnapshot returns once a majority of the voters has committed the stage, as confirmCommit does.
func (s *Service) confirmSnapshot(ctx context.Context, collection *pb.Collection, stageID uint64, committed *pb.Snapshot) error {
	view := s.replica.OpenView(raftgroup.Durability)
	state, err := contentstate.GetSnapshotState(view, collection.Id)
	view.Close()
	if err != nil {
		return err
	}
	if state.LastCommittedStageId < stageID {
		return errcode.New(errcode.Unavailable, "the replica of site %s does not have snapshot %d", s.site, committed.Id)
	}
	return s.replica.WaitMajorityAgreement(ctx, raftgroup.Durability, view.AppliedIndex)
}

// stageMissingEntries records as missing the entries of a stage whose content has not been saved.
func (s *Service) stageMissingEntries(
	ctx context.Context, request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
) error {
	for start, isDone := []byte(nil), false; !isDone; {
		var batch contentstate.EntryBatch
		progress := &pb.CommitSnapshotProgress{}
		tree, err := contentstate.NewTreeReader(s.replica.GetReader(raftgroup.Durability), request.CollectionId)
		if err != nil {
			return err
		}
		start, isDone, err = local.ScanTreePage(tree, start, false, func(path []byte) (bool, error) {
			if !batch.CanAdd(path) {
				return false, nil
			}
			entry, err := tree.FindPendingEntry(path, request.StageId)
			if entry != nil {
				batch.AddEntry(path, contentstate.AppendTreeEntry(nil, entry.GetPackedVersion(), true))
				progress.MissingPaths = append(progress.MissingPaths, bytes.Clone(path))
			}
			return true, err
		})
		if err = errors.Join(err, tree.Close()); err == nil && batch.Count > 0 {
			_, _, err = s.proposeEntries(ctx, &pb.Collection{Id: request.CollectionId}, request.StageId, batch.Packed)
		}
		if err != nil {
			return err
		}
		if err := send(progress); err != nil {
			return err
		}
	}
	return nil
}
