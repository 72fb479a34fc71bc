// Package statclient makes Catalog.Stat cheap for a busy client. Most of a gRPC call's cost is in
// its HTTP/2 stream and in the goroutines that it passes through, so frequent lookups share one
// lookup connection, one lookup per message. Whatever that cannot answer is repeated as a gRPC call,
// which waits, is forwarded and fails over. The answers are therefore those of Catalog.Stat.
package statclient

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/callqueue"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/readpositions"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// openingCallCount gRPC calls open a connection, so a single lookup never pays for one.
	openingCallCount = 8
	// connectionLifetime ends a connection, which frees an idle one and returns a client to its own
	// site after a failover.
	connectionLifetime = 10 * time.Second
	// redialDelay follows a connection that answered nothing.
	redialDelay = time.Second
	// maxPendingCount bounds the lookups on the connection. Further ones are gRPC calls.
	maxPendingCount = 256
	// maxCallCount bounds the gRPC calls of a queue, at a quarter of what a core admits from one user. Without it, the
	// retries of refused calls and the reads of abandoned ones would keep an overloaded core and its client busy.
	maxCallCount = 256
)

// Client is safe for concurrent use. It needs no closing.
type Client struct {
	core    *coreclient.Connection
	catalog pb.CatalogClient
	// reads is nil unless TrackReads was called.
	reads *readpositions.Tracker
	// current is nil while no connection is open.
	current atomic.Pointer[pipeline]
	// unaryCallCount counts from the end of the last connection.
	unaryCallCount atomic.Uint64
	// linearizableCalls wait for other sites, so they must not take the capacity of localCalls.
	localCalls, linearizableCalls callqueue.Queue
}

// New returns a client that calls core.
func New(core *coreclient.Connection) *Client {
	return &Client{core: core, catalog: pb.NewCatalogClient(core)}
}

// TrackReads records the positions of all replies in reads, and returns c. It must precede all calls.
func (c *Client) TrackReads(reads *readpositions.Tracker) *Client {
	c.reads, c.catalog = reads, pb.NewCatalogClient(reads.WrapConnection(c.core))
	return c
}

// pipeline is a connection with numbered requests.
type pipeline struct {
	connection *transport.LookupConnection

	// mutex guards the fields below.
	mutex sync.Mutex
	// pending has the reply channel of each unanswered request, by its number.
	pending    map[uint64]chan *pb.StatReply
	lastNumber uint64
	// queued holds the requests that no write has taken, and spare is the buffer of the last write.
	queued, spare       []byte
	isWriting, isClosed bool
}

// Stat is Catalog.Stat. It sets request.LookupNumber, so concurrent calls must not share request.
func (c *Client) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	if current := c.current.Load(); current != nil {
		reply := current.exchangeRequest(ctx, request)
		if err := errcode.FromFailure(reply.GetFailure()); reply != nil && errcode.Get(err) != errcode.Unavailable {
			c.reads.RecordReply(request.Consistency, reply.ReadPositions)
			return reply.Response, err
		}
	} else if c.unaryCallCount.Add(1) == openingCallCount {
		go c.runPipeline()
	}
	calls := &c.localCalls
	if request.GetConsistency().GetLinearizable() {
		calls = &c.linearizableCalls
	}
	if err := calls.BeginCall(ctx, maxCallCount); err != nil {
		return nil, err
	}
	defer calls.EndCall()
	return c.catalog.Stat(ctx, request)
}

// exchangeRequest returns nil if the pipeline is full or has ended, or if ctx ends.
func (p *pipeline) exchangeRequest(ctx context.Context, request *pb.StatRequest) *pb.StatReply {
	p.mutex.Lock()
	request.LookupNumber = p.lastNumber + 1
	queued, err := transport.AppendMessage(p.queued, request)
	if err != nil || p.isClosed || len(p.pending) == maxPendingCount {
		p.mutex.Unlock()
		return nil
	}
	replies, isWriter := make(chan *pb.StatReply, 1), !p.isWriting
	p.lastNumber++
	p.pending[p.lastNumber] = replies
	p.queued, p.isWriting = queued, true
	p.mutex.Unlock()
	if isWriter {
		runtime.Gosched() // Callers that are about to run share this write.
	}
	if isWriter && p.writeQueued() {
		go func() {
			for p.writeQueued() {
			}
		}()
	}
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
		return nil
	}
}

// writeQueued writes the queued requests, and reports whether more were queued meanwhile. The
// caller must be the one that set p.isWriting.
func (p *pipeline) writeQueued() bool {
	p.mutex.Lock()
	requests := p.queued
	p.queued = p.spare[:0]
	p.mutex.Unlock()
	if _, err := p.connection.Write(requests); err != nil {
		_ = p.connection.Close() // The reader then releases the pending requests.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spare, p.isWriting = requests, len(p.queued) > 0
	return p.isWriting
}

// deliverReply reports whether the request with number was pending.
func (p *pipeline) deliverReply(number uint64, reply *pb.StatReply) bool {
	p.mutex.Lock()
	replies, isPending := p.pending[number]
	delete(p.pending, number)
	p.mutex.Unlock()
	if isPending {
		replies <- reply
	}
	return isPending
}

func (c *Client) runPipeline() {
	if c.receiveReplies() == 0 {
		time.Sleep(redialDelay)
	}
	c.unaryCallCount.Store(0)
}

// receiveReplies opens a connection and serves it until it ends. Requests that are pending then are
// repeated by their callers.
func (c *Client) receiveReplies() (replyCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), connectionLifetime)
	defer cancel()
	connection, err := c.core.DialLookups(ctx)
	if err != nil {
		return 0
	}
	p := &pipeline{connection: connection, pending: map[uint64]chan *pb.StatReply{}}
	c.current.Store(p)
	for ; ; replyCount++ {
		reply := &pb.StatReply{}
		if connection.ReadMessage(reply) != nil || !p.deliverReply(cmp.Or(reply.LookupNumber, uint64(replyCount)+1), reply) {
			break
		}
	}
	c.current.Store(nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, replies := range p.pending {
		close(replies)
	}
	return replyCount
}
