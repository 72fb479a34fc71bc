package multipath

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
)

const (
	chunkSize = maxFrameSize
	// recordSize is the payload of a full TLS record, in bytes.
	recordSize = 16 << 10
	// A frame takes at most frameDuration at the pacing rate. Small frames cost CPU time, so one of two records may take
	// three times that, and only sessions below minRecordRate, in bytes per second, use less than one.
	frameDuration = time.Millisecond
	minRecordRate = 1e6
	// A frame is sent again on another subflow if its own has delivered nothing for stallRoundTripCount round trips, which
	// exceeds a fast retransmission, or if it is maxRoundTripCount late. resendSlack is added to both.
	stallRoundTripCount, maxRoundTripCount = 2, 6
	resendSlack                            = 50 * time.Millisecond
	// On a congested path, retransmission timeouts are common, and TCP gets congestedResendDelay more for them.
	congestedResendDelay = time.Second
)

// chunk holds written bytes of a stream. Its references are its stream, each unacknowledged frame and each frame that a
// subflow has yet to write. It is guarded by the session's mutex.
type chunk struct {
	buffer         []byte
	referenceCount int
}

// frame is a piece of a stream.
type frame struct {
	chunk            *chunk
	payload          []byte
	stream           *Stream
	offset, sendTime int64
	isResent         bool
}

// getFrameSize returns the largest payload for selected. A stream advances only by whole frames, so they are small until
// the subflow's window shows that it is fast. They grow with the queue that the controller keeps. It requires s.mutex.
func (s *session) getFrameSize(selected *subflow) int {
	if s.controller.rate < minRecordRate || selected.windowSize < 2*recordSize {
		return minFrameSize - maxHeaderSize
	}
	size := int(s.controller.rate * frameDuration.Seconds())
	if !s.controller.loss.mayHaveLoss {
		size *= int(deepTargetDelay / targetDelay)
	}
	size = min(max(size, min(3*size, 2*recordSize)), int(selected.windowSize/4), maxFrameSize)
	return max(size/recordSize, 1)*recordSize - maxHeaderSize
}

// takeFrame returns the next frame for selected, with one reference to its chunk. It requires s.mutex.
func (s *session) takeFrame(selected *subflow) frame {
	if len(s.overdueFrames) > 0 {
		next := s.overdueFrames[0]
		s.overdueFrames = slices.Delete(s.overdueFrames, 0, 1)
		return next
	}
	stream := s.readyStreams[0]
	first := stream.chunks[0]
	start := int((stream.writtenSize - stream.queuedSize) % chunkSize)
	end := min(start+s.getFrameSize(selected), len(first.buffer))
	if len(first.buffer)-end < minFrameSize/2 {
		end = len(first.buffer)
	}
	next := frame{chunk: first, payload: first.buffer[start:end], stream: stream, offset: stream.writtenSize - stream.queuedSize}
	if end == chunkSize {
		stream.chunks = slices.Delete(stream.chunks, 0, 1)
	} else {
		first.referenceCount++
	}
	stream.queuedSize, stream.progressTime = stream.queuedSize-int64(end-start), time.Now()
	if s.readyStreams = s.readyStreams[1:]; stream.isReady() {
		s.readyStreams = append(s.readyStreams, stream)
	}
	if stream.queuedSize <= s.getQueueLimit()/2 {
		stream.changed.Broadcast()
	}
	return next
}

// queueBytes copies the start of data into the last chunk or a new one. It requires the session's mutex.
func (s *Stream) queueBytes(data []byte) int {
	if s.queuedSize == 0 {
		s.session.readyStreams = append(s.session.readyStreams, s)
	}
	if s.writtenSize%chunkSize == 0 {
		s.chunks = append(s.chunks, &chunk{buffer: bufferpool.Get(chunkSize)[:0], referenceCount: 1})
		s.session.addChunks(1)
	}
	last := s.chunks[len(s.chunks)-1]
	size := min(len(data), chunkSize-len(last.buffer))
	last.buffer = append(last.buffer, data[:size]...)
	s.writtenSize, s.queuedSize = s.writtenSize+int64(size), s.queuedSize+int64(size)
	return size
}

