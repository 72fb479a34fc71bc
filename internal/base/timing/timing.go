// Package timing provides delays and periodic loops that end with a context.
package timing

import (
	"context"
	"iter"
	"slices"
	"time"
)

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

// Option changes the schedule of Repeat.
type Option int

const (
	// Immediately starts the first iteration without a delay.
	Immediately Option = iota
	// FixedDelay measures the interval from the end of an iteration, not from its scheduled start.
	FixedDelay
)

// Repeat runs the body of a range loop once per interval, which must be positive. No iteration
// starts after ctx has ended. Iterations that a slow body has missed are merged into one.
func Repeat(ctx context.Context, interval time.Duration, options ...Option) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for shouldWait := !slices.Contains(options, Immediately); ; shouldWait = true {
			if shouldWait {
				select {
				case <-ctx.Done():
				case <-ticker.C:
				}
			}
			if ctx.Err() != nil || !yield(struct{}{}) {
				return
			}
			if slices.Contains(options, FixedDelay) {
				ticker.Reset(interval)
			}
		}
	}
}

// RepeatInBackground calls work once per interval in a new goroutine. stop waits for a running call.
func RepeatInBackground(interval time.Duration, work func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for range Repeat(ctx, interval) {
			work()
		}
	}()
	return func() {
		cancel()
		<-finished
	}
}
