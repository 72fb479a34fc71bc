package listing

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// countTimelyReads offers a disk twice its throughput for five timeouts, and counts the reads that succeed in the last one.
func countTimelyReads(t *testing.T, limiter *readLimiter, readsPerTimeout int) int {
	const timeout, queueDepth = 2 * time.Second, 4
	var timelyCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		var callers sync.WaitGroup
		diskSlots, start := make(chan struct{}, queueDepth), time.Now()
		for time.Since(start) < 5*timeout {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				err := limiter.runRead(ctx, &view.Request{}, func() error {
					diskSlots <- struct{}{}
					time.Sleep(queueDepth * timeout / time.Duration(readsPerTimeout))
					<-diskSlots
					return ctx.Err()
				})
				if err == nil && time.Since(start)/timeout == 4 {
					timelyCount.Add(1)
				}
			})
			time.Sleep(timeout / time.Duration(2*readsPerTimeout))
		}
		if limiter != nil {
			require.ErrorIs(t, limiter.runRead(t.Context(), &view.Request{MustNotWait: true}, nil), view.ErrWouldWait)
		}
		callers.Wait()
	})
	return int(timelyCount.Load())
}

func TestOverloadedDiskServesLookupsThatCanStillSucceed(t *testing.T) {
	const readsPerTimeout = 3000
	require.Zero(t, countTimelyReads(t, nil, readsPerTimeout), "without a bound")
	require.GreaterOrEqual(t, countTimelyReads(t, &readLimiter{}, readsPerTimeout), readsPerTimeout*9/10)
}
