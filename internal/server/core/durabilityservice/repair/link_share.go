package repair

import (
	"math"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/state/placement"
)

// Repair takes more than its budget only of a link that nothing else needs. See journal/decisions/repair-bandwidth.md.

const (
	// The foreground rate is the mean over foregroundWindow. Its peak decays with the time constant foregroundHold,
	// which spans the pauses between the phases of a job.
	foregroundWindow = 100 * time.Millisecond
	foregroundHold   = time.Second
	// foregroundWeight exceeds 1 because a transfer that competes with repair shows only a part of its demand.
	foregroundWeight = 4
	// The link is congested once congestedRoundCount rounds of probes in a row have had over maxQueueingDelay. The bursts
	// of repair itself are shorter.
	maxQueueingDelay    = 30 * time.Millisecond
	congestedRoundCount = 3
	// Each round adds headroomIncrease to the headroom, or multiplies it by headroomDecrease.
	headroomIncrease = 0.05
	headroomDecrease = 0.5
)

// linkShare decides which rate between its budget and its maximum repair gets of the link of this core's site.
type linkShare struct {
	mutex          sync.Mutex
	sent, received peakRate
	// headroom is the part of the range above the budget that the queueing delay allows, from 0 to 1.
	headroom            float64
	congestedRoundCount int
	// These apply instead if the link is undeclared.
	sendLimit, receiveLimit undeclaredLimit
}

// peakRate is the decaying peak of a rate, in bytes per second.
type peakRate struct {
	mean, peak float64
	updatedAt  time.Time
}

func (r *peakRate) addBytes(byteCount uint64, now time.Time) {
	if elapsed := now.Sub(r.updatedAt).Seconds(); elapsed > 0 {
		r.mean *= math.Exp(-elapsed / foregroundWindow.Seconds())
		r.peak *= math.Exp(-elapsed / foregroundHold.Seconds())
		r.updatedAt = now
	}
	r.mean += float64(byteCount) / foregroundWindow.Seconds()
	r.peak = max(r.peak, r.mean)
}

func (s *linkShare) addForeground(sentBytes, receivedBytes uint64, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sent.addBytes(sentBytes, now)
	s.received.addBytes(receivedBytes, now)
}

// expectUpload raises the peak to the rate that stripes of payloadSizes would show, which is at most the link's. Unlike
// addForeground it leaves the mean, to which their bytes are added when they are sent.
func (s *linkShare) expectUpload(site placement.SiteRates, payloadSizes []uint64, now time.Time) {
	var rate float64
	for _, size := range payloadSizes {
		rate += float64(size) / foregroundWindow.Seconds()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sent.addBytes(0, now)
	s.sent.peak = max(s.sent.peak, min(rate, float64(placement.GetMaxRepairRate(site))))
}

// addProbeRound takes the least queueing delay towards several other sites, which is that of this site's link.
func (s *linkShare) addProbeRound(queueingDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queueingDelay <= maxQueueingDelay {
		s.headroom, s.congestedRoundCount = min(s.headroom+headroomIncrease, 1), 0
		s.sendLimit.increaseLimit()
		s.receiveLimit.increaseLimit()
	} else if s.congestedRoundCount++; s.congestedRoundCount >= congestedRoundCount {
		s.headroom *= headroomDecrease
		s.sendLimit.decreaseLimit()
		s.receiveLimit.decreaseLimit()
	}
}

// addGrant takes bytes that repair may send and receive.
func (s *linkShare) addGrant(sendBytes, receiveBytes uint64, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendLimit.addGrant(sendBytes, now)
	s.receiveLimit.addGrant(receiveBytes, now)
}

// resetHeadroom follows the last probe. Without probes, repair has its budget.
func (s *linkShare) resetHeadroom() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.headroom, s.congestedRoundCount = 0, 0
	s.sendLimit, s.receiveLimit = undeclaredLimit{}, undeclaredLimit{}
}

// getRate returns the bytes per second that repair may use in one direction.
func (s *linkShare) getRate(site placement.SiteRates, isSending bool, now time.Time) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	foreground, limit := &s.received, &s.receiveLimit
	if isSending {
		foreground, limit = &s.sent, &s.sendLimit
	}
	if placement.HasNoDeclaredRate(site) {
		return uint64(limit.getRate())
	}
	foreground.addBytes(0, now)
	budget := placement.GetRepairBudget(site)
	extra := float64(placement.GetMaxRepairRate(site) - budget)
	return budget + uint64(max(0, min(s.headroom*extra, extra-foregroundWeight*foreground.peak)))
}
