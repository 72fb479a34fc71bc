package writer

import (
	"context"
	"strings"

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

// applyQuota names the owner in the reservation of command, which is planned from state. It returns errcode.Placement if that
// exceeds a quota, unless it may save existing content again. Apply decides about both.
func (s *Service) applyQuota(ctx context.Context, state local.Snapshot, collectionID uint64, command *pb.DurabilityCommand) error {
	reservation := command.GetReserveStripes()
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
	findExcess := func(exempt []*pb.Stripe) (string, error) {
		return usagestate.FindExcess(state, state.Table, reservation.Owner, charged, exempt)
	}
	excess, err := findExcess(nil)
	if excess == "" {
		return err
	}
	exempt, err := s.exemptCompactedStripes(state, reservation)
	if err != nil {
		return err
	}
	if excess, err = findExcess(exempt); excess == "" {
		return err
	}
	uploading, err := listOtherReservedStripes(state, command)
	if err != nil {
		return err
	}
	if finalExcess, err := findExcess(append(exempt, uploading...)); err != nil {
		return err
	} else if finalExcess == "" {
		return errcode.New(errcode.Unavailable, "%d stripes of other or interrupted protects have yet to commit or expire, and with them %s",
			len(uploading), excess)
	}
	if reservation.MayExceedQuota, err = s.maySaveAgain(ctx, state, collection, reservation.Paths); !reservation.MayExceedQuota && err == nil {
		return errcode.New(errcode.Placement, "%s", excess)
	}
	return err
}

// exemptCompactedStripes sets QuotaExemptStripeIds of reservation from the collections of its owner's site, and returns those stripes.
func (s *Service) exemptCompactedStripes(state local.Snapshot, reservation *pb.ReserveStripesCommand) (_ []*pb.Stripe, err error) {
	if s.replica.GetVersion(raftgroup.Durability) < version.V5 {
		return nil, nil
	}
	_, site, _ := strings.Cut(reservation.Owner.Owner, "@")
	reservation.QuotaExemptStripeIds, err = contentstate.ListQuotaExemptStripeIDs(state, func(collectionID uint64) (bool, error) {
		usage, err := usagestate.GetCollectionUsage(state, collectionID)
		return strings.HasSuffix(usage.Owner, "@"+site), err
	})
	if err != nil {
		return nil, err
	}
	return contentstate.LoadQuotaExemptStripes(state, reservation.QuotaExemptStripeIds)
}

// listOtherReservedStripes returns the uncommitted stripes of the other protects of the agent that sends command. Those of a
// killed process stay until their session expires.
func listOtherReservedStripes(state local.Snapshot, command *pb.DurabilityCommand) ([]*pb.Stripe, error) {
	isOtherSession := func(sessionID uint64, session *pb.ProtectSession) bool {
		return sessionID != command.SessionId && session.PublisherId == command.PublisherId && session.ReservedStripeCount > 0
	}
	return contentstate.ListSessionStripes(state, isOtherSession, func(stripe *pb.Stripe) bool {
		return stripe.State == pb.StripeState_STRIPE_STATE_RESERVED && !stripe.IsCompacted
	})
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
