package snapshots

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// OpenStage implements pb.SnapshotsServer. A stage without a retention saves and releases nothing, so its proposal need
// not wait for the confirmation of its caller. The reply does, and so does the end of its path's exclusion from jobs.
func (s *Service) OpenStage(ctx context.Context, request *pb.OpenStageRequest) (*pb.OpenStageResponse, error) {
	startTime := time.Now()
	check, err := s.callers.StartAgentCheck(ctx, request.CollectionId)
	if err == nil && request.RetainUntilNs != 0 {
		err = check.Confirm()
	}
	if err != nil {
		return nil, err
	}
	s.health.OpenConnections()
	result, _, err := s.replica.ProposeSnapshotCommand(ctx, &pb.SnapshotCommand{
		CollectionId: request.CollectionId, Command: &pb.SnapshotCommand_OpenStage{OpenStage: request},
	})
	if err := cmp.Or(check.Confirm(), err); err != nil {
		return nil, err
	}
	if result.Opened.HasJobExclusions && request.FirstStageId == 0 {
		if err := s.replica.EndJobExclusions(ctx, request.CollectionId, [][]byte{request.Path}, result.Opened.StageId); err != nil {
			return nil, err
		}
	}
	s.callers.RecordJobStart(check.Publisher, startTime)
	result.Opened.ConfirmedAccessIndex = s.replica.GetAppliedIndex(raftgroup.Access)
	return result.Opened, nil
}

// CommitSnapshot implements pb.SnapshotsServer.
func (s *Service) CommitSnapshot(
	request *pb.CommitSnapshotRequest, stream grpc.ServerStreamingServer[pb.CommitSnapshotProgress],
) error {
	ctx := stream.Context()
	check, err := s.callers.StartAgentCheck(ctx, request.CollectionId)
	if err != nil {
		return err
	}
	if len(request.CommittingStripeIds) > 0 {
		if s.prepareEarlyCommit(ctx, check, request) != nil {
			return errCommitDeferred
		}
		if isFinished, err := s.proposeCommit(ctx, check, request, stream.Send); err != nil || isFinished {
			return err
		}
		return errCommitDeferred
	}
	retention, err := s.prepareCommit(ctx, check, request, stream.Send)
	if err == nil {
		err = s.commitPreparedStage(ctx, check, request, func(progress *pb.CommitSnapshotProgress) error {
			if progress.IsAborted {
				retention.MarkUnconfirmed()
			}
			return stream.Send(progress)
		})
	}
	return retention.MarkIfFailed(err)
}

// commitPreparedStage follows prepareCommit.
func (s *Service) commitPreparedStage(
	ctx context.Context, check callers.AgentCheck, request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
) error {
	degraded, err := s.countDegradedClaims(request, send)
	if err == nil {
		degraded, err = s.addUnclaimedUploads(request, send, degraded)
	}
	if err != nil {
		return err
	} else if degraded != nil {
		return send(&pb.CommitSnapshotProgress{IsAborted: true, Degraded: degraded})
	}
	for range local.MaxPlanAttempts {
		if isFinished, err := s.proposeCommit(ctx, check, request, send); err != nil || isFinished {
			return err
		}
		if err := s.stageMissingEntries(ctx, request, send); err != nil {
			return err
		}
	}
	return errcode.New(errcode.Unavailable, "stage %d still has entries whose content is not saved", request.StageId)
}

// proposeCommit sends the result unless the stage still has pending entries.
func (s *Service) proposeCommit(
	ctx context.Context, check callers.AgentCheck, request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
) (isFinished bool, _ error) {
	// The checks have confirmed both groups. The log orders a cancellation, but not the fences in access.
	if _, err := s.callers.RequireCollection(ctx, check.Publisher, request.CollectionId); err != nil {
		return false, err
	}
	result, logIndex, err := s.replica.ProposeSnapshotCommand(ctx, &pb.SnapshotCommand{
		CollectionId: request.CollectionId, Command: &pb.SnapshotCommand_CommitStage{CommitStage: request.StageId},
	})
	if err == nil {
		err = s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
	}
	switch {
	case err != nil:
		return false, err
	case result.IsAborted:
		return true, send(&pb.CommitSnapshotProgress{IsAborted: true})
	case len(result.Snapshots) == 0:
		return false, nil
	}
	if err := s.confirmSnapshot(ctx, request, result.Snapshots[0]); err != nil {
		return false, err
	}
	position := &pb.Position{Group: raftgroup.Durability, Index: logIndex}
	return true, send(&pb.CommitSnapshotProgress{Snapshot: result.Snapshots[0], Position: position})
}

// confirmSnapshot returns once a majority of the voters has committed the stage, as confirmCommit does.
func (s *Service) confirmSnapshot(ctx context.Context, request *pb.CommitSnapshotRequest, committed *pb.Snapshot) error {
	view := s.replica.OpenView(raftgroup.Durability)
	state, err := contentstate.GetSnapshotState(view, request.CollectionId)
	view.Close()
	if err != nil {
		return err
	}
	if state.LastCommittedStageId < request.StageId {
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
