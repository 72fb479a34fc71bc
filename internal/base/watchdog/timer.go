package watchdog

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// The delay between retries doubles from minRetryDelay to maxRetryDelay.
const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = time.Second
)

// WaitBeforeRetry sleeps for a delay that grows with failureCount, and is random so that callers
// spread out. It returns early, with the cause, if ctx ends.
func WaitBeforeRetry(ctx context.Context, failureCount int) error {
	delay := min(minRetryDelay<<min(failureCount, 8), maxRetryDelay)
	return Sleep(ctx, delay/2+rand.N(delay/2))
}

// Sleep waits for duration. It returns early, with the cause, if ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return context.Cause(ctx)
}

// RepeatUntilStopped calls work at every interval. stop waits for a running call.
func RepeatUntilStopped(interval time.Duration, work func()) (stop func()) {
	stopped := make(chan struct{})
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				work()
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		goroutine.Wait()
	}
}
