package snapshots

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// addUnclaimedUploads adds to degraded, which may be nil, the files that the stage has uploaded, but whose entries are pending:
// their stripes lost a site or a disk before the entries were staged. The next stage saves them, so they are not missing.
func (s *Service) addUnclaimedUploads(
	request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error, degraded *pb.TreeCounts,
) (_ *pb.TreeCounts, err error) {
	view := s.replica.OpenView(raftgroup.Durability)
	defer view.Close()
	tree, err := contentstate.NewTreeReader(view, request.CollectionId)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, tree.Close()) }()
	visitPath := func(path []byte) (isAccepted bool, _ error) {
		entry, err := tree.FindPendingEntry(path, request.StageId)
		if entry == nil {
			return true, err
		}
		file := &pb.FileVersion{CollectionId: request.CollectionId, Path: slices.Clone(path)}
		if _, err := slices.Clone(entry).Decode(file); err != nil {
			return true, err
		}
		durableCopy, err := tree.FindCopy(file)
		if durableCopy == nil {
			return true, err
		}
		isUploaded, err := hasStripeReservedAfter(view, durableCopy, request.StageId)
		if isUploaded {
			degraded = cmp.Or(degraded, &pb.TreeCounts{})
		}
		if isUploaded && !file.Type.IsDirectory() {
			degraded.FileCount++
			degraded.TotalBytes += int64(file.Size)
		}
		return true, err
	}
	stage := tree.State.OpenStage
	for start, isDone := []byte(nil), stage.GetId() != request.StageId || stage.GetPendingCount() == 0; err == nil && !isDone; {
		if start, isDone, err = local.ScanTreePage(tree, start, false, visitPath); err == nil {
			err = send(&pb.CommitSnapshotProgress{})
		}
	}
	return degraded, err
}

// hasStripeReservedAfter reports whether all groups of one stripe of durableCopy were placed after logIndex.
func hasStripeReservedAfter(reader kv.Reader, durableCopy *pb.DurableCopy, logIndex uint64) (bool, error) {
	stripeIDs, err := contentstate.ListCopyStripeIDs(reader, durableCopy)
	if err != nil || len(stripeIDs) == 0 {
		return false, err
	}
	stripe, err := stripestate.GetStripeWithoutHashes(reader, slices.Max(stripeIDs))
	return stripe != nil && !slices.ContainsFunc(stripe.Groups, func(group *pb.Group) bool { return group.Generation <= logIndex }), err
}
