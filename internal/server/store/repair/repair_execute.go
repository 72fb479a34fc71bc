package repair

import (
	"cmp"
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/rebuild"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// ExecuteRepair sets the acknowledgement of each of results that it completes. isRefused is the result of
// PrepareTask.
func (e *Executor) ExecuteRepair(ctx context.Context, owner *pb.Subject, isRefused bool, results []*pb.RepairOutcome) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stripeID, logIndex := results[0].StripeId, results[0].LogIndex
	lock := &disk.StripeLock{LogIndex: logIndex, Cancel: cancel}
	release, err := e.disks.Locks.AcquireLock(ctx, stripeID, lock)
	if err != nil {
		return err
	}
	defer release()
	view, err := e.views.GetLockedView(ctx, lock, stripeID, logIndex)
	if err != nil || view.Pending.GetLogIndex() != logIndex {
		return err // without an error, the repair was aborted while it waited
	}
	if isAdopted, err := e.corrector.AdoptMisplacedGroup(ctx, view); isAdopted {
		e.corrector.AddStripe(stripeID)
		return err // the adoption has aborted the repair
	} else if err != nil {
		e.logger.Warn("adopting misplaced fragments failed", "stripe_id", stripeID, "error", err)
	}
	location, err := view.GetLocation(view.Pending)
	if err != nil {
		return err
	}
	request := rebuild.Request{Stripe: view.Stripe, Pending: view.Pending, Owner: owner, IsRefused: isRefused}
	if view.Pending.GetMethod() == pb.RepairMethod_REPAIR_METHOD_LOCAL {
		movedIndexes := listMovedFragments(view)
		results[0].Acknowledgement, err = e.corrector.RebuildLocally(ctx, view, location, movedIndexes, correction.RemoteCells{})
		return err
	}
	if request.FragmentIndexes = e.selectFetchedFragments(view); request.FragmentIndexes != nil {
		results[0].Acknowledgement, err = e.rebuildPartially(ctx, view, location, request)
		return err
	}

	group, err := fragment.NewLazyGroupWriter(ctx, e.disks, view, location, nil)
	if err != nil {
		return err
	}
	defer group.CloseFiles()
	request.WriteRow = group.WriteRow
	if len(results) > 1 {
		if supplied := placement.GetPendingGroup(view.Stripe, results[1].GroupIndex); supplied.GetLogIndex() == results[1].LogIndex {
			request.Supplied = supplied
		}
	}
	if isRefused && rebuild.HasOtherUnavailableGroup(view.Stripe, view.Pending) {
		go e.cancelIfSuperseded(ctx, cancel, stripeID, logIndex)
	}
	waitForSupplied, err := e.fetcher.FetchGroup(ctx, request)
	if errors.Is(context.Cause(ctx), errRepairSuperseded) {
		return nil
	}
	if errors.Is(err, rebuild.ErrSharedDecode) {
		results[0].RequestsSharedDecode = true
		return nil
	}
	if err == nil {
		results[0].Acknowledgement, err = e.acknowledger.AcknowledgeGroup(ctx, view, group)
	}
	if request.Supplied == nil {
		return err
	}
	var supplyError error
	results[1].Acknowledgement, supplyError = waitForSupplied()
	return cmp.Or(err, supplyError)
}
