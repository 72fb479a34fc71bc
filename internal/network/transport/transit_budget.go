package transport

import (
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// minTransitBytes exempts smaller messages, which the number of calls bounds. gRPC does not replay a larger one by itself.
	minTransitBytes = 256 << 10
	// maxTransitBytes bounds the messages of one user or agent that have begun to arrive, and are not complete.
	maxTransitBytes = 2 * maxHeldBytesPerUser

	// messagePrefixSize bytes, a flag and a length, precede each gRPC message.
	messagePrefixSize = 5
)

// The types, flags and error codes of HTTP/2 frames.
const (
	frameData, frameHeaders, frameReset = 0, 1, 3
	flagEndStream, flagPadded           = 1, 8
	errorRefusedStream                  = 7
)

type frameHeader [frameHeaderSize]byte

func (h *frameHeader) getPayloadSize() int    { return int(h[0])<<16 | int(h[1])<<8 | int(h[2]) }
func (h *frameHeader) getType() byte          { return h[3] }
func (h *frameHeader) hasFlag(flag byte) bool { return h[4]&flag != 0 }
func (h *frameHeader) getStreamID() uint32    { return binary.BigEndian.Uint32(h[5:]) &^ (1 << 31) }

func encodeRefusal(streamID uint32) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0, 0, 4, frameReset, 0}, streamID), 0, 0, 0, errorRefusedStream)
}

// transitBudget bounds what gRPC buffers before requestBudget sees a request. Its zero value is empty.
type transitBudget struct {
	// mutex also guards the streams of each transitConnection.
	mutex        sync.Mutex
	bytesByOwner map[owner]int
}

// addBytes returns false, and changes nothing, if the result would exceed maxTransitBytes.
func (b *transitBudget) addBytes(sender owner, sizeBytes int) bool {
	if b.bytesByOwner == nil {
		b.bytesByOwner = map[owner]int{}
	}
	total := b.bytesByOwner[sender] + sizeBytes
	if total == 0 {
		delete(b.bytesByOwner, sender)
	} else if total <= maxTransitBytes {
		b.bytesByOwner[sender] = total
	}
	return total <= maxTransitBytes
}

// transitConnection lies beneath a gRPC server, which has no hook at the length prefix of a message. It charges each message
// there, and resets a stream that exceeds the budget at both ends. The client sees that as unavailable, and retries.
type transitConnection struct {
	*acknowledgingConnection
	budget *transitBudget
	sender owner
	// streams has those on which the client may still send.
	streams map[uint32]*incomingMessage

	// header[:headerSize] is the header, and remainingSize the unread payload, of the current frame or the preface.
	header                    frameHeader
	headerSize, remainingSize int
	paddingSize               int
	// isRefused is set if the stream of the current frame is reset after it.
	isRefused bool
	// unreadData has been scanned, and precedes readErr.
	unreadData []byte
	readErr    error
}

type incomingMessage struct {
	prefix                                  [messagePrefixSize]byte
	prefixSize, remainingSize, chargedBytes int
}

func newTransitConnection(connection *acknowledgingConnection, budget *transitBudget, sender owner) *transitConnection {
	c := &transitConnection{
		acknowledgingConnection: connection, budget: budget, sender: sender, streams: map[uint32]*incomingMessage{},
		headerSize: frameHeaderSize, remainingSize: clientPrefaceSize,
	}
	connection.observeFrame = func(header *frameHeader) {
		if header.getType() == frameReset {
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			c.endStream(header.getStreamID())
		}
	}
	return c
}

func (c *transitConnection) Read(buffer []byte) (int, error) {
	if len(c.unreadData) == 0 && c.readErr == nil {
		count, err := c.acknowledgingConnection.Read(buffer)
		refusals := c.scanFrames(buffer[:count])
		if len(refusals) == 0 {
			return count, err
		}
		c.unreadData, c.readErr = slices.Clone(buffer[:count]), err
		for _, refused := range slices.Backward(refusals) {
			c.unreadData = slices.Insert(c.unreadData, refused.offset, encodeRefusal(refused.streamID)...)
			c.insertFrame(encodeRefusal(refused.streamID))
		}
	}
	count := copy(buffer, c.unreadData)
	if c.unreadData = c.unreadData[count:]; count > 0 {
		return count, nil
	}
	return 0, c.readErr
}

