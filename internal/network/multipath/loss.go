package multipath

import "time"

// A lossReport is what a receiver's TCP knows about the packets of some frames. Unlike a delay, it cannot come from a busy CPU.
type lossReport int64

const (
	lossUnknown lossReport = iota
	lossAbsent
	lossPresent
)

const (
	// Losses in minOverflowLossCount acknowledgements may be the overflow of a queue that was at least minOverflowDelay long.
	minOverflowLossCount, minOverflowDelay = 2, 4 * time.Millisecond
	// A queue that has reached deepQueueDelay in the last deepQueueLifetime leaves the controller time to yield before it overflows.
	deepQueueDelay, deepQueueLifetime = 20 * time.Millisecond, 10 * time.Second
	// The queue of a congested path also has short moments. congestionLifetime bridges them.
	congestionLifetime = time.Second
	// A path is clean if at most maxRandomLossFraction of the round trips without such a queue have a loss. That
	// fraction is an average over about randomLossRoundCount of them.
	maxRandomLossFraction, randomLossRoundCount = 0.03, 64
	// A competing flow's bursts overflow a queue too briefly for the delay to show it. So with more evidence of one, a path
	// counts as clean up to maxSharedLossFraction.
	maxSharedLossFraction = 0.15
)

// lossHistory tells random loss from the overflow of a queue.
type lossHistory struct {
	// mayHaveLoss is false for as long as the receiver has reported that it has seen none.
	mayHaveLoss bool
	// roundLossCount and roundDelay, the longest queue, describe the current round trip.
	roundLossCount             int
	roundDelay, lastRoundDelay time.Duration
	randomLossFraction         float64
	quietRoundCount            int
	deepQueueTime              time.Time
}

func (h *lossHistory) addReport(report lossReport) {
	h.mayHaveLoss = h.mayHaveLoss || report != lossAbsent
	if report == lossPresent {
		h.roundLossCount++
	}
}

// addQueueDelay takes the filtered delay of a step.
func (h *lossHistory) addQueueDelay(now time.Time, delay time.Duration) {
	if delay >= deepQueueDelay {
		h.deepQueueTime = now
	}
}

// isCongested reports whether the queue has just been deep.
func (h *lossHistory) isCongested(now time.Time) bool {
	return now.Sub(h.deepQueueTime) < congestionLifetime
}

// endRound reports whether a queue has overflowed on a clean path. A loss is reported one round trip after its cause.
func (h *lossHistory) endRound(now time.Time, hasCompetitor bool) (hasOverflowed bool) {
	maxFraction := maxRandomLossFraction
	if hasCompetitor || h.roundLossCount > minOverflowLossCount {
		maxFraction = maxSharedLossFraction
	}
	if max(h.roundDelay, h.lastRoundDelay) >= minOverflowDelay {
		hasOverflowed = h.roundLossCount >= minOverflowLossCount && now.Sub(h.deepQueueTime) > deepQueueLifetime &&
			h.quietRoundCount >= randomLossRoundCount/8 && h.randomLossFraction <= maxFraction
	} else {
		h.quietRoundCount = min(h.quietRoundCount+1, randomLossRoundCount)
		h.randomLossFraction -= h.randomLossFraction / float64(h.quietRoundCount)
		if h.roundLossCount > 0 {
			h.randomLossFraction += 1 / float64(h.quietRoundCount)
		}
	}
	h.roundLossCount, h.roundDelay, h.lastRoundDelay = 0, 0, h.roundDelay
	return hasOverflowed
}
