package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// acknowledgementDelay is below half of keepaliveInterval.
	acknowledgementDelay = 4 * time.Second
	frameHeaderSize      = 9
	// clientPrefaceSize bytes precede the first frame of an HTTP/2 client.
	clientPrefaceSize = 24
)

// pingAcknowledgementFrame is an HTTP/2 PING frame with the ACK flag, to which the peer must not respond.
var pingAcknowledgementFrame = [frameHeaderSize + 8]byte{0, 0, 8, 6, 1}

// acknowledgingConnection lies beneath gRPC. It writes a frame within acknowledgementDelay of a read, unless gRPC does.
// The peer's keepalive pings queue behind up to streamWindowSize of its own data, so on a slow link it would
// otherwise close a connection that is making progress.
type acknowledgingConnection struct {
	net.Conn
	isTimerRunning atomic.Bool
	// hasWritten states that a write followed the start of the timer.
	hasWritten atomic.Bool

	writeMutex sync.Mutex
	// header[:headerSize] is the incomplete header, and remainingSize the unwritten payload, of the current frame.
	header                    frameHeader
	headerSize, remainingSize int
	// insertedFrames wait for the end of the current frame.
	insertedFrames []byte
	// observeFrame, if set, is told of each frame that gRPC writes.
	observeFrame func(*frameHeader)
}

func (c *acknowledgingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	// An acknowledgement alone is not acknowledged, so that an idle connection becomes silent.
	if count > len(pingAcknowledgementFrame) && c.isTimerRunning.CompareAndSwap(false, true) {
		c.hasWritten.Store(false)
		time.AfterFunc(acknowledgementDelay, c.acknowledgeRead)
	}
	return count, err
}

func (c *acknowledgingConnection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.hasWritten.Store(true)
	for rest := data; len(rest) > 0; {
		payloadSize := min(c.remainingSize, len(rest))
		copiedSize := copy(c.header[c.headerSize:], rest[payloadSize:])
		c.remainingSize -= payloadSize
		c.headerSize += copiedSize
		if c.headerSize == frameHeaderSize {
			c.headerSize, c.remainingSize = 0, c.header.getPayloadSize()
			if c.observeFrame != nil {
				c.observeFrame(&c.header)
			}
		}
		rest = rest[payloadSize+copiedSize:]
	}
	defer c.flushInsertedFrames()
	return c.Conn.Write(data)
}

// insertFrame writes frame between two of gRPC's.
func (c *acknowledgingConnection) insertFrame(frame []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.insertedFrames = append(c.insertedFrames, frame...)
	c.flushInsertedFrames()
}

func (c *acknowledgingConnection) flushInsertedFrames() {
	if len(c.insertedFrames) > 0 && c.headerSize == 0 && c.remainingSize == 0 {
		_, _ = c.Conn.Write(c.insertedFrames) // After an error, TLS fails gRPC's next write too.
		c.insertedFrames = nil
	}
}

func (c *acknowledgingConnection) acknowledgeRead() {
	defer c.isTimerRunning.Store(false)
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.hasWritten.Load() && c.headerSize == 0 && c.remainingSize == 0 {
		_, _ = c.Conn.Write(pingAcknowledgementFrame[:]) // After an error, TLS fails gRPC's next write too.
	}
}
