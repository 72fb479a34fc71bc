package multipath

import (
	"math"
	"time"
)

const (
	// Rates are in bytes per second.
	minRate, maxRate = 32e3, 1e11
	// payloadFraction of a link remains after the headers of IP, TCP and TLS.
	payloadFraction = 0.96
	// assumedRoundTrip applies until one is measured.
	assumedRoundTrip = 60 * time.Millisecond
	// The controller keeps a queue of targetDelay at its share, less above and up to twice that below, so that sessions
	// converge on their shares. A loss-based flow overflows a queue of 10 ms only after the session has yielded.
	targetDelay = 2500 * time.Microsecond
	// On a path that has lost no packet, deepTargetDelay replaces it. One sender's pause then leaves the link busy.
	deepTargetDelay = 10 * time.Millisecond
	// A queue that overflows below soleUserFraction of the share has another user, whose TCP needs many seconds without
	// another loss to grow. The rate then falls by overflowFactor, down to half of the share, and regains
	// recoveryFraction of the share each second.
	soleUserFraction, overflowFactor, recoveryFraction = 0.93, 0.6, 0.01
	// The target grows by the length of the sender's own stalls, so that the queue bridges them. They are forgotten at the
	// rate of one stallMemory.
	maxStallDuration, stallMemory = 20 * time.Millisecond, time.Second
	// minLoopDelay makes sessions with short round trips react alike, so that none loses its share to the others.
	minLoopDelay = 90 * time.Millisecond
	// A queue that exceeds its target by one loop delay lowers the rate by proportionalGain while it lasts, and by
	// integralGain for good in each loop delay.
	proportionalGain, integralGain = 0.6, 0.2
	// While the queue stays empty or too long, the change in each loop delay grows by these fractions, up to maxChange.
	increaseAcceleration, decreaseAcceleration, maxChange = 0.02, 0.01, 0.3
	// A queue shortens the time for which it counts as empty by emptyDecayFactor times its own duration.
	emptyDecayFactor = 4
	// In each baseInterval, all senders halve their rates for drainDuration at the same time of the wall clock. That empties
	// their queues, which would otherwise become part of the base delay.
	baseInterval, drainDuration = 10 * time.Second, 40 * time.Millisecond
	// floorFraction of its share remains to a session, on one subflow, when other traffic keeps the queue full.
	floorFraction = 0.45
)

// windowedMinimum is the least sample of the last two to three baseIntervals, so it follows clock drift and new routes.
type windowedMinimum struct {
	minimums  [3]time.Duration
	startTime time.Time // of minimums[0]
}

func (w *windowedMinimum) addSample(now time.Time, sample time.Duration) time.Duration {
	switch age := now.Sub(w.startTime); {
	case age > time.Duration(len(w.minimums))*baseInterval:
		w.minimums, w.startTime = [...]time.Duration{sample, sample, sample}, now
	case age > baseInterval:
		w.minimums, w.startTime = [...]time.Duration{sample, w.minimums[0], w.minimums[1]}, now
	}
	w.minimums[0] = min(w.minimums[0], sample)
	return min(w.minimums[0], w.minimums[1], w.minimums[2])
}

// rateController sets the pacing rate of one direction of a session from the one-way delay. It has no clock or I/O.
//
// A busy CPU, a retransmission and a full congestion window each delay some messages, but a queue on the path delays
// all. So only the least delay of two steps counts.
type rateController struct {
	rate float64
	// share is this session's part of the slower declared link, or 0.
	share float64
	// deliveredRate is the higher one of the last two round trips, and peakRate the highest so far.
	deliveredRate, peakRate float64
	// saturatedRate, unless it is 0, was delivered while the queue was last too long. An increase slows down there.
	saturatedRate float64
	roundTrip     time.Duration
	// queueDelay is the excess of the one-way delay over its base.
	queueDelay time.Duration
	// stallDuration is about the length of the longer recent delays of the sender's timers.
	stallDuration time.Duration

	loss lossHistory
	// overflowLimit, unless it is 0, bounds the rate as a fraction of getSoleRate.
	overflowLimit float64

	baseDelay, baseRoundTrip windowedMinimum
	stepTime                 time.Time
	// stepDelay and lastStepDelay are the least delays of this step and the last. stepExcess and lastStepExcess are their
	// least excesses over the base.
	stepDelay, lastStepDelay, stepExcess, lastStepExcess time.Duration
	// isRateLimited is set once a frame has waited for the rate in this step.
	isRateLimited bool
	// isBacklogged is set once a frame has waited for anything.
	isBacklogged bool
	// emptyDuration and excessDuration are how long the queue has been below half the target, or above the target.
	emptyDuration, excessDuration time.Duration
	deliveryTime                  time.Duration
	deliveredSize                 int64
	lastDeliveredRate             float64
}

