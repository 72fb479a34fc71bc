package protocol

import "time"

const (
	// baseRoundTripInterval exceeds most periods in which a link's queue never drains.
	baseRoundTripInterval = 15 * time.Minute
	// excessDelayMemory is the time constant with which a delayed envelope is forgotten.
	excessDelayMemory = 10 * time.Second
)

// pathDelay separates the round trips to a peer into that of the path, and what queues and retransmissions add.
type pathDelay struct {
	// minimums are the least samples since intervalStart, and of the interval before that.
	minimums                 [2]time.Duration
	intervalStart, sampledAt time.Duration
	// excess is the recent peak of a sample above the base. It rises at once and decays.
	excess time.Duration
}

// getBase returns the least sample of the last one to two intervals, or 0 before the first.
func (d *pathDelay) getBase() time.Duration { return min(d.minimums[0], d.minimums[1]) }

func (d *pathDelay) addSample(sample, now time.Duration) {
	if d.sampledAt == 0 {
		d.minimums, d.intervalStart = [2]time.Duration{sample, sample}, now
	} else if now-d.intervalStart >= baseRoundTripInterval {
		d.minimums, d.intervalStart = [2]time.Duration{sample, d.minimums[0]}, now
	}
	d.minimums[0] = min(d.minimums[0], sample)
	retainedFraction := max(1-(now-d.sampledAt).Seconds()/excessDelayMemory.Seconds(), 0)
	d.excess, d.sampledAt = max(sample-d.getBase(), time.Duration(float64(d.excess)*retainedFraction)), now
}
