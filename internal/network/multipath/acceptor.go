package multipath

import (
	"bufio"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"net"
	"sync"
	"time"
)

const (
	// serverIdleTimeout lets every client close first. Those of earlier releases do so after 90 s.
	serverIdleTimeout = 3 * time.Minute
	// helloTimeout bounds the first message of a subflow.
	helloTimeout = 30 * time.Second
	// A client without valid credentials can open enough streams to receive its refusals, and hold as much memory as in one socket.
	maxUnidentifiedStreamCount, maxUnidentifiedBufferedSize = 32, minStreamWindow
)

// Peer is the client of a subflow.
type Peer struct {
	// Name is equal for all subflows of a session.
	Name string
	// IsIdentified is false if the client has no valid credentials.
	IsIdentified bool
}

type sessionKey struct {
	peerName string
	id       sessionID
}

// Acceptor is the server's end of its sessions. It is safe for concurrent use.
type Acceptor struct {
	link         *link
	acceptStream func(protocol int64, stream *Stream)

	mutex    sync.Mutex
	sessions map[sessionKey]*session
	// peerUsages has the peers that have a session or hold memory. All unidentified ones count as one.
	peerUsages map[Peer]*usage
	totalUsage usage
	limits     memoryLimits
}

// NewAcceptor returns an acceptor that calls acceptStream on a new goroutine for each stream, which that must close.
// getBytesPerSecond returns the declared rate of the server's link, or 0.
func NewAcceptor(getBytesPerSecond func() uint64, acceptStream func(protocol int64, stream *Stream)) *Acceptor {
	return &Acceptor{
		link: newLink(getBytesPerSecond), acceptStream: acceptStream, sessions: map[sessionKey]*session{}, peerUsages: map[Peer]*usage{},
		limits: memoryLimits{maxSessionMemorySize, maxPeerMemorySize, maxTotalMemorySize},
	}
}

// ServeSubflow returns when connection has failed, or with the error of its session. The end of ctx ends that session.
// The caller closes connection.
func (a *Acceptor) ServeSubflow(ctx context.Context, connection net.Conn, peer Peer) error {
	reader := newReader(connection)
	id, hello, err := readHello(ctx, connection, reader)
	if err != nil {
		return err
	}
	current := a.findSession(ctx, sessionKey{peer.Name, id}, peer, hello)
	var added *subflow
	current.withLock(func() {
		if current.subflows[hello.id] == nil {
			current.raisePlannedCount(hello.size)
			current.peerShare = float64(max(hello.offset, 0))
			added = current.addSubflow(connection, hello.id)
		}
	})
	if added == nil {
		return hello.newError("repeats a subflow")
	}
	current.runSubflow(added, reader, nil)
	return context.Cause(current.ctx)
}

func readHello(ctx context.Context, connection net.Conn, reader *bufio.Reader) (id sessionID, hello message, err error) {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	if _, err = io.ReadFull(reader, id[:]); err == nil {
		hello, err = readMessage(reader)
	}
	if !stop() {
		return id, hello, errors.Join(ctx.Err(), err)
	}
	if err == nil && (hello.kind != kindHello || hello.id > maxSubflowIndex) {
		err = hello.newError("does not begin a subflow")
	}
	return id, hello, err
}

// findSession creates the session if this is the first of its subflows to arrive.
func (a *Acceptor) findSession(ctx context.Context, key sessionKey, peer Peer, hello message) *session {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if current := a.sessions[key]; current != nil {
		return current
	}
	if !peer.IsIdentified {
		peer = Peer{}
	}
	if a.peerUsages[peer] == nil {
		a.peerUsages[peer] = &usage{}
	}
	peerUsage := a.peerUsages[peer]
	peerUsage.sessionCount++
	options := sessionOptions{
		account: &account{limits: a.limits, peer: peerUsage, total: &a.totalUsage},
		link:    a.link, idleTimeout: serverIdleTimeout, maxStreamCount: maxUnidentifiedStreamCount, maxBufferedSize: maxUnidentifiedBufferedSize,
		acceptStream: func(stream *Stream) { go a.acceptStream(hello.time, stream) },
	}
	if peer.IsIdentified {
		options.maxStreamCount, options.maxBufferedSize = 4*maxClientStreamCount, math.MaxInt64
	}
	current := newSession(ctx, options)
	a.sessions[key] = current
	context.AfterFunc(current.ctx, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.sessions, key)
		peerUsage.sessionCount--
		maps.DeleteFunc(a.peerUsages, func(_ Peer, held *usage) bool { return held.sessionCount == 0 && held.memorySize.Load() == 0 })
	})
	return current
}
