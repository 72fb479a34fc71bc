package writer

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

// planFunc may change the table of its argument.
type planFunc func(local.Snapshot) (*pb.DurabilityCommand, error)

// isCausedByOutage reports whether planErr is a refusal that plan would not give if every site and store that is down, and
// within its grace period or an announced absence, were up.
func isCausedByOutage(state local.Snapshot, planErr error, plan planFunc) bool {
	if errcode.Get(planErr) != errcode.Placement {
		return false
	}
	table, err := keyspace.LoadSiteTable(state)
	if err != nil {
		return false
	}
	nowNanos := time.Now().UnixNano()
	overdueStores, err := repair.ListOverdueStores(state, table, nowNanos)
	if err != nil || repair.FailOverdueStores(state, table, nowNanos) != nil {
		return false
	}
	hasOutage := false
	for _, site := range table.Sites {
		if site.State == pb.SiteState_SITE_STATE_AWAY || site.State == pb.SiteState_SITE_STATE_UNREACHABLE {
			site.State, hasOutage = pb.SiteState_SITE_STATE_UP, true
		}
		for _, store := range site.Stores {
			if store.Down && site.State == pb.SiteState_SITE_STATE_UP && !slices.Contains(overdueStores, store) {
				store.Down, hasOutage = false, true
			}
		}
	}
	if hasOutage {
		_, err = plan(local.Snapshot{View: state.View, Table: table})
	}
	return hasOutage && err == nil
}

// planReservationOrWait returns errcode.Unavailable for a refusal that an outage causes, unless the writer has another request
// to try: one without excluded sites, or a smaller compaction. A job also waits for the other sessions of its publisher.
func planReservationOrWait(
	ctx context.Context, state local.Snapshot, publisherID uint64, request *pb.ReserveStripesRequest, plan planFunc,
) (*pb.DurabilityCommand, error) {
	command, refusal := plan(state)
	if errcode.Get(refusal) != errcode.Placement || len(request.ExcludeSites) > 0 || request.Purpose == pb.SessionPurpose_SESSION_PURPOSE_COMPACTION {
		return command, refusal
	}
	if isCausedByOutage(state, refusal, plan) {
		return nil, errcode.New(errcode.Unavailable, "%w", refusal)
	}
	if commandorder.GetAuthority(ctx).GetJobId() == 0 {
		return command, refusal
	}
	uploading, err := listOtherReservedStripes(state, &pb.DurabilityCommand{SessionId: request.SessionId, PublisherId: publisherID})
	if err == nil && len(uploading) > 0 && isCausedByStripes(state, uploading, plan) {
		return nil, errcode.New(errcode.Unavailable, "%d stripes of other or interrupted protects have yet to commit or expire: %w", len(uploading), refusal)
	}
	return command, refusal
}

// isCausedByStripes reports whether plan, which has refused, would succeed without stripes, at least after an outage.
func isCausedByStripes(state local.Snapshot, stripes []*pb.Stripe, plan planFunc) bool {
	planWithoutStripes := func(state local.Snapshot) (*pb.DurabilityCommand, error) {
		for _, stripe := range stripes {
			fragmentBytes, err := placement.GetFragmentBytes(stripe)
			if err != nil {
				return nil, err
			}
			for _, group := range stripe.Groups {
				state.Table.AddUsage(group, -int64(fragmentBytes))
			}
			state.Table.Usages = placement.AddLayoutUsage(state.Table.Usages, stripe, fragmentBytes, -1)
		}
		return plan(state)
	}
	table, err := keyspace.LoadSiteTable(state)
	if err != nil {
		return false
	}
	_, err = planWithoutStripes(local.Snapshot{View: state.View, Table: table})
	return err == nil || isCausedByOutage(state, err, planWithoutStripes)
}

// planReassignmentOrWait returns errcode.Unavailable for a refusal that an outage causes. If a new stripe of a narrower layout
// would not have to wait, it returns errcode.Conflict, which ends the writer's session.
func planReassignmentOrWait(state local.Snapshot, publisher *pb.Publisher, request *pb.ReassignGroupsRequest) (*pb.DurabilityCommand, error) {
	plan := func(state local.Snapshot) (*pb.DurabilityCommand, error) {
		return planReassignment(state, publisher, request)
	}
	command, refusal := plan(state)
	if request.Optional || !isCausedByOutage(state, refusal, plan) {
		return command, refusal
	}
	stripe, err := stripestate.GetStripeWithoutHashes(state, request.StripeId)
	if err != nil {
		return nil, err
	}
	table, err := keyspace.LoadSiteTable(state)
	if err != nil {
		return nil, err
	}
	planner := placement.Planner{Table: table, Random: local.NewRandom()}
	if planner.PlanStripe(stripe) == nil {
		return nil, errcode.New(errcode.Conflict, "%w", refusal)
	}
	return nil, errcode.New(errcode.Unavailable, "%w", refusal)
}
