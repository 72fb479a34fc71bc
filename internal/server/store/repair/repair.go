// Package repair executes the repairs that the scheduler assigns to a store.
package repair

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/rebuild"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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
	// repairPollTimeout is longer than the core holds a poll.
	repairPollTimeout = 45 * time.Second
	// failureReportDelay keeps a repair that fails at once from being scheduled in a tight loop.
	failureReportDelay = 2 * time.Second
)

// coreBackoff spaces the calls that list and finish repairs while the core fails them.
var coreBackoff = retry.Backoff{MinDelay: 200 * time.Millisecond, MaxDelay: time.Second, HasJitter: true}

// Executor runs the repairs that target the store.
type Executor struct {
	disks        *disk.Set
	views        *fragment.ViewSource
	corrector    *correction.Corrector
	acknowledger *fragment.Acknowledger
	fetcher      *rebuild.Fetcher
	logger       *slog.Logger
	// repairs has the labels "method" and "result".
	repairs *prometheus.CounterVec
}

// NewExecutor returns an executor whose traffic between sites waits for limiter.
func NewExecutor(
	runtime *node.Runtime, disks *disk.Set, views *fragment.ViewSource, corrector *correction.Corrector, limiter *bandwidth.Limiter,
) *Executor {
	return &Executor{
		disks: disks, views: views, corrector: corrector, acknowledger: fragment.NewAcknowledger(runtime, disks, views),
		fetcher: rebuild.NewFetcher(runtime.Principal.Site, runtime.Dialer, runtime.Trust, limiter), logger: runtime.Logger,
		repairs: promauto.With(runtime.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "fedstore_store_repairs_total", Help: "Repairs that ended, by scheduled method and result.",
		}, []string{"method", "result"}),
	}
}

// RunRepairs executes the repairs that the scheduler assigns to the store, which are at most a few
// seconds of work at a time.
func (e *Executor) RunRepairs(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	outcomes := make(chan []*pb.RepairOutcome, maxOutcomeCount)
	var taskCount atomic.Int64
	running.Go(func() { e.sendOutcomes(ctx, outcomes, &taskCount) })
	remoteSlots, localSlots := semaphore.NewWeighted(maxRemoteRepairCount), semaphore.NewWeighted(maxLocalRepairCount)
	var cursor []byte
	for failureCount := 0; e.views.WaitUntilReady(ctx) == nil && ctx.Err() == nil; {
		pollContext, cancel := context.WithTimeout(ctx, repairPollTimeout)
		response, err := e.views.Repair.ListRepairs(pollContext, &pb.ListRepairsRequest{Cursor: cursor}, coreclient.LongPoll)
		cancel()
		if err != nil {
			_ = coreBackoff.WaitBeforeRetry(ctx, failureCount)
			failureCount++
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
				results := e.runRepair(ctx, task, slots)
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
func (e *Executor) getSlotCount(task *pb.RepairTask, isRefused bool) int64 {
	if !isRefused && task.GetPlacements()[0].GetMethod() != pb.RepairMethod_REPAIR_METHOD_DECODE {
		return 1
	}
	seconds := float64(task.GetStripe().GetPayloadSize()) / float64(e.fetcher.GetBudget())
	return int64(min(1+seconds/decodeSlotDuration.Seconds(), maxDecodeSlotCount))
}

// newOutcomes returns a failed outcome for each group of task.
func newOutcomes(task *pb.RepairTask) (outcomes []*pb.RepairOutcome) {
	for _, pending := range task.GetPlacements() {
		outcomes = append(outcomes, &pb.RepairOutcome{
			StripeId: task.GetStripe().GetId(), GroupIndex: pending.GetGroupIndex(), LogIndex: pending.GetLogIndex(),
		})
	}
	return outcomes
}

// runRepair returns the outcomes of task, which are invalid once ctx has ended.
func (e *Executor) runRepair(ctx context.Context, task *pb.RepairTask, slots *semaphore.Weighted) (results []*pb.RepairOutcome) {
	results = newOutcomes(task)
	var err error
	isRefused := e.fetcher.PrepareTask(ctx, task)
	if isRefused && rebuild.CanShareDecode(task.GetStripe(), task.GetPlacements()[0]) {
		results[0].RequestsSharedDecode = true
	} else if slotCount := e.getSlotCount(task, isRefused); slots.Acquire(ctx, slotCount) == nil {
		var outcomes []*pb.RepairOutcome
		outcomes, err = disk.AbandonIfHung(ctx, e.disks, func(ctx context.Context) ([]*pb.RepairOutcome, error) {
			outcomes := newOutcomes(task)
			return outcomes, e.ExecuteRepair(ctx, task.GetOwner(), isRefused, outcomes)
		})
		copy(results, outcomes)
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
	e.repairs.WithLabelValues(strings.ToLower(method), result).Inc()
	if err != nil {
		e.logger.Warn("repair failed", "stripe_id", task.GetStripe().GetId(), "group_index", results[0].GroupIndex, "error", err)
		_ = timing.Sleep(ctx, failureReportDelay)
	}
	return results
}
