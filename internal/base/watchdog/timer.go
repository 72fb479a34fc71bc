package watchdog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// ExtendFunc reports whether a wait that has exceeded its timeout by excess may continue. It is called again at once,
// so it must block for the time that it grants.
type ExtendFunc func(ctx context.Context, excess time.Duration) bool

// Timer cancels a context when a wait times out.
type Timer struct {
	timer     *time.Timer
	timeout   time.Duration
	stopCount atomic.Uint64
}

// StartTimer calls cancel with an errcode.Unavailable error after timeout, once extend is nil or returns false.
func StartTimer(ctx context.Context, cancel context.CancelCauseFunc, timeout time.Duration, extend ExtendFunc) *Timer {
	t := &Timer{timeout: timeout}
	t.timer = time.AfterFunc(timeout, func() {
		stopCount, expiry := t.stopCount.Load(), time.Now()
		for isExtended := extend != nil; isExtended; {
			isExtended = extend(ctx, time.Since(expiry))
			if t.stopCount.Load() != stopCount || ctx.Err() != nil {
				return
			}
		}
		cancel(errcode.New(errcode.Unavailable, "no progress for %s", timeout))
	})
	return t
}

// Stop ends the current wait.
func (t *Timer) Stop() {
	t.stopCount.Add(1)
	t.timer.Stop()
}

// Restart begins the next wait, after Stop.
func (t *Timer) Restart() { t.timer.Reset(t.timeout) }
