package repair

import (
	"cmp"
	"math"
	"time"

	"github.com/fedstore/fedstore/internal/state/placement"
)

// The default budget may exceed a link that has no declared rate. So while that link has a standing queue, repair falls to a
// quarter of the highest rate that it has reached.

const (
	// Each round of probes multiplies the limit by one of these. A loss-based flow empties the queue for about half of the rounds.
	limitIncrease, limitDecrease = 1.04, 0.8
	// minUndeclaredRate is 4 Mbit/s, in bytes per second.
	minUndeclaredRate = 500_000
	// grantWindow is the time constant of the granted rate. It is long enough for those bytes to have crossed the link.
	grantWindow = 4 * time.Second
)

// undeclaredLimit is the state of one direction, in bytes per second. Its zero value permits the whole default budget.
type undeclaredLimit struct {
	limit, grantedRate, peakRate float64
	grantTime                    time.Time
}

func (l *undeclaredLimit) addGrant(byteCount uint64, now time.Time) {
	decay := math.Exp(-max(now.Sub(l.grantTime).Seconds(), 0) / grantWindow.Seconds())
	l.grantedRate, l.grantTime = l.grantedRate*decay+float64(byteCount)/grantWindow.Seconds(), now
	l.peakRate = max(l.peakRate, l.grantedRate)
}

func (l *undeclaredLimit) increaseLimit() {
	l.limit = min(l.getRate()*limitIncrease, placement.DefaultRepairBytesPerSecond)
}

// decreaseLimit starts from the granted rate, since a limit above that has no effect.
func (l *undeclaredLimit) decreaseLimit() {
	l.limit = max(min(l.getRate(), l.grantedRate)*limitDecrease, l.peakRate/4, minUndeclaredRate)
}

func (l *undeclaredLimit) getRate() float64 {
	return cmp.Or(l.limit, placement.DefaultRepairBytesPerSecond)
}