// streamRefusal has the offset of the end of the frame with which a stream exceeded the budget.
type streamRefusal struct {
	streamID uint32
	offset   int
}

func (c *transitConnection) scanFrames(data []byte) (refusals []streamRefusal) {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	for offset := 0; offset < len(data); {
		if c.headerSize < frameHeaderSize {
			size := copy(c.header[c.headerSize:], data[offset:])
			if offset, c.headerSize = offset+size, c.headerSize+size; c.headerSize < frameHeaderSize {
				break
			}
			c.remainingSize, c.paddingSize = c.header.getPayloadSize(), 0
		}
		payload := data[offset:min(len(data), offset+c.remainingSize)]
		c.scanPayload(payload)
		if offset, c.remainingSize = offset+len(payload), c.remainingSize-len(payload); c.remainingSize > 0 {
			break
		}
		if c.isRefused {
			refusals = append(refusals, streamRefusal{c.header.getStreamID(), offset})
		}
		c.finishFrame()
	}
	return refusals
}

// scanPayload takes the next part of the current frame.
func (c *transitConnection) scanPayload(payload []byte) {
	message, remainingSize := c.streams[c.header.getStreamID()], c.remainingSize
	if message == nil || c.header.getType() != frameData || len(payload) == 0 {
		return
	}
	if c.header.hasFlag(flagPadded) && remainingSize == c.header.getPayloadSize() {
		c.paddingSize, payload, remainingSize = int(payload[0]), payload[1:], remainingSize-1
	}
	for payload = payload[:min(len(payload), max(remainingSize-c.paddingSize, 0))]; len(payload) > 0 && !c.isRefused; {
		if message.prefixSize < messagePrefixSize {
			size := copy(message.prefix[message.prefixSize:], payload)
			if payload, message.prefixSize = payload[size:], message.prefixSize+size; message.prefixSize < messagePrefixSize {
				return
			}
			c.chargeMessage(message)
		}
		size := min(len(payload), message.remainingSize)
		if payload, message.remainingSize = payload[size:], message.remainingSize-size; message.remainingSize == 0 {
			c.releaseMessage(message)
		}
	}
}

func (c *transitConnection) chargeMessage(message *incomingMessage) {
	message.remainingSize = int(binary.BigEndian.Uint32(message.prefix[1:]))
	// gRPC itself refuses a message that is too large, with an error that is not retried.
	if size := message.remainingSize; size > minTransitBytes && size <= allRPCLimits[clientLimits].maxMessageSize {
		if c.isRefused = !c.budget.addBytes(c.sender, size); !c.isRefused {
			message.chargedBytes = size
		}
	}
}

func (c *transitConnection) releaseMessage(message *incomingMessage) {
	if message.chargedBytes > 0 {
		c.budget.addBytes(c.sender, -message.chargedBytes)
	}
	*message = incomingMessage{}
}

func (c *transitConnection) finishFrame() {
	switch streamID, frameType := c.header.getStreamID(), c.header.getType(); {
	case c.isRefused, frameType == frameReset, frameType <= frameHeaders && c.header.hasFlag(flagEndStream):
		c.endStream(streamID)
	case frameType == frameHeaders && c.streams != nil && c.streams[streamID] == nil:
		c.streams[streamID] = &incomingMessage{}
	}
	c.headerSize, c.isRefused = 0, false
}

func (c *transitConnection) endStream(streamID uint32) {
	if message := c.streams[streamID]; message != nil {
		c.releaseMessage(message)
		delete(c.streams, streamID)
	}
}

func (c *transitConnection) Close() error {
	c.budget.mutex.Lock()
	for streamID := range c.streams {
		c.endStream(streamID)
	}
	c.streams = nil
	c.budget.mutex.Unlock()
	return c.acknowledgingConnection.Close()
}
