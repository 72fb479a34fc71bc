// Package bandwidth keeps the repair traffic of a site within its budget. The site's stores and
// agents share one link, so they all draw on token buckets at the site's core.
package bandwidth

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// DefaultLinkBytesPerSecond applies to a site that declares no rate.
const DefaultLinkBytesPerSecond = 125_000_000

// requestTimeout bounds a request with its retries. It covers the failover to another core.
const requestTimeout = 20 * time.Second

const (
	// A peer has failed after baseIdleTimeout, plus the time that its site's budget needs for
	// the requests of other stores, which are at most about maxQueuedBytes.
	baseIdleTimeout = 30 * time.Second
	maxQueuedBytes  = 512 << 20
)

// maxWaitingBytes keeps a node from booking the link far ahead. A grant keeps its time when the rate then falls for
// foreground traffic.
const maxWaitingBytes = 2 * PieceSize

// GetIdleTimeout returns the time without a byte after which a peer with the given repair budget has failed.
func GetIdleTimeout(budgetBytesPerSecond uint64) time.Duration {
	return baseIdleTimeout + time.Duration(maxQueuedBytes/budgetBytesPerSecond)*time.Second
}

// Limiter paces the repair traffic of one node. Each wait costs one call inside the site, so pieces
// of 256 KiB to 1 MiB suit it. It is safe for concurrent use.
type Limiter struct {
	client      pb.RepairClient
	receiveRate atomic.Uint64
	// sending and receiving bound the bytes that wait for a grant or for its start.
	sending, receiving *semaphore.Weighted
}

// NewLimiter returns a limiter that asks core.
func NewLimiter(core grpc.ClientConnInterface) *Limiter {
	return &Limiter{
		client: pb.NewRepairClient(core), sending: semaphore.NewWeighted(maxWaitingBytes), receiving: semaphore.NewWeighted(maxWaitingBytes),
	}
}

// WaitToSend returns when the caller may send byteCount bytes to another site.
func (l *Limiter) WaitToSend(ctx context.Context, byteCount int) error {
	return l.waitForGrant(ctx, l.sending, &pb.AcquireBandwidthRequest{SendBytes: uint64(byteCount)})
}

// WaitToReceive returns when the caller may request byteCount bytes from another site.
func (l *Limiter) WaitToReceive(ctx context.Context, byteCount int) error {
	return l.waitForGrant(ctx, l.receiving, &pb.AcquireBandwidthRequest{ReceiveBytes: uint64(byteCount)})
}

// GetReceiveRate returns the bytes per second of the site's downlink at the last grant, or 0 if that is unknown.
func (l *Limiter) GetReceiveRate() uint64 { return l.receiveRate.Load() }

func (l *Limiter) waitForGrant(ctx context.Context, waiting *semaphore.Weighted, request *pb.AcquireBandwidthRequest) error {
	weight := int64(min(request.SendBytes+request.ReceiveBytes, maxWaitingBytes))
	if err := waiting.Acquire(ctx, weight); err != nil {
		return context.Cause(ctx)
	}
	defer waiting.Release(weight)
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := l.client.AcquireBandwidth(requestContext, request)
	if err == nil {
		l.receiveRate.Store(response.ReceiveBytesPerSecond)
	}
	if err != nil || response.DelayNs <= 0 {
		return err
	}
	return timing.Sleep(ctx, time.Duration(response.DelayNs))
}
