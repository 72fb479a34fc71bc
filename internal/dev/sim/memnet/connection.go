package memnet

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

// windowSize is the number of unread bytes from which a write blocks.
const windowSize = 4 << 20

// Connection is a handle for faults on one connection. The client is the side that dialed.
type Connection struct {
	network        *Network
	client, server *endpoint
	// isHeld keeps the client's later writes from the server.
	isHeld bool
	// isSevered has reset the client's side without the server's knowledge.
	isSevered bool
}

// segment is one write. Without data, it is the end of the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
	isHeld      bool
}

// endpoint is one side of a Connection.
type endpoint struct {
	*Connection
	host    *Host
	peer    *endpoint
	address netip.AddrPort
	// inbound is what the peer has written and this side has not read.
	inbound                     []segment
	inboundSize                 int
	isClosed, isWriteClosed     bool
	readDeadline, writeDeadline time.Time
	readable, writable          signal
}

func newConnection(client *Host, bound *listener) *Connection {
	c := &Connection{network: client.network}
	c.client = &endpoint{Connection: c, host: client, address: client.allocateAddress()}
	c.server = &endpoint{Connection: c, host: bound.host, address: bound.address, peer: c.client}
	c.client.peer = c.server
	c.network.connections[c] = true
	return c
}

// GetClient returns the host that has dialed, and its port.
func (c *Connection) GetClient() (*Host, uint16) { return c.client.host, c.client.address.Port() }

// GetServer returns the host that has accepted the connection.
func (c *Connection) GetServer() *Host { return c.server.host }

// HoldRequests stalls what the client writes from now on, until ReleaseRequests.
func (c *Connection) HoldRequests() { c.network.applyChange(func() { c.isHeld = true }) }

// ReleaseRequests delivers the held bytes, also after SeverClient.
func (c *Connection) ReleaseRequests() { c.network.applyChange(func() { c.isHeld = false }) }

// SeverClient resets the client's side, as a middlebox does. The server still receives what the client has
// written, but no end of the stream, and its replies are lost.
func (c *Connection) SeverClient() { c.network.applyChange(func() { c.isSevered = true }) }

func (c *Connection) wakeAll() {
	for _, side := range []*endpoint{c.client, c.server} {
		side.readable.wakeAll()
		side.writable.wakeAll()
	}
}

// checkUsable returns the error of an operation with deadline.
func (e *endpoint) checkUsable(operation string, deadline time.Time) error {
	var cause error
	switch {
	case e.isClosed:
		cause = net.ErrClosed
	case e.isSevered && e == e.client:
		cause = syscall.ECONNRESET
	case !deadline.IsZero() && !time.Now().Before(deadline):
		cause = os.ErrDeadlineExceeded
	default:
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Err: cause}
}

// getNextArrival returns when the first inbound segment is readable, or zero if there is none or it is stalled.
func (e *endpoint) getNextArrival() time.Time {
	if len(e.inbound) == 0 || e.inbound[0].isHeld && e.isHeld || e.host.isPaused || e.peer.host.isPaused ||
		e.network.isStalled != nil && e.network.isStalled(e.Connection) ||
		e.network.conditions.Cuts[wan.Path{From: e.peer.host.Site, To: e.host.Site}] {
		return time.Time{}
	}
	return e.inbound[0].arrivalTime
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !time.Now().Before(instant) }

func (e *endpoint) Read(buffer []byte) (size int, _ error) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	for {
		if err := e.checkUsable("read", e.readDeadline); err != nil || len(buffer) == 0 {
			return 0, err
		}
		if hasPassed(e.getNextArrival()) {
			break
		}
		e.readable.waitUnlocked(&e.network.mutex, nil, e.readDeadline, e.getNextArrival())
	}
	for size < len(buffer) && hasPassed(e.getNextArrival()) && e.inbound[0].data != nil {
		first := &e.inbound[0]
		copiedSize := copy(buffer[size:], first.data)
		size += copiedSize
		if first.data = first.data[copiedSize:]; len(first.data) == 0 {
			*first, e.inbound = segment{}, e.inbound[1:]
		}
	}
	if size == 0 {
		return 0, io.EOF
	}
	e.inboundSize -= size
	e.peer.writable.wakeAll()
	return size, nil
}

func (e *endpoint) Write(data []byte) (int, error) {
	if e.host.ObserveWrite != nil {
		e.host.ObserveWrite(e.Connection, len(data))
	}
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	if e == e.client && slices.Contains(e.network.conditions.UnrelayedSites, e.host.Site) && wan.IsCoreTunnel(bufio.NewReader(bytes.NewReader(data))) {
		e.isSevered = true
	}
	for {
		if err := e.checkUsable("write", e.writeDeadline); err != nil || len(data) == 0 {
			return 0, err
		}
		// A closed peer answers with a reset, which travels like the end of its stream.
		var resetTime time.Time
		if e.peer.isClosed && !e.isSevered && !e.getNextArrival().IsZero() {
			resetTime = e.inbound[len(e.inbound)-1].arrivalTime
		}
		if e.isWriteClosed || hasPassed(resetTime) {
			return 0, &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
		}
		if e.peer.inboundSize < windowSize {
			e.sendSegment(bytes.Clone(data))
			return len(data), nil
		}
		e.writable.waitUnlocked(&e.network.mutex, nil, e.writeDeadline, resetTime)
	}
}

func (e *endpoint) sendSegment(data []byte) {
	n, from, to := e.network, e.host.Site, e.peer.host.Site
	if e.isSevered {
		return
	}
	if len(e.peer.inbound) == 0 {
		e.peer.readable.wakeAll()
	}
	e.peer.inbound = append(e.peer.inbound, segment{data, time.Now().Add(n.getDelay(from, to)), e.isHeld && e == e.client})
	e.peer.inboundSize += len(data)
	if from != to {
		sender, receiver := n.traffic[from], n.traffic[to]
		sender.SentBytes += uint64(len(data))
		receiver.ReceivedBytes += uint64(len(data))
		n.traffic[from], n.traffic[to] = sender, receiver
	}
}

// CloseWrite is that of net.TCPConn.
func (e *endpoint) CloseWrite() error {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.closeWriteLocked()
	return nil
}

func (e *endpoint) closeWriteLocked() {
	if !e.isWriteClosed {
		e.isWriteClosed = true
		e.sendSegment(nil)
	}
}

func (e *endpoint) Close() error {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.closeLocked()
	return nil
}

func (e *endpoint) closeLocked() {
	e.closeWriteLocked()
	e.isClosed = true
	e.wakeAll()
	if e.peer.isClosed {
		delete(e.network.connections, e.Connection)
	}
}

func (e *endpoint) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(e.address) }
func (e *endpoint) RemoteAddr() net.Addr { return e.peer.LocalAddr() }

func (e *endpoint) SetDeadline(deadline time.Time) error {
	_ = e.SetReadDeadline(deadline) // It cannot fail.
	return e.SetWriteDeadline(deadline)
}

func (e *endpoint) SetReadDeadline(deadline time.Time) error {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.readDeadline = deadline
	e.readable.wakeAll()
	return nil
}

func (e *endpoint) SetWriteDeadline(deadline time.Time) error {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.writeDeadline = deadline
	e.writable.wakeAll()
	return nil
}