// discardChunks requires s.mutex.
func (s *session) discardChunks(stream *Stream) {
	for _, unsent := range stream.chunks {
		s.releaseChunk(unsent)
	}
	for _, refused := range stream.refusedFrames {
		s.releaseChunk(refused.chunk)
	}
	stream.chunks, stream.refusedFrames, stream.queuedSize = nil, nil, 0
	s.readyStreams = slices.DeleteFunc(s.readyStreams, func(other *Stream) bool { return other == stream })
}

// findOverdueFrames queues the frames again that TCP's retransmission timeout, or a collapsed congestion window, is holding
// back. Each would block its stream, and soon the whole window of that. arrivedTime is the send time of the last frames
// that the receiver could have reported. It requires s.mutex.
func (s *session) findOverdueFrames(arrivedTime int64) {
	roundTrip := s.controller.roundTrip + s.controller.queueDelay
	if s.isCongested(time.Now()) {
		arrivedTime -= congestedResendDelay.Microseconds()
	}
	stallLimit := arrivedTime - (stallRoundTripCount*roundTrip + resendSlack).Microseconds()
	lateLimit := arrivedTime - (maxRoundTripCount*roundTrip + resendSlack).Microseconds()
	var stalled []*subflow
	for _, current := range s.dataSubflows {
		if len(current.unacknowledged) > 0 {
			if oldestTime := current.unacknowledged[0].sendTime; oldestTime <= lateLimit || max(oldestTime, current.lastDeliveryTime) <= stallLimit {
				stalled = append(stalled, current)
			}
		}
	}
	if 2*len(stalled) > len(s.dataSubflows) {
		return // The path is slow, and more frames would only add to its load.
	}
	for _, current := range stalled {
		current.isStalled = true
		for index := range current.unacknowledged {
			if held := &current.unacknowledged[index]; !held.isResent && s.streams[held.stream.id] != nil {
				held.isResent = true
				held.chunk.referenceCount++
				s.overdueFrames = append(s.overdueFrames, *held)
			}
		}
	}
}

// releaseFrame follows the acknowledgement of delivered, which then need not be sent again. It requires s.mutex.
func (s *session) releaseFrame(delivered frame) {
	s.releaseChunk(delivered.chunk)
	if !delivered.isResent {
		return
	}
	isCopy := func(other frame) bool { return other.stream == delivered.stream && other.offset == delivered.offset }
	if index := slices.IndexFunc(s.overdueFrames, isCopy); index >= 0 {
		s.overdueFrames = slices.Delete(s.overdueFrames, index, index+1)
		s.releaseChunk(delivered.chunk)
	}
}

// writeFrames returns when the session has ended, or current has failed.
func (s *session) writeFrames(current *subflow) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		for len(current.unwritten) == 0 && s.ctx.Err() == nil && !current.isFailed {
			current.framesAdded.Wait()
		}
		if s.ctx.Err() != nil || current.isFailed {
			return context.Cause(s.ctx)
		}
		count, size := 0, 0
		for ; count < len(current.unwritten) && size < maxFrameSize/2; count++ {
			size += maxHeaderSize + len(current.unwritten[count].payload)
		}
		frames := current.unwritten[:count]
		for _, next := range frames {
			current.acknowledgeableSize += int64(len(next.payload))
		}
		s.mutex.Unlock()
		buffer := bufferpool.Get(size)[:0]
		for _, next := range frames {
			header := message{kind: kindFrame, id: next.stream.id, offset: next.offset, size: int64(len(next.payload)), time: s.getTimestamp()}
			buffer = append(header.appendTo(buffer), next.payload...)
		}
		_, err := current.connection.Write(buffer)
		bufferpool.Put(buffer)
		s.mutex.Lock()
		if err != nil {
			return connectionError{err}
		}
		s.releaseUnwritten(current, count)
	}
}

// releaseUnwritten removes the first count frames that current has to write. It requires s.mutex.
func (s *session) releaseUnwritten(current *subflow, count int) {
	for _, written := range current.unwritten[:count] {
		s.releaseChunk(written.chunk)
	}
	current.unwritten = slices.Delete(current.unwritten, 0, count)
}
