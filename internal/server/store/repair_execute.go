package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/rebuild"
	"github.com/fedstore/fedstore/internal/state/placement"
)

var errDamageReported = errors.New("the group was reported as damaged")

// executeRepair sets the acknowledgement of each of results that it completes. isRefused is the result of
// PrepareTask.
func (s *server) executeRepair(ctx context.Context, owner *pb.Subject, isRefused bool, results []*pb.RepairOutcome) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stripeID, logIndex := results[0].StripeId, results[0].LogIndex
	lock := &stripeLock{logIndex: logIndex, cancel: cancel}
	release, err := s.locks.acquireLock(ctx, stripeID, lock)
	if err != nil {
		return err
	}
	defer release()
	view, err := s.getLockedView(ctx, lock, stripeID, logIndex)
	if err != nil || view.pending.GetLogIndex() != logIndex {
		return err // without an error, the repair was aborted while it waited
	}
	if isAdopted, err := s.adoptMisplacedGroup(ctx, view); isAdopted {
		s.corrections.addStripe(stripeID)
		return err // the adoption has aborted the repair
	} else if err != nil {
		s.logger.Warn("adopting misplaced fragments failed", "stripe_id", stripeID, "error", err)
	}
	location, err := view.getLocation(view.pending)
	if err != nil {
		return err
	}
	if view.pending.GetMethod() == pb.RepairMethod_REPAIR_METHOD_LOCAL {
		var movedIndexes []int
		for fragmentIndex, fragment := range location.group.GetFragments() {
			if !hasDisk(view.current.GetGroup(), fragment.GetDiskId()) {
				movedIndexes = append(movedIndexes, fragmentIndex)
			}
		}
		results[0].Acknowledgement, err = s.rebuildLocally(ctx, view, location, movedIndexes)
		return err
	}

	group, err := newLazyGroupWriter(ctx, s.disks, view, location, nil)
	if err != nil {
		return err
	}
	defer group.closeFiles()
	request := rebuild.Request{Stripe: view.stripe, Pending: view.pending, Owner: owner, IsRefused: isRefused, WriteRow: group.writeRow}
	if len(results) > 1 {
		if supplied := placement.GetPendingGroup(view.stripe, results[1].GroupIndex); supplied.GetLogIndex() == results[1].LogIndex {
			request.Supplied = supplied
		}
	}
	if isRefused && rebuild.HasOtherUnavailableGroup(view.stripe, view.pending) {
		go s.cancelIfSuperseded(ctx, cancel, stripeID, logIndex)
	}
	waitForSupplied, err := s.fetcher.FetchGroup(ctx, request)
	if errors.Is(context.Cause(ctx), errRepairSuperseded) {
		return nil
	}
	if errors.Is(err, rebuild.ErrSharedDecode) {
		results[0].RequestsSharedDecode = true
		return nil
	}
	if err == nil {
		results[0].Acknowledgement, err = s.acknowledgeGroup(ctx, view, group)
	}
	if request.Supplied == nil {
		return err
	}
	var supplyError error
	results[1].Acknowledgement, supplyError = waitForSupplied()
	return cmp.Or(err, supplyError)
}

// rebuildLocally writes some fragments of target from the store's committed group. If that has lost
// too much, it reports the damage, so that the group is rebuilt from other sites.
func (s *server) rebuildLocally(ctx context.Context, view *stripeView, target groupLocation, fragmentIndexes []int) (*pb.GroupAcknowledgement, error) {
	if view.getCommitted() == nil {
		return nil, errcode.New(errcode.Conflict, "stripe %d has no committed group at store %s", view.stripeID, s.principal.GetAddress())
	}
	source, err := view.getLocation(view.current)
	if err != nil {
		return nil, err
	}
	group, err := newGroupWriter(ctx, s.disks, view, target, fragmentIndexes)
	if err != nil {
		return nil, err
	}
	defer group.closeFiles()
	reader := newGroupReader(s.disks, source)
	defer reader.closeFiles()
	geometry := source.geometry
	for rowIndex := 0; rowIndex < geometry.GetRowCount() && err == nil; rowIndex++ {
		var cells []byte
		if cells, err = reader.readRange(geometry.GetRow(rowIndex).GroupOffset, geometry.GetGroupSize()); err == nil {
			err = cmp.Or(context.Cause(ctx), group.writeRow(rowIndex, cells))
		}
	}
	var acknowledgement *pb.GroupAcknowledgement
	if err == nil {
		acknowledgement, err = s.acknowledgeGroup(ctx, view, group)
	}
	if reader.isBeyondParity || errcode.Get(err) == errcode.Corrupt {
		return nil, errors.Join(err, cmp.Or(s.reportDamage(ctx, view), errDamageReported))
	}
	for fragmentIndex, damage := range reader.damage {
		if err == nil && isDamage(damage) && !slices.Contains(fragmentIndexes, fragmentIndex) {
			s.corrections.addRetry(view.stripeID, nil) // The caller still holds the stripe's lock.
		}
	}
	return acknowledgement, err
}

// reportDamage tells the core that the store cannot read its committed group.
func (s *server) reportDamage(ctx context.Context, view *stripeView) error {
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	_, err := s.repair.ReportDamage(ctx, &pb.ReportDamageRequest{Groups: []*pb.DamagedGroup{{
		StripeId: view.stripeID, GroupIndex: view.current.GetGroupIndex(), Generation: view.current.GetGroup().GetGeneration(),
	}}})
	return err
}
