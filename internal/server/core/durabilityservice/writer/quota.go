package writer

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// applyQuota names the owner in reservation, which is planned from state. It returns errcode.Placement if that
// exceeds a quota, unless it may save existing content again. Apply decides about both.
func (s *Service) applyQuota(ctx context.Context, state local.Snapshot, collectionID uint64, reservation *pb.ReserveStripesCommand) error {
	if s.replica.GetVersion(raftgroup.Durability) < version.V4 || len(reservation.Stripes) == 0 {
		return nil
	}
	access := s.replica.OpenView(raftgroup.Access)
	collection, err := sharing.GetCollection(access, collectionID)
	access.Close()
	if err != nil {
		return err
	}
	reservation.Owner = &pb.CollectionOwner{CollectionId: collectionID, Owner: collection.Owner, AccessIndex: access.AppliedIndex}
	if reservation.Purpose == pb.SessionPurpose_SESSION_PURPOSE_COMPACTION {
		return nil
	}
	var charged []*pb.Stripe
	for _, stripe := range reservation.Stripes {
		charged = append(charged, &pb.Stripe{
			Layout: stripe.Layout, PayloadSize: stripe.PayloadSize, FormatVersion: stripe.FormatVersion,
			CountsAllocatedBytes: stripe.CountsAllocatedBytes, CountsTrailers: state.Table.CountsTrailers(stripe),
		})
	}
	excess, err := usagestate.FindExcess(state, state.Table, reservation.Owner, charged)
	if excess == "" {
		return err
	}
	if reservation.MayExceedQuota, err = s.maySaveAgain(ctx, state, collection, reservation.Paths); !reservation.MayExceedQuota && err == nil {
		return errcode.New(errcode.Placement, "%s", excess)
	}
	return err
}

// maySaveAgain reports whether the first or the last file of a reservation has content that is saved already. A
// reservation does not name the others.
func (s *Service) maySaveAgain(ctx context.Context, state local.Snapshot, collection *pb.Collection, paths *pb.PathRange) (bool, error) {
	shard := raftgroup.GetIndexID(collection.Shard)
	if err := s.replica.WaitLinearizable(ctx, shard); err != nil {
		return false, err
	}
	for _, path := range [][]byte{paths.GetFirstPath(), paths.GetLastPath()} {
		file, err := index.GetEntry(s.replica.GetReader(shard), collection.Id, path)
		isKnown := false
		if file != nil {
			isKnown, err = contentstate.IsContentKnown(state, file)
		}
		if isKnown || err != nil {
			return isKnown, err
		}
	}
	return false, nil
}
