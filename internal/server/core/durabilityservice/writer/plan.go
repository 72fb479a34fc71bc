package writer

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/repair"
)

// addCompactionSources gives the stripes of reservation the key of their sources, under which their capsules are.
func addCompactionSources(state local.Snapshot, reservation *pb.ReserveStripesCommand, sourceIDs []uint64) error {
	if len(sourceIDs) == 0 {
		return errcode.New(errcode.Invalid, "the reservation of a compaction has no source_stripe_ids")
	}
	source, err := stripestate.GetStripeWithoutHashes(state, sourceIDs[0])
	if source == nil && err == nil {
		return errcode.New(errcode.Conflict, "stripe %d has been deleted", sourceIDs[0])
	}
	reservation.SourceStripeIds = sourceIDs
	for _, stripe := range reservation.Stripes {
		stripe.KeyId = source.GetKeyId()
	}
	return err
}

// proposePlan proposes the command that plan derives from a snapshot, and plans again while the
// state machine finds the plan outdated. It returns the result's stripes, annotated.
func (s *Service) proposePlan(ctx context.Context, plan func(local.Snapshot) (*pb.DurabilityCommand, error)) ([]*pb.Stripe, uint64, error) {
	var table *keyspace.SiteTable
	planLocally := func() (*pb.DurabilityCommand, error) {
		state, err := s.replica.OpenSnapshot()
		if err != nil {
			return nil, err
		}
		defer state.Close()
		table = state.Table
		if err := repair.FailOverdueStores(state, table, s.replica.GetUnixNanos()); err != nil {
			return nil, err
		}
		return plan(state)
	}
	for attemptCount := 1; ; attemptCount++ {
		command, err := planLocally()
		if code := errcode.Get(err); code == errcode.Placement || code == errcode.Conflict {
			if err := s.replica.CatchUp(ctx); err != nil {
				return nil, 0, err
			}
			command, err = planLocally()
		}
		if err != nil {
			return nil, 0, err
		}
		result, logIndex, err := s.replica.ProposeCommand(ctx, command)
		if code := errcode.Get(err); code != errcode.Placement && code != errcode.Conflict || attemptCount == local.MaxPlanAttempts {
			if err != nil {
				return nil, 0, err
			}
			return result.Stripes, logIndex, s.annotateStripes(ctx, table, result.Stripes, logIndex)
		}
		if err := s.replica.WaitLinearizable(ctx, raftgroup.Durability); err != nil {
			return nil, 0, err
		}
	}
}

// annotateStripes annotates stripes, which exist at logIndex. The result of a retried request may
// name stores that table does not have yet.
func (s *Service) annotateStripes(ctx context.Context, table *keyspace.SiteTable, stripes []*pb.Stripe, logIndex uint64) (err error) {
	for _, stripe := range stripes {
		for _, group := range stripe.Groups {
			if table.GetStore(group.Site, group.Store) != nil {
				continue
			}
			if err := s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex); err != nil {
				return err
			}
			if table, err = s.replica.LoadSiteTable(); err != nil {
				return err
			}
		}
		table.Annotate(stripe)
	}
	return nil
}