// restartAfterIdle forgets the state of the queue, and returns to the share.
func (c *rateController) restartAfterIdle(now time.Time, share float64) {
	if c.roundTrip == 0 {
		c.roundTrip = assumedRoundTrip
	}
	c.rate, c.share = getLowerShare(payloadFraction*share, maxRate), share
	c.stepTime, c.peakRate, c.overflowLimit = time.Time{}, 0, 0
	c.stepDelay, c.lastStepDelay, c.stepExcess, c.lastStepExcess = math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MaxInt64
	c.queueDelay, c.emptyDuration, c.excessDuration = 0, 0, 0
}

// setShare follows sessions that start or end on the same link, without waiting for the queue to show them.
func (c *rateController) setShare(share float64) {
	if c.share > 0 && share > 0 {
		if scaled := c.rate * share / c.share; share < c.share {
			c.rate = min(c.rate, max(payloadFraction*share, scaled))
		} else if c.queueDelay <= 2*c.getTargetDelay() {
			c.rate = max(c.rate, min(payloadFraction*share, scaled))
		}
	}
	c.share = share
}

// getSparseInterval returns the time between two probes that keeps their cost low at the current rate.
func (c *rateController) getSparseInterval() time.Duration {
	return min(time.Duration(sizePerReport/max(c.rate, minRate)*float64(time.Second)), maxSparseInterval)
}

func (c *rateController) getStepDuration() time.Duration {
	return max(c.roundTrip/4, minReportInterval*3/2, c.getSparseInterval()*3/4)
}

func (c *rateController) getTargetDelay() time.Duration {
	target := targetDelay
	if !c.loss.mayHaveLoss {
		target = deepTargetDelay
	}
	return c.stallDuration + target + time.Duration(float64(target)*min(max(4*(1-c.rate/c.getFairRate()), -0.25), 1))
}

// addStall takes by how much a timer was late.
func (c *rateController) addStall(duration time.Duration) {
	c.stallDuration += max(min(duration, maxStallDuration)-c.stallDuration, 0) / 4
}

func (c *rateController) getFairRate() float64 {
	if c.share > 0 {
		return c.share
	}
	return max(c.peakRate, minRate)
}

// getSoleRate returns what the session would get without other traffic. The path may be slower than the declared links.
func (c *rateController) getSoleRate() float64 { return min(c.getFairRate(), max(c.peakRate, minRate)) }

// getRates returns the rate for all subflows together, and the one that the first may use regardless.
func (c *rateController) getRates(now time.Time) (rate, floorRate float64) {
	if now.UnixNano()%int64(baseInterval) < int64(drainDuration) {
		return c.rate / 2, 0
	}
	excess := (c.queueDelay - c.getTargetDelay()).Seconds() / c.getLoopDelay().Seconds()
	return c.rate * max(1-proportionalGain*excess, 0.5), floorFraction * c.getFairRate()
}

// addReport takes the receiver's time, the least one-way delay of some messages and the delay of the report. It reports
// whether a step has ended.
func (c *rateController) addReport(now time.Time, reportTime, delay, reverseDelay time.Duration) bool {
	baseRoundTrip := c.baseRoundTrip.addSample(now, delay+reverseDelay)
	c.roundTrip = min(max(baseRoundTrip, time.Millisecond), 10*time.Second)
	// A receiver's clock that runs fast raises the one-way delay as a queue does, but not the round trip.
	excess := min(delay-c.baseDelay.addSample(now, delay), delay+reverseDelay-baseRoundTrip)
	c.loss.roundDelay = max(c.loss.roundDelay, excess)
	c.measureDelivery(now, reportTime)
	c.stepDelay, c.stepExcess = min(c.stepDelay, delay), min(c.stepExcess, excess)
	if c.stepTime.IsZero() {
		c.stepTime = now
	}
	elapsed := now.Sub(c.stepTime)
	if elapsed < c.getStepDuration() {
		return false
	}
	c.queueDelay = min(c.stepExcess, c.lastStepExcess)
	c.stepExcess, c.lastStepExcess = math.MaxInt64, c.stepExcess
	c.loss.addQueueDelay(now, c.queueDelay)
	c.adjustRate(min(elapsed, 2*c.getStepDuration()))
	c.stepTime, c.stepDelay, c.lastStepDelay, c.isRateLimited, c.isBacklogged = now, math.MaxInt64, c.stepDelay, false, false
	return true
}

