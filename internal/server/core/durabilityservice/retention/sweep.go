package retention

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// maxBatchPathBytes bounds the log entry of one batch of a sweep, a release or a deletion.
const maxBatchPathBytes = 1 << 20

// maxSweepWorkBytes bounds what one entry of a sweep reads before its last path, and what it changes. See
// contentstate.GetKeyWork.
const maxSweepWorkBytes = 2 << 20

// maxSweepDeferral bounds the wait for the sweep of the paths that keepPinnedCopies has left out.
const maxSweepDeferral = 24 * time.Hour

func isBatchFull(pathCount, pathBytes int) bool {
	return pathCount == contentstate.MaxCopyBatchSize || pathBytes >= maxBatchPathBytes
}

// runSweeps sweeps the collections that are due while this core leads the durability group.
func (s *Service) runSweeps(ctx context.Context) {
	for range timing.Repeat(ctx, retentionInterval, timing.FixedDelay) {
		s.sweepDueCollections(ctx, s.sweepCollection)
	}
}

// sweepDueCollections calls sweep until no collection is due. One whose sweep fails stays the first that is due, so it
// is skipped until the next call.
func (s *Service) sweepDueCollections(ctx context.Context, sweep func(ctx context.Context, collectionID uint64) error) {
	var failedIDs []uint64
	for ctx.Err() == nil && s.replica.IsLeader(raftgroup.Durability) {
		collectionID, err := s.findDueSweep(failedIDs...)
		if err == nil && collectionID != 0 {
			err = sweep(ctx, collectionID)
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("sweeping the snapshots of a collection failed", "collection", collectionID, "error", err)
			failedIDs = append(failedIDs, collectionID)
		}
		if collectionID == 0 {
			return
		}
	}
}

// findDueSweep returns a collection that may be swept now and is not among skippedIDs, or 0.
func (s *Service) findDueSweep(skippedIDs ...uint64) (uint64, error) {
	nowNanos, isSuspended := s.replica.GetUnixNanos(), s.replica.NewSuspensionCheck()
	isEarly, err := s.listEarlySweeps()
	if err != nil {
		return 0, err
	}
	return contentstate.FindDueSweep(s.replica.GetReader(raftgroup.Durability), nowNanos, func(collectionID uint64) bool {
		return isEarly[collectionID] || slices.Contains(skippedIDs, collectionID) || isSuspended(collectionID)
	})
}

// applySnapshotCommand is ProposeSnapshotCommand for a loop. It returns once the local replica has applied command.
func (s *Service) applySnapshotCommand(ctx context.Context, command *pb.SnapshotCommand) (*pb.SnapshotResult, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, local.PassTimeout)
	defer cancel()
	result, logIndex, err := s.replica.ProposeSnapshotCommand(ctx, command)
	if err == nil {
		err = s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
	}
	return result, logIndex, err
}

func (s *Service) sweepCollection(ctx context.Context, collectionID uint64) error {
	apply := func(command *pb.SnapshotCommand) (*pb.SnapshotResult, uint64, error) {
		command.CollectionId = collectionID
		return s.applySnapshotCommand(ctx, command)
	}
	begun, beginIndex, err := apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}})
	if err != nil {
		return err
	}
	state, err := contentstate.GetSnapshotState(s.replica.GetReader(raftgroup.Durability), collectionID)
	if err != nil {
		return err
	}
	finish := &pb.FinishSweepCommand{BeginIndex: beginIndex, BeginTimeNs: begun.TimeNs, AbortedStageIds: state.AbortedStageIds}
	for start, isDone := []byte(nil), false; !isDone; {
		batch := &pb.SweepPathsCommand{}
		var prunedFiles []*pb.FileVersion
		err = s.runSweeper(collectionID, finish, func(sweeper *contentstate.Sweeper) (err error) {
			start, isDone, err = planSweepPage(sweeper, start, batch)
			prunedFiles = sweeper.PrunedFiles
			return err
		})
		if err == nil {
			err = s.keepPinnedCopies(ctx, prunedFiles, batch, finish)
		}
		if s.replica.GetVersion(raftgroup.Durability) < version.V5 {
			batch.MaxWorkBytes = 0
		}
		for isIncomplete := len(batch.Paths) > 0; isIncomplete && err == nil; {
			var result *pb.SnapshotResult
			result, _, err = apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: batch}})
			isIncomplete = result.GetIsSweepIncomplete()
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	for start, isDone := []byte(nil), false; !isDone; isDone = start == nil {
		var batch *pb.SweepBlobsCommand
		err = s.runSweeper(collectionID, finish, func(sweeper *contentstate.Sweeper) (err error) {
			batch, start, err = sweeper.PlanBlobSweep(start)
			return err
		})
		if err == nil && len(batch.PartHashes)+len(batch.Traces) > 0 {
			_, _, err = apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: batch}})
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	_, _, err = apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_FinishSweep{FinishSweep: finish}})
	return err
}

// keepPinnedCopies keeps batch from releasing those of files that a project pins.
func (s *Service) keepPinnedCopies(
	ctx context.Context, files []*pb.FileVersion, batch *pb.SweepPathsCommand, finish *pb.FinishSweepCommand,
) error {
	pinned, _, err := s.partitionByPin(ctx, files)
	if err != nil || len(pinned) == 0 {
		return err
	}
	if s.replica.GetVersion(raftgroup.Durability) >= version.V4 {
		return s.markProjectItems(ctx, pinned, true)
	}
	// Version 3 has no marks, so a later sweep handles those paths, and the aborted stages that may have entries there.
	isDeferred := map[string]bool{}
	for _, file := range pinned {
		isDeferred[string(file.Path)] = true
	}
	batch.Paths = slices.DeleteFunc(batch.Paths, func(path []byte) bool { return isDeferred[string(path)] })
	dueNanos := finish.BeginTimeNs + min(s.trust.GetRegistry().GetRetentionPeriodNs(), int64(maxSweepDeferral))
	finish.AbortedStageIds, finish.NextDueNs = nil, min(cmp.Or(finish.NextDueNs, dueNanos), dueNanos)
	return nil
}

// runSweeper calls plan with a sweeper of a new view, and lowers finish.NextDueNs.
func (s *Service) runSweeper(collectionID uint64, finish *pb.FinishSweepCommand, plan func(*contentstate.Sweeper) error) error {
	view := s.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	sweeper, err := contentstate.NewSweeper(view, collectionID, finish.BeginTimeNs)
	if err != nil {
		return err
	}
	sweeper.NextDueNanos = finish.NextDueNs
	err = plan(sweeper)
	finish.NextDueNs = sweeper.NextDueNanos
	return errors.Join(err, sweeper.Close())
}

// planSweepPage fills batch with paths from start on.
func planSweepPage(sweeper *contentstate.Sweeper, start []byte, batch *pb.SweepPathsCommand) ([]byte, bool, error) {
	pathBytes, workBytes := 0, 0
	return local.ScanTreePage(sweeper.TreeReader, start, true, func(path []byte) (bool, error) {
		if isBatchFull(len(batch.Paths), pathBytes) || workBytes >= maxSweepWorkBytes {
			return false, nil
		}
		previousWork := sweeper.GetReadWork()
		needsSweep, err := sweeper.NeedsSweep(path)
		if needsSweep {
			batch.Paths, pathBytes = append(batch.Paths, bytes.Clone(path)), pathBytes+len(path)
			if workBytes += sweeper.GetReadWork() - previousWork; workBytes > maxSweepWorkBytes {
				batch.MaxWorkBytes = maxSweepWorkBytes
			}
		}
		return true, err
	})
}
