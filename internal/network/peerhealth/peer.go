// Package peerhealth holds what a client has observed of its peers, and orders candidates by it.
//
// A caller decides what counts as slow or failed and for how long, because that depends on its
// protocol. An observation only changes which peer is tried first, never a result. Everything is safe
// for concurrent use, and zero values are ready to use. journal/decisions/peer-health.md compares the callers.
package peerhealth

import (
	"sync/atomic"
	"time"
)

// Severity orders peers; lower is better. From Slow up to Failed, it is the factor by which a peer is
// slower than others.
type Severity float64

// The named severities.
const (
	Healthy Severity = 0
	Slow    Severity = 1
	Failed  Severity = 1e9
	// Unreachable is worse than a peer that answers with an error.
	Unreachable Severity = 2 * Failed
)

// Penalty makes other peers preferable until it expires. It is immutable.
type Penalty struct {
	Severity Severity
	// Cause may be nil.
	Cause  error
	expiry time.Time
}

// Peer is the record of one peer. Its methods take no lock.
type Peer struct {
	penalty    atomic.Pointer[Penalty]
	load       atomic.Int64
	answerTime atomic.Pointer[time.Time]
}

// SetPenalty replaces the peer's penalty.
func (p *Peer) SetPenalty(severity Severity, duration time.Duration, cause error) {
	p.penalty.Store(&Penalty{severity, cause, time.Now().Add(duration)})
}

// ExtendPenalty is SetPenalty, but keeps a penalty that expires later.
func (p *Peer) ExtendPenalty(severity Severity, duration time.Duration, cause error) {
	next := &Penalty{severity, cause, time.Now().Add(duration)}
	for {
		current := p.penalty.Load()
		if current != nil && current.expiry.After(next.expiry) || p.penalty.CompareAndSwap(current, next) {
			return
		}
	}
}

// ClearPenalty records that the peer has recovered.
func (p *Peer) ClearPenalty() { p.penalty.Store(nil) }

// GetPenalty returns nil if the peer has no penalty, or it has expired. Each penalty has its own address.
func (p *Peer) GetPenalty() *Penalty {
	if penalty := p.penalty.Load(); penalty != nil && time.Now().Before(penalty.expiry) {
		return penalty
	}
	return nil
}

// GetSeverity returns the severity of the peer's penalty, or Healthy.
func (p *Peer) GetSeverity() Severity {
	if penalty := p.GetPenalty(); penalty != nil {
		return penalty.Severity
	}
	return Healthy
}

// AddLoad changes the peer's unfinished work, which is in a unit of the caller's choice.
func (p *Peer) AddLoad(delta int) { p.load.Add(int64(delta)) }

// RecordAnswer records that the peer has just answered a request.
func (p *Peer) RecordAnswer() { p.answerTime.Store(new(time.Now())) }

// HasAnsweredWithin reports whether the latest answer is less than duration old.
func (p *Peer) HasAnsweredWithin(duration time.Duration) bool {
	answerTime := p.answerTime.Load()
	return answerTime != nil && time.Since(*answerTime) < duration
}

// GetRank returns the peer's severity and load.
func (p *Peer) GetRank() Rank { return Rank{Severity: p.GetSeverity(), Load: p.load.Load()} }