// measureDelivery uses the receiver's clock, because reports that a loss has held back arrive together.
func (c *rateController) measureDelivery(now time.Time, reportTime time.Duration) {
	elapsed := reportTime - c.deliveryTime
	if c.hasDelay() && elapsed < max(c.roundTrip, 2*c.getStepDuration()) {
		return
	}
	if c.hasDelay() {
		rate := float64(c.deliveredSize) / elapsed.Seconds()
		// So do the frames that a stalled receiver reads, and a peak must therefore last for two intervals.
		c.deliveredRate, c.peakRate = max(rate, c.lastDeliveredRate), max(c.peakRate, min(rate, c.lastDeliveredRate))
		c.lastDeliveredRate = rate
		c.adjustOverflowLimit(now, elapsed)
	}
	c.deliveryTime, c.deliveredSize = reportTime, 0
}

// adjustOverflowLimit ends a round trip.
func (c *rateController) adjustOverflowLimit(now time.Time, elapsed time.Duration) {
	if c.overflowLimit > 0 {
		c.overflowLimit += recoveryFraction * elapsed.Seconds()
	}
	if c.overflowLimit > 1 {
		c.overflowLimit = 0
	}
	if fraction := c.rate / c.getSoleRate(); c.loss.endRound(now, c.overflowLimit > 0) && fraction < soleUserFraction {
		c.overflowLimit = max(overflowFactor*fraction, 0.5)
	}
}

// getLoopDelay returns the time from a change of the rate until its effect is measured.
func (c *rateController) getLoopDelay() time.Duration {
	return max(c.roundTrip+2*c.getStepDuration(), minLoopDelay)
}

// adjustRate is the integral part of the controller, which accelerates while the queue stays far from its target.
// A stall of either end is shorter than an overload, which lasts for a loop delay, so it has little lasting effect.
func (c *rateController) adjustRate(elapsed time.Duration) {
	target, loopDelay := c.getTargetDelay(), c.getLoopDelay().Seconds()
	change := integralGain * (target - min(c.queueDelay, 3*target)).Seconds() / loopDelay
	loopCount := elapsed.Seconds() / loopDelay
	c.stallDuration -= time.Duration(float64(c.stallDuration) * min(elapsed.Seconds()/stallMemory.Seconds(), 1))
	switch {
	case c.queueDelay > target:
		c.excessDuration += elapsed
		c.emptyDuration = max(c.emptyDuration-emptyDecayFactor*elapsed, 0)
		if !c.isBacklogged {
			return // The queue is not this session's, and its delivered rate says nothing about the path.
		}
		persistence := c.excessDuration.Seconds()/loopDelay - 1
		if persistence <= -0.5 {
			return
		} else if persistence <= 0 {
			break
		}
		c.emptyDuration, c.saturatedRate = 0, c.deliveredRate
		// Below the delivered rate, the queue is already draining.
		if c.rate < 0.97*c.lastDeliveredRate {
			return
		}
		change -= min(decreaseAcceleration*persistence, maxChange)
		// A full queue hides by how much the rate is too high, but the delivered rate shows it.
		if ceiling := 1.02 * c.deliveredRate; c.rate > ceiling && ceiling > 0 {
			c.rate = max(ceiling, min(c.rate, 2*max(ceiling, c.peakRate))*(1-maxChange*loopCount))
		}
	case c.queueDelay < target/2 && c.isRateLimited:
		c.emptyDuration, c.excessDuration = c.emptyDuration+elapsed, 0
		change += min(increaseAcceleration*max(c.emptyDuration.Seconds()/loopDelay-2, 0), maxChange)
		if c.saturatedRate > 0 && c.rate > 0.95*c.saturatedRate {
			c.emptyDuration, c.saturatedRate = 0, 0
		}
		if floorRate := min(c.deliveredRate, floorFraction*c.getFairRate()); c.rate < 0.7*floorRate {
			c.rate = floorRate
		}
	default:
		c.emptyDuration, c.excessDuration = max(c.emptyDuration-emptyDecayFactor*elapsed, 0), 0
	}
	if change < 0 || c.isRateLimited {
		c.rate = min(max(c.rate*math.Exp(change*loopCount), minRate), maxRate)
	}
	if c.overflowLimit > 0 {
		c.rate = min(c.rate, c.overflowLimit*c.getSoleRate())
	}
}

// hasDelay reports whether a report has arrived since the last restart.
func (c *rateController) hasDelay() bool { return !c.stepTime.IsZero() }

// getExcessDelay returns by how much a one-way delay exceeds the current one of the path. Until that is known, it is 0.
func (c *rateController) getExcessDelay(delay time.Duration) time.Duration {
	if !c.hasDelay() {
		return 0
	}
	return delay - min(c.stepDelay, c.lastStepDelay)
}
