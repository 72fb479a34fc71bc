// Package retry spaces the attempts of an operation with exponential backoff.
package retry

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// Backoff is a delay that doubles with each retry from MinDelay to MaxDelay. It has no state: the
// caller passes the index of the retry, which is 0 after the first failure.
type Backoff struct {
	MinDelay, MaxDelay time.Duration
	// HasJitter draws each delay from its upper half, so that callers that failed together spread out.
	HasJitter bool
}

// Default is the backoff of calls to another node.
var Default = Backoff{MinDelay: 100 * time.Millisecond, MaxDelay: time.Second, HasJitter: true}

// GetDelay returns the delay before retry retryIndex, without jitter. retryIndex must not be negative.
func (b Backoff) GetDelay(retryIndex int) time.Duration {
	if b.MinDelay > b.MaxDelay>>retryIndex {
		return b.MaxDelay
	}
	return b.MinDelay << retryIndex
}

// WaitBeforeRetry sleeps before retry retryIndex. It returns early, with the cause, if ctx ends.
func (b Backoff) WaitBeforeRetry(ctx context.Context, retryIndex int) error {
	delay := b.GetDelay(retryIndex)
	if b.HasJitter {
		delay -= rand.N(delay/2 + 1)
	}
	return timing.Sleep(ctx, delay)
}

// IterateAttempts yields the attempt indexes from 0, with a delay between them, until the caller
// leaves the loop or ctx ends. The first attempt is made even if ctx has ended.
func (b Backoff) IterateAttempts(ctx context.Context) iter.Seq[int] {
	return func(yield func(int) bool) {
		for attemptIndex := 0; yield(attemptIndex); attemptIndex++ {
			if b.WaitBeforeRetry(ctx, attemptIndex) != nil {
				return
			}
		}
	}
}
