package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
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
	maxRemoteRepairCount = 64
	maxLocalRepairCount  = 8
	// A decode chooses its sources, and checks that it is not superseded, when it starts. It takes one slot
	// for each decodeSlotDuration of budget that it reads, so that it starts about 2 s before its turn.
	decodeSlotDuration = 2 * time.Second / maxRemoteRepairCount
	maxDecodeSlotCount = 8
	// maxOutcomeCount is one below the core's limit, since the last task may add two.
	maxOutcomeCount = 1023
	// Each batch of outcomes is a log entry that every site receives and syncs. Batches are
	// about outcomeInterval apart, or as little as minOutcomeInterval if the store is running out of tasks.
	// The outcome of the last task does not wait.
	minOutcomeInterval = 500 * time.Millisecond
	outcomeInterval    = time.Second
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
				results := s.runRepair(ctx, task, slots)
				taskCount.Add(-1)
				if ctx.Err() != nil {
					return // the task is listed again after a restart
				}
				select {
				case outcomes <- results:
				case <-ctx.Done():
				}
			})
		}
	}
}

// getSlotCount returns the share of the store's concurrency that task takes.
func (s *server) getSlotCount(task *pb.RepairTask, isRefused bool) int64 {
	if !isRefused && task.GetPlacements()[0].GetMethod() != pb.RepairMethod_REPAIR_METHOD_DECODE {
		return 1
	}
	seconds := float64(task.GetStripe().GetPayloadSize()) / float64(s.fetcher.GetBudget())
	return int64(min(1+seconds/decodeSlotDuration.Seconds(), maxDecodeSlotCount))
}

// runRepair returns the outcomes of task, which are invalid once ctx has ended.
func (s *server) runRepair(ctx context.Context, task *pb.RepairTask, slots *semaphore.Weighted) (results []*pb.RepairOutcome) {
	for _, pending := range task.GetPlacements() {
		results = append(results, &pb.RepairOutcome{StripeId: task.GetStripe().GetId(), GroupIndex: pending.GetGroupIndex(), LogIndex: pending.GetLogIndex()})
	}
	var err error
	isRefused := s.fetcher.PrepareTask(ctx, task)
	if slotCount := s.getSlotCount(task, isRefused); isRefused && rebuild.CanShareDecode(task.GetStripe(), task.GetPlacements()[0]) {
		results[0].RequestsSharedDecode = true
	} else if slots.Acquire(ctx, slotCount) == nil {
		err = s.executeRepair(ctx, rebuild.Request{Owner: task.GetOwner(), IsRefused: isRefused}, results)
		slots.Release(slotCount)
	}
	if ctx.Err() != nil {
		return nil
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
		_ = watchdog.Sleep(ctx, failureReportDelay)
	}
	return results
}

// collectOutcomes returns the next batch, or nil once ctx has ended. taskCount is the number of
// unfinished tasks.
func collectOutcomes(ctx context.Context, outcomes <-chan []*pb.RepairOutcome, taskCount *atomic.Int64, maxInterval time.Duration) (batch []*pb.RepairOutcome) {
	start, minTimer, maxTimer := time.Now(), time.After(minOutcomeInterval), time.After(maxInterval)
	for {
		select {
		case results := <-outcomes:
			batch = append(batch, results...)
		case <-minTimer:
		case <-maxTimer:
		case <-ctx.Done():
			return nil
		}
		elapsed, unfinishedCount := time.Since(start), int(taskCount.Load())
		isDue := unfinishedCount == 0 || elapsed >= maxInterval || elapsed >= minOutcomeInterval && len(batch) >= unfinishedCount
		if len(batch) >= maxOutcomeCount || isDue && len(batch) > 0 && len(outcomes) == 0 {
			return batch
		}
	}
}

// sendOutcomes commits the batches of collectOutcomes until ctx ends.
func (s *server) sendOutcomes(ctx context.Context, outcomes <-chan []*pb.RepairOutcome, taskCount *atomic.Int64) {
	for {
		// Stores start together. Without jitter their batches would reach every core at once.
		maxInterval := outcomeInterval/2 + rand.N(outcomeInterval)
		request := &pb.FinishRepairsRequest{Outcomes: collectOutcomes(ctx, outcomes, taskCount, maxInterval)}
		if request.Outcomes == nil {
			return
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
	}
}

// executeRepair sets the acknowledgement of each of results that it completes. request has only
// the fields about the owner.
func (s *server) executeRepair(ctx context.Context, request rebuild.Request, results []*pb.RepairOutcome) error {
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

	group, err := newLazyGroupWriter(ctx, s.disks, view, location, nil)
	if err != nil {
		return err
	}
	defer group.closeFiles()
	request.Stripe, request.Pending, request.WriteRow = view.stripe, view.pending, group.writeRow
	if len(results) > 1 {
		if supplied := placement.GetPendingGroup(view.stripe, results[1].GroupIndex); supplied.GetLogIndex() == results[1].LogIndex {
			request.Supplied = supplied
		}
	}
	if request.IsRefused && hasOtherUnavailableGroup(view) {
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
