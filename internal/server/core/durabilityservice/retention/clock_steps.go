package retention

import (
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// A step forward of most voters' clocks makes releases due before their retention period has elapsed. Each core compares
// the voters' time with its monotonic clock, and for one retention period deletes only what is due without the step.

const (
	// minClockStep is the least step that delays deletions.
	minClockStep = time.Minute
	// clockOffsetResolution bounds the number of samples of a clock that drifts.
	clockOffsetResolution = time.Second
)

// clockSample is the difference between the voters' time and the monotonic clock, which was last seen at elapsed.
type clockSample struct{ offset, elapsed time.Duration }

// clockHistory is safe for concurrent use. Its zero value is empty.
type clockHistory struct {
	mutex     sync.Mutex
	startTime time.Time
	// samples ascends in both fields, so the first has the least offset.
	samples []clockSample
}

// measureStep records voterNanos, and returns how far that time has stepped forward within the last retentionPeriod. now
// is only compared with its earlier values.
func (h *clockHistory) measureStep(voterNanos int64, now time.Time, retentionPeriod time.Duration) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.startTime.IsZero() {
		h.startTime = now
	}
	elapsed := now.Sub(h.startTime)
	offset := time.Duration(voterNanos) - elapsed
	latest := clockSample{offset, elapsed}
	for last := len(h.samples) - 1; last >= 0 && h.samples[last].offset > offset-clockOffsetResolution; last-- {
		latest.offset, h.samples = min(latest.offset, h.samples[last].offset), h.samples[:last]
	}
	h.samples = append(h.samples, latest)
	for len(h.samples) > 1 && elapsed-h.samples[0].elapsed > retentionPeriod {
		h.samples = h.samples[1:]
	}
	if step := offset - h.samples[0].offset; step >= minClockStep {
		return step
	}
	return 0
}

// getDeletionTimes returns the voters' time, and the time up to which deletions are due.
func (s *Service) getDeletionTimes() (nowNanos, dueNanos int64) {
	if s.isAwaitingClockHistory.Load() {
		return s.replica.GetUnixNanos(), 0
	}
	isKnown := s.replica.GetVoterTime().Lower != 0 // Otherwise the time is only that of this machine.
	if nowNanos = s.replica.GetUnixNanos(); !isKnown {
		return nowNanos, nowNanos
	}
	retentionPeriod := time.Duration(s.trust.GetRegistry().GetRetentionPeriodNs())
	return nowNanos, nowNanos - int64(s.clockHistory.measureStep(nowNanos, time.Now(), retentionPeriod))
}

// listEarlySweeps returns the collections with a sweep that only a step of the clocks has made due. No sweep of them may
// begin, since Apply would take it for due.
func (s *Service) listEarlySweeps() (map[uint64]bool, error) {
	nowNanos, dueNanos := s.getDeletionTimes()
	if dueNanos == nowNanos {
		return nil, nil
	}
	return contentstate.ListSweepsBetween(s.replica.GetReader(raftgroup.Durability), dueNanos, nowNanos)
}
