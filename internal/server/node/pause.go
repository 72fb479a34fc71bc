package node

import (
	"sync"
	"time"
)

const (
	pauseCheckInterval = 250 * time.Millisecond
	// minPauseDuration exceeds the scheduling delays of a busy machine.
	minPauseDuration = 2 * time.Second
)

// pauseCounter counts the times that this process did not run. It is safe for concurrent use.
type pauseCounter struct {
	mutex     sync.Mutex
	lastCheck time.Time
	count     uint64
}

// countPauses must be called once per pauseCheckInterval, or more often.
func (c *pauseCounter) countPauses() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if !c.lastCheck.IsZero() && now.Sub(c.lastCheck) >= minPauseDuration {
		c.count++
	}
	c.lastCheck = now
	return c.count
}
