package writer

import (
	"maps"
	"sync"
	"time"
)

// An agent's early connections to all stores save it two round trips, unless its upload waits for others. So none is
// told the stores while more than maxPreconnectingCount have asked within preconnectInterval.
const (
	maxPreconnectingCount = 3
	preconnectInterval    = 2 * time.Second
)

// preconnectLimiter is safe for concurrent use.
type preconnectLimiter struct {
	mutex sync.Mutex
	// requestTimes is indexed by publisher ID.
	requestTimes map[uint64]time.Time
}

// allowPreconnect records a request, and reports whether the agent should connect to the stores before its reservation.
func (l *preconnectLimiter) allowPreconnect(publisherID uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.requestTimes == nil {
		l.requestTimes = map[uint64]time.Time{}
	}
	maps.DeleteFunc(l.requestTimes, func(_ uint64, requestTime time.Time) bool { return time.Since(requestTime) > preconnectInterval })
	l.requestTimes[publisherID] = time.Now()
	return len(l.requestTimes) <= maxPreconnectingCount
}
