package multipath

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
)

const (
	// A stream's window, in bytes, is what its reader has consumed in about the last windowDuration, within these limits.
	// It shrinks while more than minStreamWindow bytes wait for the reader, so a slow one holds no more than in a TCP socket.
	minStreamWindow, maxStreamWindow = 4 << 20, 32 << 20
	windowDuration                   = time.Second
	// creditStep is the least increase of the window that is worth a message, in bytes.
	creditStep = minStreamWindow / 8
	// maxEarlyFrameCount bounds the frames that follow a gap.
	maxEarlyFrameCount = 2 * maxStreamWindow / minFrameSize
	// stallDuration without progress makes a stream that its client then closes a sign of a dead subflow.
	stallDuration = time.Second
)

var errStreamReset = errors.New("the client closed the multipath stream")

// Stream is a reliable byte stream in both directions. It implements net.Conn.
//
// Closing the server's end delivers what it has written. Closing the client's end discards the bytes in transit.
type Stream struct {
	session *session
	id      int64
	// changed wakes Read and Write. All fields below are guarded by the session's mutex.
	changed                          sync.Cond
	readDeadline, writeDeadline      deadline
	isClosed, isWriteClosed, isReset bool
	// expectedSize is set at the client.
	expectedSize int64
	progressTime time.Time

	// chunks end with the queuedSize bytes before writtenSize that are in no frame yet. The peer permits those before sendLimit.
	chunks                             []*chunk
	queuedSize, writtenSize, sendLimit int64
	// refusedFrames are sent again once sendLimit permits them. They are sorted by offset.
	refusedFrames []frame

	// buffers hold the bytes from readSize to receivedSize, after the first readOffset bytes. earlyFrames has later ones by offset.
	buffers                              [][]byte
	readOffset                           int
	earlyFrames                          map[int64][]byte
	readSize, receivedSize, receiveLimit int64
	// creditOffset is the current credit, and receiveLimit the highest so far. refusedOffset is -1 unless a kindRefusal is due.
	creditOffset, refusedOffset int64
	// bufferedSize counts the unread bytes of both.
	bufferedSize int64
	// endOffset is -1 until the peer has ended its side.
	endOffset int64
	// At windowTime readSize was windowOffset, and lastIntervalSize more than one windowDuration earlier.
	windowTime                     time.Time
	windowOffset, lastIntervalSize int64
	windowSize                     int64
}

type deadline struct {
	time  time.Time
	timer *time.Timer
}

func (d *deadline) hasPassed() bool { return !d.time.IsZero() && !time.Now().Before(d.time) }

// addStream requires s.mutex.
func (s *session) addStream() *Stream {
	s.lastStreamID++
	stream := &Stream{
		session: s, id: s.lastStreamID, progressTime: time.Now(), windowTime: time.Now(), earlyFrames: map[int64][]byte{},
		windowSize: minStreamWindow, sendLimit: minStreamWindow, receiveLimit: minStreamWindow, creditOffset: minStreamWindow,
		refusedOffset: -1, endOffset: -1,
	}
	stream.changed.L = &s.mutex
	s.streams[stream.id] = stream
	s.account.addStreams(1)
	return stream
}

// GetConnection returns one subflow of the stream's session, which identifies the peer. It must not be read or written.
func (s *Stream) GetConnection() net.Conn {
	s.session.mutex.Lock()
	defer s.session.mutex.Unlock()
	return s.session.firstConnection
}

// getPeerError requires the session's mutex.
func (s *Stream) getPeerError() error {
	if s.isReset {
		return errStreamReset
	}
	return context.Cause(s.session.ctx)
}

// Read returns the bytes that have arrived in order before it returns an error of the session.
func (s *Stream) Read(p []byte) (size int, _ error) {
	s.session.mutex.Lock()
	defer s.session.mutex.Unlock()
	for {
		switch {
		case s.isClosed:
			return 0, net.ErrClosed
		case s.readDeadline.hasPassed():
			return 0, os.ErrDeadlineExceeded
		case len(s.buffers) > 0:
			for size < len(p) && len(s.buffers) > 0 {
				size += s.consumeBytes(p[size:])
			}
			return size, nil
		case s.readSize == s.endOffset:
			return 0, io.EOF
		case s.getPeerError() != nil:
			return 0, s.getPeerError()
		}
		s.changed.Wait()
	}
}

