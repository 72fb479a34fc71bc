package transport

import (
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
)

// minArrivalSize is less than one packet of data, and more than the probes and reports of a session, in bytes.
const minArrivalSize = 512

// arrivalCounter counts the bulk bytes from one peer. A nil one counts nothing.
type arrivalCounter struct {
	creationTime time.Time
	// lastTime and contactTime are in nanoseconds since creationTime.
	size, lastTime, contactTime atomic.Int64
}

func (c *arrivalCounter) addBytes(size int) {
	if c == nil || size <= 0 {
		return
	}
	now := int64(time.Since(c.creationTime))
	c.contactTime.Store(now)
	if size >= minArrivalSize {
		c.size.Add(int64(size))
		c.lastTime.Store(now)
	}
}

// getArrivalCounter returns nil unless protocol carries bulk responses.
func (d *Dialer) getArrivalCounter(peer principal.Principal, protocol string) *arrivalCounter {
	if protocol != protocolBulk && protocol != protocolMultipath && protocol != protocolOptionalSubflow {
		return nil
	}
	counter, _ := d.arrivals.LoadOrStore(peer, &arrivalCounter{creationTime: time.Now()})
	return counter.(*arrivalCounter)
}

// GetArrivals returns what the bulk connections to peer, the Peer of a Target, have received.
func (d *Dialer) GetArrivals(peer principal.Principal) peerhealth.Arrivals {
	value, isKnown := d.arrivals.Load(peer)
	if !isKnown {
		return peerhealth.Arrivals{}
	}
	counter := value.(*arrivalCounter)
	return peerhealth.Arrivals{
		Size: counter.size.Load(), LastTime: counter.creationTime.Add(time.Duration(counter.lastTime.Load())),
		ContactTime: counter.creationTime.Add(time.Duration(counter.contactTime.Load())),
	}
}
