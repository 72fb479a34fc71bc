package multipath

import (
	"context"
	"crypto/rand"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// clientIdleTimeout is short, because a site can have hundreds of agents with a session to each store. A new session
	// costs two round trips, and TCP forgets the congestion windows of an idle one anyway.
	clientIdleTimeout = 5 * time.Second
	// answerTimeout without a report, or without a connection, sends new streams to a new session.
	answerTimeout = 2 * time.Second
	// maxClientStreamCount streams share a session. The server allows more, since it learns of their ends later.
	maxClientStreamCount = 256
	// A session starts with one subflow for each expectedSizePerSubflow of its open streams, but at most one for each
	// assumedSubflowRate of its share, which is that of TCP at 60 ms and 0.1% loss, and at most maxInitialSubflowCount.
	expectedSizePerSubflow = 256 << 10
	assumedSubflowRate     = 800e3
	maxInitialSubflowCount = 32
	// On a shared link, other processes use what a session leaves. There it starts with one subflow for each
	// sharedSizePerSubflow, and grows at most to one for each expectedSizePerSubflow of all streams that it has had.
	sharedSizePerSubflow = 1 << 20
	// planningDelay lets the sessions that a job opens together all count for the shares.
	planningDelay = 5 * time.Millisecond
	// dialRetryDelay follows the failure of an additional subflow.
	dialRetryDelay = 5 * time.Second
)

// Route describes the sessions to one server.
type Route struct {
	// Key is comparable, and identifies the route.
	Key any
	// Protocol tells the server what the streams carry.
	Protocol int64
	// Dial opens an authenticated, encrypted connection, which the server passes to Acceptor.ServeSubflow.
	// The session works without an optional one, so a server that is short of connections should refuse that.
	Dial func(ctx context.Context, isOptional bool) (net.Conn, error)
	// PeerBytesPerSecond is the declared rate of the server's link, or 0.
	PeerBytesPerSecond uint64
	// IsLinkShared states that other processes are using the client's link.
	IsLinkShared bool
}

// Pool is the client's end of its sessions. It is safe for concurrent use.
type Pool struct {
	link *link
	// getCapacity bounds connectionCount, apart from the two connections that each session needs.
	getCapacity        func() int
	connectionCount    atomic.Int64
	lastShortage       atomic.Pointer[shortage]
	isCheckingShortage atomic.Bool

	mutex    sync.Mutex
	sessions map[any]*clientSession
	isClosed bool
}

// NewPool returns an empty pool. getBytesPerSecond returns the declared rate of the client's link, or 0, and getCapacity
// the number of connections from which its sessions no longer grow.
func NewPool(getBytesPerSecond func() uint64, getCapacity func() int) *Pool {
	return &Pool{link: newLink(getBytesPerSecond), getCapacity: getCapacity, sessions: map[any]*clientSession{}}
}

// clientSession opens the subflows of a session. Its fields are guarded by the session's mutex.
type clientSession struct {
	*session
	pool  *Pool
	route Route
	id    sessionID
	// ready is closed once the control subflow and one data subflow exist.
	ready chan struct{}
	// connectedCount includes the subflows that have failed.
	connectedCount, pendingCount int
	failureTime                  time.Time
	// isLinkShared is that of the last stream's route, and requestedSize the sum of all streams' expected sizes.
	isLinkShared  bool
	requestedSize float64
	// optionalContext is that of the dials of optional subflows.
	optionalContext     context.Context
	cancelOptionalDials context.CancelFunc
}

// OpenStream returns a stream on which about expectedSize bytes will move. It waits only if the route has no session.
// The error of Route.Dial is returned unchanged.
func (p *Pool) OpenStream(ctx context.Context, route Route, expectedSize int64) (*Stream, error) {
	current, stream := p.addStream(route, expectedSize)
	select {
	case <-current.ready:
		return stream, nil
	case <-current.ctx.Done():
		ctx = current.ctx
	case <-ctx.Done():
	}
	_ = stream.Close()
	return nil, context.Cause(ctx)
}

func (p *Pool) addStream(route Route, expectedSize int64) (*clientSession, *Stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.sessions[route.Key]; current != nil {
		if stream := current.tryAddStream(route, expectedSize); stream != nil {
			return current, stream
		}
	}
	current := &clientSession{pool: p, route: route, ready: make(chan struct{})}
	_, _ = rand.Read(current.id[:]) // It never fails.
	current.session = newSession(context.Background(), sessionOptions{
		link: p.link, idleTimeout: clientIdleTimeout, maxBufferedSize: math.MaxInt64, requestSubflows: current.addSubflows,
		replaceSubflow: current.redialSubflow,
	})
	current.optionalContext, current.cancelOptionalDials = context.WithCancel(current.ctx)
	p.sessions[route.Key] = current
	context.AfterFunc(current.ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.sessions[route.Key] == current {
			delete(p.sessions, route.Key)
		}
	})
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.peerShare, current.unansweredTime, current.isRetired = float64(route.PeerBytesPerSecond), time.Now(), p.isClosed
	stream := current.startStream(route, expectedSize)
	current.plannedSubflowCount = -1 // One connection is the control subflow.
	current.startDials(2)
	return current, stream
}

// tryAddStream returns nil, and retires the session, if that should take no further stream.
func (c *clientSession) tryAddStream(route Route, expectedSize int64) *Stream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isSilent := !c.unansweredTime.IsZero() && time.Since(c.unansweredTime) > answerTimeout
	if c.ctx.Err() != nil || c.isRetired || isSilent || len(c.streams) == maxClientStreamCount {
		c.retireSession()
		return nil
	}
	return c.startStream(route, expectedSize)
}

