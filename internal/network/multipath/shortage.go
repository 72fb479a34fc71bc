package multipath

import (
	"context"
	"slices"
	"time"
)

// A proxy admits a limited number of connections, and the optional subflows can take them all.
const (
	// SlowDialDuration without a connection is a reason to call CheckConnectionShortage.
	SlowDialDuration = 2 * time.Second
	// shortageLifetime is how long a shortage bounds the pool's connections.
	shortageLifetime = 5 * time.Minute
)

// shortage is the number of connections that remained after the last one.
type shortage struct {
	capacity int
	expiry   time.Time
}

// getFreeCount returns how many optional subflows the sessions may add.
func (p *Pool) getFreeCount() int {
	capacity := p.getCapacity()
	if last := p.lastShortage.Load(); last != nil && time.Now().Before(last.expiry) {
		capacity = min(capacity, last.capacity)
	}
	return capacity - int(p.connectionCount.Load())
}

// CheckConnectionShortage follows a dial of the process that has failed or is slow. Its server may be down. So the pool
// dials one that is answering, and closes half of each session's data subflows if that fails too. It does not block.
func (p *Pool) CheckConnectionShortage() {
	if !p.isCheckingShortage.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer p.isCheckingShortage.Store(false)
		var working *clientSession
		p.visitSessions(func(current *clientSession) {
			if len(current.dataSubflows) > 1 && current.isAnswering() {
				working = current
			}
		})
		if working == nil {
			return
		}
		ctx, cancel := context.WithTimeout(working.ctx, SlowDialDuration)
		defer cancel()
		if connection, err := working.route.Dial(ctx, false); err == nil {
			_ = connection.Close()
		} else {
			var isAnswering bool
			if working.withLock(func() { isAnswering = working.isAnswering() }); isAnswering {
				p.halveSessions()
			}
		}
		<-ctx.Done() // This bounds the rate of checks.
	}()
}

// isAnswering requires c.mutex.
func (c *clientSession) isAnswering() bool {
	return c.ctx.Err() == nil && time.Since(c.messageTime) < SlowDialDuration/2
}

func (p *Pool) halveSessions() {
	// No session may grow meanwhile.
	p.lastShortage.Store(&shortage{0, time.Now().Add(shortageLifetime)})
	remainingCount := 0
	p.visitSessions(func(current *clientSession) {
		if current.closeIfIdle(); current.ctx.Err() != nil {
			return
		}
		current.cancelOptionalDials()
		current.optionalContext, current.cancelOptionalDials = context.WithCancel(current.ctx)
		for _, removed := range slices.Clone(current.dataSubflows[(len(current.dataSubflows)+1)/2:]) {
			current.removeSubflow(removed)
			current.plannedSubflowCount--
			go func() { _ = removed.connection.Close() }()
		}
		current.dispatchFrames()
		remainingCount += 1 + len(current.dataSubflows)
	})
	p.lastShortage.Store(&shortage{remainingCount, time.Now().Add(shortageLifetime)})
}
