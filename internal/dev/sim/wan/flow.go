package wan

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// Flows share a link in segments of segmentDuration, within these sizes.
	segmentDuration = 500 * time.Microsecond
	minSegmentSize  = 4 << 10
	maxSegmentSize  = 256 << 10
	// queueDuration is how far ahead of the link a flow reads, so that a late timer leaves no gap.
	queueDuration = 4 * time.Millisecond
	// maxSegmentsInFlight is a flow's window: at 1 Gbit/s, 16 MB or 128 ms of one-way delay.
	maxSegmentsInFlight = 256
	flushPollInterval   = 100 * time.Millisecond
)

var bufferPool = sync.Pool{New: func() any { return new([maxSegmentSize]byte) }}

// segment is data in flight, or the end of the flow if err is set.
type segment struct {
	data        []byte
	buffer      *[maxSegmentSize]byte // to return to bufferPool, or nil
	err         error
	arrivalTime time.Time
	flushCount  uint64 // of both links, when the segment was queued
}

// forwardFlow carries one direction of a connection. reader reads from input.
func (n *Network) forwardFlow(ctx context.Context, from, to *endpoint, reader io.Reader, input, output *net.TCPConn) {
	inFlight := make(chan segment, maxSegmentsInFlight)
	go n.transmitSegments(ctx, from, to, reader, inFlight)
	var writeErr error
	for next := range inFlight {
		if writeErr == nil {
			if writeErr = n.deliverSegment(ctx, from, to, next, output); writeErr != nil {
				// The receiver is gone. Its last bytes and its end reach the sender through the
				// opposite flow, so only stop reading.
				_ = input.SetReadDeadline(time.Unix(0, 0))
			}
		}
		if next.buffer != nil {
			bufferPool.Put(next.buffer)
		}
	}
}

// transmitSegments reads at the rate of the slower link and stamps each segment's arrival time.
func (n *Network) transmitSegments(ctx context.Context, from, to *endpoint, reader io.Reader, inFlight chan<- segment) {
	defer close(inFlight)
	// A flow that sends little holds no pooled buffer while it is idle.
	smallBuffer := make([]byte, minSegmentSize)
	isBulk := false
	for {
		var next segment
		target := smallBuffer
		if isBulk {
			next.buffer = bufferPool.Get().(*[maxSegmentSize]byte)
			target = next.buffer[:getSegmentSize(from, to)]
		}
		size, readErr := reader.Read(target)
		next.data, next.err, isBulk = target[:size], readErr, size >= minSegmentSize
		if next.buffer == nil {
			next.data = append([]byte(nil), next.data...)
		}
		delay, err := n.waitUntilConnected(ctx, Path{from.name, to.name})
		if err != nil {
			return
		}
		sentTime := time.Now()
		next.flushCount = getFlushCount(from, to)
		if from != to {
			sentTime = getLaterTime(from.uplink.reserveBytes(sentTime, size), to.downlink.reserveBytes(sentTime, size))
			from.uplink.byteCount.Add(uint64(size))
		}
		next.arrivalTime = sentTime.Add(delay)
		inFlight <- next
		if readErr != nil {
			return
		}
		next.sleepUntil(sentTime.Add(-queueDuration), from, to)
	}
}

func (n *Network) deliverSegment(ctx context.Context, from, to *endpoint, next segment, output *net.TCPConn) error {
	next.sleepUntil(next.arrivalTime, from, to)
	if _, err := n.waitUntilConnected(ctx, Path{from.name, to.name}); err != nil {
		return err
	}
	if from != to {
		to.downlink.byteCount.Add(uint64(len(next.data)))
	}
	switch {
	case next.err == nil:
		_, err := output.Write(next.data)
		return err
	case errors.Is(next.err, io.EOF):
		return output.CloseWrite()
	default:
		return output.Close()
	}
}

func getFlushCount(from, to *endpoint) uint64 {
	return from.uplink.flushCount.Load() + to.downlink.flushCount.Load()
}

// sleepUntil returns at deadline, or within flushPollInterval of a flush of the segment's links.
func (s segment) sleepUntil(deadline time.Time, from, to *endpoint) {
	for time.Now().Before(deadline) && s.flushCount == getFlushCount(from, to) {
		time.Sleep(min(time.Until(deadline), flushPollInterval))
	}
}

func getSegmentSize(from, to *endpoint) int {
	size := int64(maxSegmentSize)
	for _, rate := range []int64{from.uplink.bytesPerSecond.Load(), to.downlink.bytesPerSecond.Load()} {
		if rate > 0 {
			size = min(size, rate/int64(time.Second/segmentDuration))
		}
	}
	return int(max(size, minSegmentSize))
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
