package transport

import (
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// On a link that other traffic keeps full, loss-based congestion control leaves one connection a few packets per round
// trip, which is less than Raft needs. BBR does not slow down for a loss. It would starve other traffic during a rescan,
// so a connection between cores uses it only up to lossTolerantBytesPerSecond, and the system's algorithm beyond that.
// See journal/decisions/core-on-full-links.md.
const (
	lossTolerantAlgorithm = "bbr"
	// lossTolerantBytesPerSecond is twice the manifests of 2,000 owners who each save 40 files within 40 s.
	lossTolerantBytesPerSecond = 1_000_000
	// lossTolerantBurstDuration is also how long the system's algorithm stays after a write beyond the rate.
	lossTolerantBurstDuration = 2 * time.Second
)

// lossTolerantConnection selects the congestion control of Conn by the rate of its writes.
type lossTolerantConnection struct {
	net.Conn
	systemAlgorithm string
	setAlgorithm    func(name string) error
	limiter         *rate.Limiter

	mutex sync.Mutex
	// restoreTimer is nil while lossTolerantAlgorithm is in use.
	restoreTimer *time.Timer
}

// newLossTolerantConnection returns connection itself if the algorithm cannot be changed, or needs no change.
func newLossTolerantConnection(connection net.Conn, systemAlgorithm string, setAlgorithm func(name string) error) net.Conn {
	if systemAlgorithm == "" || systemAlgorithm == lossTolerantAlgorithm || setAlgorithm(lossTolerantAlgorithm) != nil {
		return connection
	}
	return &lossTolerantConnection{
		Conn: connection, systemAlgorithm: systemAlgorithm, setAlgorithm: setAlgorithm,
		limiter: rate.NewLimiter(lossTolerantBytesPerSecond, int(lossTolerantBytesPerSecond*lossTolerantBurstDuration.Seconds())),
	}
}

func (c *lossTolerantConnection) Write(data []byte) (int, error) {
	if !c.limiter.AllowN(time.Now(), len(data)) {
		c.useSystemAlgorithm()
	}
	return c.Conn.Write(data)
}

// useSystemAlgorithm lasts for lossTolerantBurstDuration. A timer ends it, because written bytes may still be queued.
func (c *lossTolerantConnection) useSystemAlgorithm() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.restoreTimer != nil {
		c.restoreTimer.Reset(lossTolerantBurstDuration)
		return
	}
	_ = c.setAlgorithm(c.systemAlgorithm) // The connection works with either algorithm.
	c.restoreTimer = time.AfterFunc(lossTolerantBurstDuration, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.restoreTimer = nil
		_ = c.setAlgorithm(lossTolerantAlgorithm)
	})
}
