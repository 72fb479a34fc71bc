package snapshots

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// countDegradedClaims counts the files that the commit of a stage would newly report as saved, and whose stripes have
// lost a site or a disk since their upload or link. It returns nil if there is no such copy.
func (s *Service) countDegradedClaims(
	request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
) (degraded *pb.TreeCounts, err error) {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	judge, err := contentstate.NewReuseJudge(state, state.Table, request.CollectionId)
	if err != nil || !judge.CanHaveDegradedCopies() {
		return nil, err
	}
	err = scanClaims(state, request, send, func(snapshots *pb.SnapshotState, durableCopy *pb.DurableCopy) error {
		isRedundant, err := judge.HasRequiredRedundancy(snapshots, durableCopy)
		if !isRedundant {
			degraded = cmp.Or(degraded, &pb.TreeCounts{})
		}
		if !isRedundant && !durableCopy.File.Type.IsDirectory() {
			degraded.FileCount++
			degraded.TotalBytes += int64(durableCopy.File.Size)
		}
		return err
	})
	return degraded, err
}

// waitForClaimHolders is WaitForHolders for the copies that countDegradedClaims checks.
func (s *Service) waitForClaimHolders(
	ctx context.Context, request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
	waitForCatchUp func() error,
) error {
	return s.health.WaitForHoldersAfter(ctx, waitForCatchUp, func(visit func(kv.Reader, *pb.DurableCopy) error) error {
		view := s.replica.OpenView(raftgroup.Durability)
		defer view.Close()
		return scanClaims(view, request, send, func(_ *pb.SnapshotState, durableCopy *pb.DurableCopy) error {
			return visit(view, durableCopy)
		})
	})
}

// scanClaims visits the copies that the commit of a stage would newly report as saved.
func scanClaims(
	view kv.Reader, request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
	visit func(*pb.SnapshotState, *pb.DurableCopy) error,
) (err error) {
	tree, err := contentstate.NewTreeReader(view, request.CollectionId)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tree.Close()) }()
	stage := tree.State.OpenStage
	visitPath := func(path []byte) (isAccepted bool, _ error) {
		if bytes.Compare(path, stage.LastClaimedPath) > 0 {
			return false, nil
		}
		copies, err := tree.ListClaimedCopies(path)
		for _, durableCopy := range copies {
			if err == nil && !contentstate.IsSaved(tree.State, durableCopy) {
				err = visit(tree.State, durableCopy)
			}
		}
		return true, err
	}
	start, isDone := stage.GetFirstClaimedPath(), stage.GetId() != request.StageId
	for err == nil && !isDone && bytes.Compare(start, stage.LastClaimedPath) <= 0 {
		if start, isDone, err = local.ScanTreePage(tree, start, false, visitPath); err == nil {
			err = send(&pb.CommitSnapshotProgress{})
		}
	}
	return err
}
