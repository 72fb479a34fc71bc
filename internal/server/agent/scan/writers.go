package scan

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

// Equal attributes before and after a read do not show that a writer has finished: it may pause between two writes. The scan of
// a protect therefore reads a file only once no writer has it open, or once it has been unchanged for a quiet period, or if it
// only grows.

const (
	// openQuietPeriod applies to a file that is open for writing, and unleasedQuietPeriod where no lease can tell.
	openQuietPeriod     = 5 * time.Second
	unleasedQuietPeriod = time.Second
)

// writerState is the result of waitForWriter.
type writerState int

const (
	// writerAbsent means that no writer was found.
	writerAbsent writerState = iota
	// writerClosed means that a writer has closed the file during the wait, and writerOpen that it has not.
	writerClosed
	writerOpen
)

// waitForWriter returns once descriptor, the file of pending in the entered directory, is not open for writing, once its quiet
// period has passed, or after leaseTimeout if it has changed. The caller then compares its stat.
func (e *examiner) waitForWriter(
	ctx context.Context, pending pendingPath, descriptor dataset.File, call *watchdog.FileCall,
) (state writerState, _ error) {
	changeTime := time.Unix(0, pending.stat.CtimeNanos)
	if changeTime.After(pending.observedTime) {
		changeTime = pending.observedTime
	}
	for range timing.Repeat(ctx, leasePollInterval, timing.FixedDelay, timing.Immediately) {
		release, isBusy := e.directory.AcquireLease(descriptor)
		switch {
		case release != nil:
			release()
			return min(state, writerClosed), nil
		case !isBusy:
			return writerAbsent, timing.Sleep(ctx, unleasedQuietPeriod-time.Since(changeTime))
		case state == writerAbsent:
			// A mapping could otherwise change the file without changing its stat.
			state = writerOpen
			if err := e.directory.WriteBack(descriptor); err != nil {
				return state, err
			}
		}
		e.reportRead(ctx, pending.path, call, 0)
		if elapsed := time.Since(changeTime); elapsed >= openQuietPeriod {
			return state, nil
		} else if elapsed >= leaseTimeout {
			if current, err := descriptor.GetFreshStat(); err != nil || current != pending.stat {
				return state, err
			}
		}
	}
	return state, ctx.Err()
}
