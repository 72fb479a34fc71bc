package multipath

import (
	"sync"
	"time"
)

// activityTimeout is how long a session keeps its share of a link after its last frame.
const activityTimeout = 100 * time.Millisecond

type direction int

const (
	sending direction = iota
	receiving
)

// link divides the declared rate of a site among the sessions of one Pool or Acceptor. It is safe for concurrent use.
type link struct {
	// getBytesPerSecond returns 0 if the rate is unknown.
	getBytesPerSecond func() uint64
	mutex             sync.Mutex
	// activeUntil has the sessions that have recently used each direction.
	activeUntil [2]map[*session]time.Time
}

func newLink(getBytesPerSecond func() uint64) *link {
	return &link{getBytesPerSecond: getBytesPerSecond, activeUntil: [2]map[*session]time.Time{{}, {}}}
}

// claimShare counts user as active for duration. It returns the rate for each active session, or 0 if that is unknown,
// and their number.
func (l *link) claimShare(user *session, way direction, duration time.Duration) (bytesPerSecond float64, sessionCount int) {
	rate, now := l.getBytesPerSecond(), time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	active := l.activeUntil[way]
	if until := now.Add(duration); until.After(active[user]) {
		active[user] = until
	}
	sessionCount = 1
	for other, until := range active {
		if until.Before(now) {
			delete(active, other)
		} else if other != user {
			sessionCount++
		}
	}
	return float64(rate) / float64(sessionCount), sessionCount
}

// getLowerShare treats 0 as unknown.
func getLowerShare(a, b float64) float64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
