package store

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/coreclient"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/placement"
	"github.com/fedstore/fedstore/internal/store/rebuild"
	"github.com/fedstore/fedstore/internal/watchdog"
)

const (
	// Repairs of small groups are bound by round trips or syncs, so several run at a time. Those
	// inside the store never wait for those that need the link.
	maxRemoteRepairCount = 32
	maxLocalRepairCount  = 8
	// maxOutcomeCount is one below the core's limit, since the last task may add two.
	maxOutcomeCount = 1023
	// Each batch of outcomes is a log entry that every site receives and syncs. Batches are
	// maxOutcomeInterval apart, or as little as minOutcomeInterval if the store is running out of tasks.
	minOutcomeInterval = 200 * time.Millisecond
	maxOutcomeInterval = time.Second
	// repairPollTimeout is longer than the core holds a poll.
	repairPollTimeout = 45 * time.Second
	// failureReportDelay keeps a repair that fails at once from being scheduled in a tight loop.
	failureReportDelay = 2 * time.Second
)

// runRepairs executes the repairs that the scheduler assigns to the store, which are at most a few
// seconds of work at a time.
func (s *server) runRepairs(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	outcomes := make(chan []*pb.RepairOutcome, maxOutcomeCount)
	var taskCount atomic.Int64
	running.Go(func() { s.sendOutcomes(ctx, outcomes, &taskCount) })
	remoteSlots, localSlots := semaphore.NewWeighted(maxRemoteRepairCount), semaphore.NewWeighted(maxLocalRepairCount)
	var cursor []byte
	for failureCount := 0; s.waitUntilReady(ctx) == nil && ctx.Err() == nil; {
		pollContext, cancel := context.WithTimeout(ctx, repairPollTimeout)
		response, err := s.repair.ListRepairs(pollContext, &pb.ListRepairsRequest{Cursor: cursor}, coreclient.LongPoll)
		cancel()
		if err != nil {
			failureCount++
			_ = watchdog.WaitBeforeRetry(ctx, failureCount)
			continue
		}
		cursor, failureCount = response.GetCursor(), 0
		for _, task := range response.GetTasks() {
			if len(task.GetPlacements()) == 0 {
				continue
			}
			slots := remoteSlots
			if task.GetPlacements()[0].GetMethod() == pb.RepairMethod_REPAIR_METHOD_LOCAL {
				slots = localSlots
			}
			taskCount.Add(1)
			running.Go(func() {
				defer taskCount.Add(-1)
				s.runRepair(ctx, task, slots, outcomes)
			})
		}
	}
}

func (s *server) runRepair(ctx context.Context, task *pb.RepairTask, slots *semaphore.Weighted, outcomes chan<- []*pb.RepairOutcome) {
	if slots.Acquire(ctx, 1) != nil {
		return
	}
	var results []*pb.RepairOutcome
	for _, pending := range task.GetPlacements() {
		results = append(results, &pb.RepairOutcome{StripeId: task.GetStripe().GetId(), GroupIndex: pending.GetGroupIndex(), LogIndex: pending.GetLogIndex()})
	}
	err := s.executeRepair(ctx, task, results)
	slots.Release(1)
	if ctx.Err() != nil {
		return // the task is listed again after a restart
	}
	method, result := strings.TrimPrefix(task.GetPlacements()[0].GetMethod().String(), "REPAIR_METHOD_"), "failed"
	if results[0].Acknowledgement != nil {
		result = "repaired"
	} else if results[0].RequestsSharedDecode {
		result = "requeued"
	}
	s.metrics.repairs.WithLabelValues(strings.ToLower(method), result).Inc()
	if err != nil {
		s.logger.Warn("repair failed", "stripe_id", task.GetStripe().GetId(), "group_index", results[0].GroupIndex, "error", err)
		if watchdog.Sleep(ctx, failureReportDelay) != nil {
			return
		}
	}
	select {
	case outcomes <- results:
	case <-ctx.Done():
	}
}

// sendOutcomes commits, in one batch, whatever has finished since the previous commit. taskCount is
// the number of unfinished tasks.
func (s *server) sendOutcomes(ctx context.Context, outcomes <-chan []*pb.RepairOutcome, taskCount *atomic.Int64) {
	for {
		request := &pb.FinishRepairsRequest{}
		select {
		case request.Outcomes = <-outcomes:
		case <-ctx.Done():
			return
		}
		for len(outcomes) > 0 && len(request.Outcomes) < maxOutcomeCount {
			request.Outcomes = append(request.Outcomes, <-outcomes...)
		}
		for failureCount := 1; ; failureCount++ {
			callContext, cancel := context.WithTimeout(ctx, coreTimeout)
			_, err := s.repair.FinishRepairs(callContext, request)
			cancel()
			if err == nil || ctx.Err() != nil {
				break
			}
			if failureCount == 1 {
				s.logger.Warn("committing repairs failed; retrying", "outcome_count", len(request.Outcomes), "error", err)
			}
			_ = watchdog.WaitBeforeRetry(ctx, failureCount)
		}
		for start := time.Now(); len(outcomes) < maxOutcomeCount/2 && time.Since(start) < maxOutcomeInterval; {
			if watchdog.Sleep(ctx, minOutcomeInterval) != nil || int64(len(outcomes)) >= taskCount.Load() {
				break
			}
		}
	}
}

// executeRepair sets the acknowledgement of each of results that it completes.
func (s *server) executeRepair(ctx context.Context, task *pb.RepairTask, results []*pb.RepairOutcome) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stripeID, logIndex := results[0].StripeId, results[0].LogIndex
	release, err := s.locks.acquireLock(ctx, stripeID, &stripeLock{logIndex: logIndex, cancel: cancel})
	if err != nil {
		return err
	}
	defer release()
	view, err := s.getView(ctx, stripeID, logIndex)
	if err != nil || view.pending.GetLogIndex() != logIndex {
		return err // without an error, the repair was aborted while it waited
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

	group, err := newGroupWriter(ctx, s.disks, view, location, nil)
	if err != nil {
		return err
	}
	defer group.closeFiles()
	request := rebuild.Request{Stripe: view.stripe, Pending: view.pending, Owner: task.GetOwner(), WriteRow: group.writeRow}
	if len(results) > 1 {
		if supplied := placement.GetPendingGroup(view.stripe, results[1].GroupIndex); supplied.GetLogIndex() == results[1].LogIndex {
			request.Supplied = supplied
		}
	}
	waitForSupplied, err := s.fetcher.FetchGroup(ctx, request)
	if errors.Is(err, rebuild.ErrSharedDecode) {
		results[0].RequestsSharedDecode = true
		return nil
	}
	if err == nil {
		results[0].Acknowledgement, err = s.acknowledgeGroup(group)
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
		acknowledgement, err = s.acknowledgeGroup(group)
	}
	if reader.isBeyondParity || errcode.Get(err) == errcode.Corrupt {
		ctx, cancel := context.WithTimeout(ctx, coreTimeout)
		defer cancel()
		_, reportError := s.repair.ReportDamage(ctx, &pb.ReportDamageRequest{Groups: []*pb.DamagedGroup{
			{StripeId: view.stripeID, GroupIndex: view.current.GetGroupIndex(), Generation: source.group.GetGeneration()},
		}})
		return nil, errors.Join(err, reportError)
	}
	return acknowledgement, err
}
