// Package multipath carries byte streams between two processes over many connections at once, under one pacing rate.
//
// Loss limits one TCP connection to about 1.2 × MSS / (RTT × √loss), which is 7 Mbit/s at 60 ms and 0.1%. A session
// therefore cuts its streams into frames, and spreads those over as many connections, its subflows, as the path needs.
// Many connections would displace other traffic, so the sender paces them together, and slows down as soon as a queue
// forms on the path. The ends measure that queue themselves, which needs no privilege and works through relays and proxies.
//
// The client opens all subflows and streams. Subflow 0 carries only control messages, which therefore never wait behind
// frames. A frame that a subflow holds back or loses is sent again on another, and the client replaces a failed subflow.
// The failure of subflow 0 ends the session with all its streams. Authentication and encryption are those of the subflows.
package multipath

import (
	"bufio"
	"encoding/binary"
	"fmt"
)

// sessionID begins each subflow, and a message of kindHello follows it. It is random and secret.
type sessionID [16]byte

// A message is its kind in one byte, and the four numbers as signed varints. Times are microseconds on the clock of the
// end that has taken them, so a delay includes the constant offset between the two clocks.
type message struct {
	kind                   byte
	id, offset, size, time int64
}

const (
	// kindHello: id is the subflow's index, offset the client's share of its downlink in bytes per second, size the
	// number of subflows that it is opening, and time the session's protocol.
	kindHello = iota
	// kindFrame: size bytes follow, which belong at offset of stream id, and were sent at time. It opens all streams up to id.
	kindFrame
	// kindProbe was sent at time. The next follows after about size microseconds, unless that is 0.
	kindProbe
	// kindAcknowledgement: size further bytes have arrived on subflow id, the last of them after a delay of time.
	// offset is their lossReport.
	kindAcknowledgement
	// kindReport was sent at time. Since the last one, id probes have arrived, and offset was the least delay of any
	// message. size is its sender's share of its downlink.
	kindReport
	// kindCredit permits the bytes of stream id before offset. After a lower one, that is the frames that begin before it.
	kindCredit
	// kindEnd: the server's side of stream id ends at offset.
	kindEnd
	// kindReset: the client has closed stream id.
	kindReset
	// kindGrowth asks the client for size data subflows.
	kindGrowth
	// kindRefusal: the server has discarded frames of stream id from offset on. It precedes their acknowledgements.
	kindRefusal
	// kindPlan: the client is opening further data subflows, and will then have size.
	kindPlan
)

const (
	maxHeaderSize              = 1 + 4*binary.MaxVarintLen64
	minFrameSize, maxFrameSize = 4 << 10, 256 << 10
)

func (m message) appendTo(buffer []byte) []byte {
	buffer = append(buffer, m.kind)
	for _, number := range [...]int64{m.id, m.offset, m.size, m.time} {
		buffer = binary.AppendVarint(buffer, number)
	}
	return buffer
}

func readMessage(reader *bufio.Reader) (m message, err error) {
	m.kind, err = reader.ReadByte()
	for _, number := range [...]*int64{&m.id, &m.offset, &m.size, &m.time} {
		if err == nil {
			*number, err = binary.ReadVarint(reader)
		}
	}
	if err != nil {
		return m, connectionError{err}
	} else if m.id < 0 || m.size < 0 {
		return m, m.newError("has a negative number")
	}
	return m, nil
}

func (m message) newError(problem string) error {
	return fmt.Errorf("multipath message of kind %d with ID %d, offset %d and size %d %s", m.kind, m.id, m.offset, m.size, problem)
}
