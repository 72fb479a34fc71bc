package packetnet

import (
	"sync"
	"sync/atomic"
	"time"
)

type packet struct {
	buffer [maxPacketSize]byte
	size   int
	// eventTime is when the packet leaves its current stage.
	eventTime time.Time
}

var packetPool = sync.Pool{New: func() any { return new(packet) }}

func releasePacket(finished *packet, counter *atomic.Uint64) {
	counter.Add(1)
	packetPool.Put(finished)
}

// dropTailQueue computes the departure times of a bounded FIFO queue. An idle queue earns no credit.
type dropTailQueue struct {
	maxDelay time.Duration
	// idleTime is when the transmission of the last admitted packet ends.
	idleTime time.Time
}

// admitPacket advances next.eventTime from its arrival to its departure, or returns false if the queue is full.
// Calls must be in the order of arrival. A rate of 0 is unshaped.
func (q *dropTailQueue) admitPacket(next *packet, bytesPerSecond int64) bool {
	if bytesPerSecond == 0 {
		return true
	}
	delay := max(q.idleTime.Sub(next.eventTime), 0)
	if delay > q.maxDelay {
		return false
	}
	next.eventTime = next.eventTime.Add(delay + time.Duration(next.size)*time.Second/time.Duration(bytesPerSecond))
	q.idleTime = next.eventTime
	return true
}

// packetHeap implements heap.Interface, ordered by eventTime.
type packetHeap []*packet

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].eventTime.Before(h[j].eventTime) }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(value any)    { *h = append(*h, value.(*packet)) }

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
