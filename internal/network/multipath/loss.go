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
	// A loss may be the overflow of a queue if that was at least minOverflowDelay long.
	minOverflowDelay = 4 * time.Millisecond
	// A path is clean if at most maxRandomLossFraction of the round trips without such a queue have a loss. That
	// fraction is an average over about randomLossRoundCount of them.
	maxRandomLossFraction, randomLossRoundCount = 0.1, 64
)

// lossHistory tells random loss from the overflow of a queue.
type lossHistory struct {
	// mayHaveLoss is false for as long as the receiver has reported that it has seen none.
	mayHaveLoss bool
	// hasRoundLoss and roundDelay, the longest queue, describe the current round trip.
	hasRoundLoss               bool
	roundDelay, lastRoundDelay time.Duration
	randomLossFraction         float64
	quietRoundCount            int
}

func (h *lossHistory) addReport(report lossReport) {
	h.mayHaveLoss = h.mayHaveLoss || report != lossAbsent
	h.hasRoundLoss = h.hasRoundLoss || report == lossPresent
}

// endRound reports whether a queue has overflowed on a clean path. A loss is reported one round trip after its cause.
func (h *lossHistory) endRound() (hasOverflowed bool) {
	if max(h.roundDelay, h.lastRoundDelay) >= minOverflowDelay {
		hasOverflowed = h.hasRoundLoss && h.quietRoundCount >= randomLossRoundCount/8 && h.randomLossFraction <= maxRandomLossFraction
	} else {
		h.quietRoundCount = min(h.quietRoundCount+1, randomLossRoundCount)
		h.randomLossFraction -= h.randomLossFraction / float64(h.quietRoundCount)
		if h.hasRoundLoss {
			h.randomLossFraction += 1 / float64(h.quietRoundCount)
		}
	}
	h.hasRoundLoss, h.roundDelay, h.lastRoundDelay = false, 0, h.roundDelay
	return hasOverflowed
}
