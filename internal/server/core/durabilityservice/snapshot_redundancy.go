package durabilityservice

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// countDegradedClaims counts the files that the commit of a stage would newly report as saved, and whose stripes have
// lost a site or a disk since their upload or link. It returns nil if there is no such copy.
func (s *service) countDegradedClaims(
	request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
) (degraded *pb.TreeCounts, err error) {
	state, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	judge, err := durability.NewReuseJudge(state, state.table, request.CollectionId)
	if err != nil || !judge.CanHaveDegradedCopies() {
		return nil, err
	}
	tree, err := durability.NewTreeReader(state, request.CollectionId)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, tree.Close()) }()
	stage := tree.State.OpenStage
	countPath := func(path []byte) (isAccepted bool, _ error) {
		if bytes.Compare(path, stage.LastClaimedPath) > 0 {
			return false, nil
		}
		copies, err := tree.ListCopies(path, nil)
		for _, durableCopy := range copies {
			isRedundant := true
			if err == nil && durableCopy.StageId == stage.Id {
				isRedundant, err = judge.HasRequiredRedundancy(tree.State, durableCopy)
			}
			if !isRedundant {
				degraded = cmp.Or(degraded, &pb.TreeCounts{})
			}
			if !isRedundant && !durableCopy.File.Type.IsDirectory() {
				degraded.FileCount++
				degraded.TotalBytes += int64(durableCopy.File.Size)
			}
		}
		return true, err
	}
	start, isDone := stage.GetFirstClaimedPath(), stage.GetId() != request.StageId
	for err == nil && !isDone && bytes.Compare(start, stage.LastClaimedPath) <= 0 {
		if start, isDone, err = scanTreePage(tree, start, false, countPath); err == nil {
			err = send(&pb.CommitSnapshotProgress{})
		}
	}
	return degraded, err
}