// consumeBytes requires the session's mutex.
func (s *Stream) consumeBytes(p []byte) int {
	size := copy(p, s.buffers[0][s.readOffset:])
	if s.readOffset += size; s.readOffset == len(s.buffers[0]) {
		bufferpool.Put(s.buffers[0])
		s.buffers[0] = nil
		s.buffers, s.readOffset = s.buffers[1:], 0
	}
	s.readSize += int64(size)
	s.addBufferedSize(-int64(size))
	s.progressTime = time.Now()
	if elapsed := s.progressTime.Sub(s.windowTime); elapsed > windowDuration {
		s.lastIntervalSize = (s.readSize - s.windowOffset) / int64(elapsed/windowDuration)
		s.windowTime, s.windowOffset = s.progressTime, s.readSize
	}
	if s.receivedSize-s.readSize > minStreamWindow {
		s.windowSize -= int64(size / 2)
	} else {
		s.windowSize += int64(size)
	}
	s.setWindow(min(s.windowSize, minStreamWindow+max(s.lastIntervalSize, s.readSize-s.windowOffset)))
	return size
}

// setWindow never takes back what the peer may already send. It requires the session's mutex.
func (s *Stream) setWindow(size int64) {
	s.windowSize = min(max(size, minStreamWindow), maxStreamWindow)
	step := max(creditStep, s.windowSize/16)
	if !s.session.account.canGrantWindow() {
		s.windowSize, step = reservedWindow, reservedWindow/4
	}
	if s.readSize+s.windowSize >= s.creditOffset+step && s.endOffset < 0 {
		s.grantCredit(s.windowSize)
	}
}

// grantCredit permits size bytes beyond those that have been read. It requires the session's mutex.
func (s *Stream) grantCredit(size int64) {
	s.creditOffset = s.readSize + size
	s.receiveLimit = max(s.receiveLimit, s.creditOffset)
	s.announceChange()
}

func (s *Stream) addBufferedSize(size int64) {
	s.bufferedSize += size
	s.session.bufferedSize += size
	s.session.account.addMemory(size)
}

// announceChange requires the session's mutex.
func (s *Stream) announceChange() {
	if !s.isReset {
		s.session.changedStreams[s] = struct{}{}
		s.session.controlChanged.Signal()
	}
}

// Write returns once p is queued. After the server has ended its side, a client's Write blocks when the window is used
// up. An error would race with the reading of the server's last bytes, which usually explain it.
func (s *Stream) Write(p []byte) (size int, _ error) {
	session := s.session
	session.mutex.Lock()
	defer session.mutex.Unlock()
	for {
		switch {
		case s.isClosed || s.isWriteClosed:
			return size, net.ErrClosed
		case s.writeDeadline.hasPassed():
			return size, os.ErrDeadlineExceeded
		case s.getPeerError() != nil:
			return size, s.getPeerError()
		case size == len(p):
			return size, nil
		}
		session.prepareToSend()
		if s.writtenSize >= s.sendLimit || s.queuedSize >= session.getQueueLimit() {
			s.changed.Wait()
			continue
		} else if s.writtenSize%chunkSize == 0 && !session.canAddChunk() {
			session.isChunkAwaited = true
			s.changed.Wait()
			continue
		}
		size += s.queueBytes(p[size:][:min(int64(len(p)-size), s.sendLimit-s.writtenSize)])
		session.dispatchFrames()
	}
}

// handleMessage takes ownership of payload. It requires the session's mutex.
func (s *Stream) handleMessage(next message, payload []byte) error {
	switch next.kind {
	case kindFrame:
		return s.receiveFrame(next, payload)
	case kindCredit:
		s.setSendLimit(next.offset)
	case kindRefusal:
		s.holdFrames(next.offset)
	case kindEnd:
		s.endOffset = next.offset
	case kindReset:
		s.isReset = true
		s.discardReceived()
		s.session.removeStream(s)
	}
	s.changed.Broadcast()
	return nil
}

