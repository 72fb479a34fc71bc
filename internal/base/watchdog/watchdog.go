// Package watchdog bounds the time that an operation spends without progress.
package watchdog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

var epoch = time.Now()

// Clock records the time of the latest progress. The zero value is ready, and safe for concurrent
// use.
type Clock struct {
	// latest is a monotonic duration since epoch.
	latest atomic.Int64
}

// ReportProgress records that the operation has advanced.
func (c *Clock) ReportProgress() { c.latest.Store(int64(time.Since(epoch))) }

// GetIdleTime returns the time since the latest progress.
func (c *Clock) GetIdleTime() time.Duration {
	return time.Since(epoch) - time.Duration(c.latest.Load())
}

// Watch returns a context that ends once timeout has passed since both the call and the latest
// progress. Its cause is then an errcode.Unavailable error.
func (c *Clock) Watch(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			remaining := timeout - c.GetIdleTime()
			if remaining <= 0 {
				cancel(errcode.New(errcode.Unavailable, "no progress for %s", timeout))
				return
			}
			timer.Reset(remaining)
		}
	}()
	return ctx, func() { cancel(nil) }
}
