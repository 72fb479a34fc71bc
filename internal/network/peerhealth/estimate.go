package peerhealth

import (
	"math"
	"sync"
	"time"
)

const (
	// InitialHedgeDelay applies while no latency has been measured. A first request takes about five
	// round trips, of up to 150 ms each, for the handshakes, the call and its authorization.
	InitialHedgeDelay = time.Second
	// minHedgeDelay keeps scheduling noise on fast links from doubling requests.
	minHedgeDelay = 250 * time.Millisecond
)

// Latency is a moving average of the time to the first byte of a response.
type Latency struct {
	mutex   sync.Mutex
	average time.Duration
}

// RecordSample gives sample a weight of 1/8, unless it is the first.
func (l *Latency) RecordSample(sample time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.average == 0 {
		l.average = sample
	}
	l.average += (sample - l.average) / 8
}

// GetHedgeDelay returns the time without a byte after which a request is duplicated at another peer.
func (l *Latency) GetHedgeDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.average == 0 {
		return InitialHedgeDelay
	}
	return minHedgeDelay + 3*l.average
}

// EstimateRemainingTime returns the time for remainingBytes at the rate of transferredBytes, which must be
// positive, per elapsed. It saturates at the greatest time.Duration.
func EstimateRemainingTime(elapsed time.Duration, transferredBytes, remainingBytes float64) time.Duration {
	if nanos := float64(elapsed) * remainingBytes / transferredBytes; nanos < math.MaxInt64 {
		return time.Duration(nanos)
	}
	return math.MaxInt64
}