func (s *Stream) receiveFrame(next message, payload []byte) error {
	switch {
	case s.isClosed || next.offset < s.receivedSize || s.earlyFrames[next.offset] != nil:
		bufferpool.Put(payload)
		return nil
	case next.offset > s.receiveLimit-next.size || s.bufferedSize+next.size > s.receiveLimit-s.readSize ||
		len(s.earlyFrames) == maxEarlyFrameCount || s.session.bufferedSize+next.size > s.session.maxBufferedSize:
		return next.newError("exceeds the receiver's window")
	case next.offset >= s.readSize+reservedWindow && !s.session.account.hasMemory():
		s.refuseFrame(next.offset)
		bufferpool.Put(payload)
		return nil
	}
	s.addBufferedSize(next.size)
	if next.offset > s.receivedSize {
		if len(payload) < minFrameSize/2 {
			defer bufferpool.Put(payload)
			payload = bytes.Clone(payload)
		}
		s.earlyFrames[next.offset] = payload
		return nil
	}
	for ; payload != nil; payload = s.earlyFrames[s.receivedSize] {
		delete(s.earlyFrames, s.receivedSize)
		s.receivedSize += int64(len(payload))
		// Small frames share a buffer.
		if last := len(s.buffers) - 1; last >= 0 && len(payload) <= cap(s.buffers[last])-len(s.buffers[last]) {
			s.buffers[last] = append(s.buffers[last], payload...)
			bufferpool.Put(payload)
		} else {
			s.buffers = append(s.buffers, payload)
		}
	}
	s.changed.Broadcast()
	return nil
}

// discardReceived requires the session's mutex.
func (s *Stream) discardReceived() {
	s.buffers, s.earlyFrames = nil, nil
	s.addBufferedSize(-s.bufferedSize)
}

// CloseWrite ends the server's side of the stream after the bytes that it has written.
func (s *Stream) CloseWrite() error {
	if s.session.acceptStream == nil {
		return errors.ErrUnsupported
	}
	s.session.withLock(func() {
		s.isWriteClosed = true
		s.announceChange()
		s.changed.Broadcast()
	})
	return nil
}

// Close implements net.Conn. The server's end stays in its session until the client has closed too.
func (s *Stream) Close() error {
	_ = s.CloseWrite() // A client resets the stream instead.
	_ = s.SetDeadline(time.Time{})
	session := s.session
	session.mutex.Lock()
	defer session.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	s.isClosed = true
	s.changed.Broadcast()
	if session.acceptStream == nil {
		// The caller's next attempt gets new connections, as it would after closing a TCP connection.
		if len(s.buffers) == 0 && s.receivedSize != s.endOffset && time.Since(s.progressTime) >= stallDuration {
			session.isRetired = true
		}
		session.sendControl(message{kind: kindReset, id: s.id})
		session.removeStream(s)
	}
	s.discardReceived()
	return nil
}

// LocalAddr implements net.Conn.
func (s *Stream) LocalAddr() net.Addr { return s.GetConnection().LocalAddr() }

// RemoteAddr implements net.Conn.
func (s *Stream) RemoteAddr() net.Addr { return s.GetConnection().RemoteAddr() }

// SetDeadline implements net.Conn.
func (s *Stream) SetDeadline(limit time.Time) error {
	return errors.Join(s.SetReadDeadline(limit), s.SetWriteDeadline(limit))
}

// SetReadDeadline implements net.Conn.
func (s *Stream) SetReadDeadline(limit time.Time) error { return s.setDeadline(&s.readDeadline, limit) }

// SetWriteDeadline implements net.Conn.
func (s *Stream) SetWriteDeadline(limit time.Time) error {
	return s.setDeadline(&s.writeDeadline, limit)
}

func (s *Stream) setDeadline(target *deadline, limit time.Time) error {
	s.session.mutex.Lock()
	defer s.session.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	if target.time = limit; target.timer != nil {
		target.timer.Stop()
	}
	if !limit.IsZero() {
		target.timer = time.AfterFunc(time.Until(limit), func() { s.session.withLock(s.changed.Broadcast) })
	}
	return nil
}
