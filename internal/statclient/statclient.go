// Package statclient makes Catalog.Stat cheap for a busy client. Most of a unary call's cost is its
// HTTP/2 stream, so frequent lookups share one stream, one lookup per message. Whatever that stream
// cannot answer is repeated as a unary call, which waits, is forwarded and fails over. The answers
// are therefore those of Catalog.Stat.
package statclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
)

const (
	// openingCallCount unary calls open a stream, so a single lookup never pays for one.
	openingCallCount = 8
	// streamLifetime ends a stream, which frees an idle one and returns a client to its own site
	// after a failover.
	streamLifetime = 10 * time.Second
	// maxPendingCount bounds the lookups on the stream, which a core answers one after another.
	// Further ones are unary calls, so that slow disk reads run in parallel.
	maxPendingCount = 256
)

// Client is safe for concurrent use. It needs no closing.
type Client struct {
	catalog pb.CatalogClient
	// current is nil while no stream is open.
	current atomic.Pointer[stream]
	// unaryCallCount counts from the end of the last stream.
	unaryCallCount atomic.Uint64
}

// New returns a client that calls catalog.
func New(catalog pb.CatalogClient) *Client { return &Client{catalog: catalog} }

type stream struct {
	rpc pb.Catalog_StreamStatsClient
	// pending has the reply channel of each unanswered request, in order.
	pending chan chan *pb.StatReply

	// sendMutex guards isClosed and the sending side of rpc and pending.
	sendMutex sync.Mutex
	isClosed  bool
}

// Stat is Catalog.Stat.
func (c *Client) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	if current := c.current.Load(); current != nil {
		reply := current.exchangeRequest(ctx, request)
		if err := errcode.FromFailure(reply.GetFailure()); reply != nil && errcode.Get(err) != errcode.Unavailable {
			return reply.Response, err
		}
	} else if c.unaryCallCount.Add(1) == openingCallCount {
		go c.runStream()
	}
	return c.catalog.Stat(ctx, request)
}

// exchangeRequest returns nil if the stream is full or has ended, or if ctx ends.
func (s *stream) exchangeRequest(ctx context.Context, request *pb.StatRequest) *pb.StatReply {
	s.sendMutex.Lock()
	if s.isClosed || len(s.pending) == maxPendingCount {
		s.sendMutex.Unlock()
		return nil
	}
	replies := make(chan *pb.StatReply, 1)
	s.pending <- replies
	_ = s.rpc.Send(request) // A failure also ends Recv, which releases the pending requests.
	s.sendMutex.Unlock()
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
		return nil
	}
}

func (s *stream) closeSending() {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if !s.isClosed {
		s.isClosed = true
		close(s.pending)
		_ = s.rpc.CloseSend() // It never fails.
	}
}

func (c *Client) runStream() {
	defer c.unaryCallCount.Store(0)
	// The core ends the stream after its last reply. The timeout is for one that never does.
	ctx, cancel := context.WithTimeout(context.Background(), 2*streamLifetime)
	defer cancel()
	rpc, err := c.catalog.StreamStats(ctx)
	if err != nil {
		return
	}
	s := &stream{rpc: rpc, pending: make(chan chan *pb.StatReply, maxPendingCount)}
	defer time.AfterFunc(streamLifetime, s.closeSending).Stop()
	c.current.Store(s)
	for {
		reply, err := rpc.Recv()
		if err != nil || len(s.pending) == 0 {
			break
		}
		<-s.pending <- reply
	}
	c.current.Store(nil)
	cancel()
	s.closeSending()
	for replies := range s.pending {
		close(replies)
	}
}
