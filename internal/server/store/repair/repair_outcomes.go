package repair

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
)

const (
	// maxOutcomeCount is one below the core's limit, since the last task may add two.
	maxOutcomeCount = 1023
	// Each batch of outcomes is a log entry that every site receives and syncs. Batches are
	// about outcomeInterval apart, or as little as minOutcomeInterval if the store is running out of tasks.
	// The outcome of the last task does not wait.
	minOutcomeInterval = 500 * time.Millisecond
	outcomeInterval    = time.Second
)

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
func (e *Executor) sendOutcomes(ctx context.Context, outcomes <-chan []*pb.RepairOutcome, taskCount *atomic.Int64) {
	for {
		// Stores start together. Without jitter their batches would reach every core at once.
		maxInterval := outcomeInterval/2 + rand.N(outcomeInterval)
		request := &pb.FinishRepairsRequest{Outcomes: collectOutcomes(ctx, outcomes, taskCount, maxInterval)}
		if request.Outcomes == nil {
			return
		}
		for attemptIndex := range coreBackoff.IterateAttempts(ctx) {
			callContext, cancel := context.WithTimeout(ctx, fragment.CoreTimeout)
			_, err := e.views.Repair.FinishRepairs(callContext, request)
			cancel()
			if err == nil || ctx.Err() != nil {
				break
			}
			if attemptIndex == 0 {
				e.logger.Warn("committing repairs failed; retrying", "outcome_count", len(request.Outcomes), "error", err)
			}
		}
	}
}
