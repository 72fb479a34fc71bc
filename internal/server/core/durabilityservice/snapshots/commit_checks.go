package snapshots

import (
	"cmp"
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// earlyCommitTimeout bounds the checks of a commit that follows those of its stripes, and so the age of their evidence.
const earlyCommitTimeout = time.Second

// errCommitDeferred is no errcode.Unavailable, which the connection would repeat.
var errCommitDeferred = errcode.New(errcode.Conflict, "the stage can only be committed after its stripes")

// getStage returns nil unless the stage of request is open in the local replica.
func (s *Service) getStage(request *pb.CommitSnapshotRequest) (*pb.SnapshotStage, error) {
	state, err := contentstate.GetSnapshotState(s.replica.GetReader(raftgroup.Durability), request.CollectionId)
	if err != nil || state.GetOpenStage().GetId() != request.StageId {
		return nil, err
	}
	return state.OpenStage, nil
}

func hasEntries(stage *pb.SnapshotStage) bool { return stage.GetSweepDueNs() != 0 }

// prepareCommit waits until the stage's entries, if it has any, would survive the promised failure. Its checks share one
// round trip, unless the local replica proves to have lacked the entries or a disk. It returns the record of the stage's
// retention, if it has written one, also with an error.
func (s *Service) prepareCommit(
	ctx context.Context, check callers.AgentCheck, request *pb.CommitSnapshotRequest, send func(*pb.CommitSnapshotProgress) error,
) (retention *callers.Change, _ error) {
	waitForCatchUp := s.callers.StartCatchUp(ctx, check)
	stage, err := s.getStage(request)
	if err == nil && !hasEntries(stage) {
		if err = waitForCatchUp(); err == nil {
			stage, err = s.getStage(request)
		}
	}
	if err != nil || !hasEntries(stage) && stage.GetRetainUntilNs() == 0 {
		return nil, err
	}
	checkTolerance := func(ctx context.Context) (err error) {
		if err = s.health.WaitForLossToleranceAfter(ctx, waitForCatchUp); err == nil && stage.GetRetainUntilNs() != 0 {
			retention, err = s.callers.BeginChange(check.Collection.Owner, "retain", check.Collection, [][]byte{stage.Path})
		}
		return err
	}
	if hasEntries(stage) {
		checkHolders := func(ctx context.Context) error { return s.waitForClaimHolders(ctx, request, send, waitForCatchUp) }
		err = health.RunChecks(ctx, checkHolders, checkTolerance)
	} else {
		err = checkTolerance(ctx)
	}
	return retention, err
}

// prepareEarlyCommit is prepareCommit and countDegradedClaims for a stage whose last stripes are being committed. Their
// copies do not exist yet, so it requires that every store and disk is healthy. It returns nil once a proposal will follow
// those of the stripes. Apply then publishes the stage only if they have resolved all of its pending entries.
func (s *Service) prepareEarlyCommit(ctx context.Context, check callers.AgentCheck, request *pb.CommitSnapshotRequest) error {
	ctx, cancel := context.WithTimeout(ctx, earlyCommitTimeout)
	defer cancel()
	waitForCatchUp := s.callers.StartCatchUp(ctx, check)
	stage, err := s.getStage(request)
	// Only one call may record the retention.
	if stage == nil || stage.RetainUntilNs != 0 || len(s.health.ListSuspectedSites()) > 0 {
		return cmp.Or(err, errCommitDeferred)
	}
	checked, err := s.replica.GetSharedSiteTable()
	if err != nil {
		return err
	}
	err = health.RunChecks(ctx,
		func(ctx context.Context) error { return s.health.VerifyAllStores(ctx, checked) },
		func(ctx context.Context) error { return s.health.WaitForLossToleranceAfter(ctx, waitForCatchUp) },
		func(ctx context.Context) error {
			return s.replica.WaitForStripeCommits(ctx, request.CommittingStripeIds)
		})
	if err != nil {
		return err
	}
	return s.checkCommittingStripes(request, checked)
}

// checkCommittingStripes fails unless the disks of checked are all that count, and every stripe has full redundancy.
func (s *Service) checkCommittingStripes(request *pb.CommitSnapshotRequest, checked *keyspace.SiteTable) error {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return err
	}
	defer state.Close()
	judge, err := contentstate.NewReuseJudge(state, state.Table, request.CollectionId)
	if err != nil || judge.CanHaveDegradedCopies() || !health.CoversDisks(checked, state.Table) {
		return cmp.Or(err, errCommitDeferred)
	}
	// CanHaveDegradedCopies ignores the stores that have no committed stripe.
	for _, stripeID := range request.CommittingStripeIds {
		stripe, err := stripestate.GetStripeWithoutHashes(state, stripeID)
		if err != nil {
			return err
		}
		if isRedundant, err := judge.CanReuse(stripeID, stripe.GetRegion(), true); !isRedundant {
			return cmp.Or(err, errCommitDeferred)
		}
	}
	return nil
}