// startStream requires c.mutex.
func (c *clientSession) startStream(route Route, expectedSize int64) *Stream {
	c.isLinkShared, c.requestedSize = route.IsLinkShared, c.requestedSize+float64(expectedSize)
	if c.plannedSubflowCount < maxInitialSubflowCount {
		time.AfterFunc(planningDelay, func() { c.withLock(c.addInitialSubflows) })
	}
	if len(c.streams) == 0 {
		c.claimBothDirections()
	}
	stream := c.addStream()
	// A response that a fast link carries within a round trip does not wait for its window to grow.
	share, _ := c.link.claimShare(c.session, receiving, 0)
	stream.setWindow(min(expectedSize+2*creditStep, int64(share*assumedRoundTrip.Seconds())))
	stream.expectedSize = min(expectedSize, maxInitialSubflowCount*sharedSizePerSubflow)
	return stream
}

// claimBothDirections counts the session as active until its first frames can have arrived. It requires c.mutex.
func (c *clientSession) claimBothDirections() {
	duration := activityTimeout + c.controller.roundTrip
	if c.connectedCount == 0 {
		duration += 3 * assumedRoundTrip
	}
	c.link.claimShare(c.session, receiving, duration)
	c.link.claimShare(c.session, sending, duration)
}

// addInitialSubflows requires c.mutex.
func (c *clientSession) addInitialSubflows() {
	uplinkShare, sendingCount := c.claimUplink(0)
	downlinkShare, receivingCount := c.link.claimShare(c.session, receiving, 0)
	rate, sessionCount := getLowerShare(getLowerShare(uplinkShare, downlinkShare), maxRate), max(sendingCount, receivingCount)
	var expectedSize int64
	for _, stream := range c.streams {
		expectedSize += stream.expectedSize
	}
	if c.isLinkShared {
		expectedSize /= sharedSizePerSubflow / expectedSizePerSubflow
	}
	count := min(int(expectedSize/expectedSizePerSubflow), int(math.Ceil(rate/assumedSubflowRate)), maxInitialSubflowCount)
	c.addSubflows(min(count, max(2*maxInitialSubflowCount/sessionCount, 2)))
}

// addSubflows raises the number of data subflows to count, as far as the pool has capacity. It requires c.mutex.
func (c *clientSession) addSubflows(count int) {
	if c.isLinkShared {
		count = int(min(float64(count), c.requestedSize/expectedSizePerSubflow))
	}
	missingCount := count - c.plannedSubflowCount
	if missingCount <= 0 || len(c.streams) == 0 || c.ctx.Err() != nil || time.Since(c.failureTime) < dialRetryDelay {
		return
	}
	freeCount := c.pool.getFreeCount()
	if freeCount < missingCount {
		go c.pool.visitSessions((*clientSession).closeIfIdle)
	}
	c.startDials(max(min(missingCount, freeCount, maxSubflowIndex-c.connectedCount-c.pendingCount), 0))
	if c.connectedCount > 0 {
		c.sendControl(message{kind: kindPlan, size: int64(c.plannedSubflowCount)})
	}
}

// redialSubflow replaces a data subflow that has failed with cause. It requires c.mutex.
func (c *clientSession) redialSubflow(cause error) {
	if c.plannedSubflowCount--; len(c.streams) == 0 || c.connectedCount+c.pendingCount > maxSubflowIndex {
		c.failSession(cause)
		return
	}
	c.startDials(1)
}

// startDials requires c.mutex.
func (c *clientSession) startDials(count int) {
	ctx, isOptional := c.ctx, c.plannedSubflowCount > 0
	if isOptional {
		ctx = c.optionalContext
	}
	c.pendingCount += count
	c.plannedSubflowCount += count
	c.pool.connectionCount.Add(int64(count))
	for range count {
		go c.dialSubflow(ctx, isOptional)
	}
}

// dialSubflow serves one connection. The first that is established becomes the control subflow.
func (c *clientSession) dialSubflow(ctx context.Context, isOptional bool) {
	defer c.pool.connectionCount.Add(-1)
	connection, err := c.route.Dial(ctx, isOptional)
	c.mutex.Lock()
	c.pendingCount--
	if err != nil {
		c.failureTime = time.Now()
		if c.plannedSubflowCount--; len(c.dataSubflows) == 0 && (!isOptional || c.connectedCount >= 2 && c.pendingCount == 0) {
			c.cancel(err)
		}
		c.mutex.Unlock()
		return
	}
	share, _ := c.link.claimShare(c.session, receiving, 0)
	hello := message{kind: kindHello, id: int64(c.connectedCount), offset: int64(share), size: int64(c.plannedSubflowCount), time: c.route.Protocol}
	added := c.addSubflow(connection, hello.id)
	if c.connectedCount++; c.connectedCount == 2 {
		c.unansweredTime = time.Time{}
		c.claimBothDirections()
		close(c.ready)
	}
	c.mutex.Unlock()
	c.runSubflow(added, newReader(connection), hello.appendTo(slices.Clone(c.id[:])))
}

// visitSessions calls visit with the mutex of each session.
func (p *Pool) visitSessions(visit func(*clientSession)) {
	p.mutex.Lock()
	sessions := slices.Collect(maps.Values(p.sessions))
	p.mutex.Unlock()
	for _, current := range sessions {
		current.withLock(func() { visit(current) })
	}
}

// Close ends each session as soon as it has no stream.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.visitSessions((*clientSession).retireSession)
}
