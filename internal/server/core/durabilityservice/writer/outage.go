package writer

import (
	"slices"
	"time"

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
// to try: one without excluded sites, or a smaller compaction.
func planReservationOrWait(state local.Snapshot, request *pb.ReserveStripesRequest, plan planFunc) (*pb.DurabilityCommand, error) {
	command, err := plan(state)
	if len(request.ExcludeSites) == 0 && request.Purpose != pb.SessionPurpose_SESSION_PURPOSE_COMPACTION && isCausedByOutage(state, err, plan) {
		return nil, errcode.New(errcode.Unavailable, "%w", err)
	}
	return command, err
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
