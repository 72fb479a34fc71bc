// Package rebuild obtains the stream of a lost or moving group from other sites: from the owner's
// agent, from the group's present store, or by decoding k other groups.
//
// It stages nothing on disk, needs no key, and keeps to the repair budget of its site. It does not
// verify the result: the caller compares the fragment hashes with the manifest.
package rebuild

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/bufferpool"
	"github.com/fedstore/fedstore/internal/erasure"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/identity"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/placement"
	"github.com/fedstore/fedstore/internal/repair/bandwidth"
	"github.com/fedstore/fedstore/internal/storeclient"
	"github.com/fedstore/fedstore/internal/transport"
	"github.com/fedstore/fedstore/internal/watchdog"
)

const (
	// maxBufferedBytes bounds the chunks in flight: 400 MB/s at a round trip of 150 ms.
	maxBufferedBytes = 64 << 20
	// A peer has failed after baseSilenceTimeout, plus the time that its site's budget needs for
	// the requests of other stores, which are at most about maxQueuedBytes.
	baseSilenceTimeout = 30 * time.Second
	maxQueuedBytes     = 512 << 20
	// socketBufferSize is how far a sender can run ahead of the reader of a stream.
	socketBufferSize = 4 << 20
)

// ErrSharedDecode reports that regeneration failed for one group of a double loss. The caller asks
// the core to queue both groups again as one decode.
var ErrSharedDecode = errors.New("regeneration failed, and two groups of the stripe can share one decode")

// Fetcher is shared by all repairs of a store. It is safe for concurrent use.
type Fetcher struct {
	dialer  *transport.Dialer
	trust   *identity.Trust
	limiter *bandwidth.Limiter
	memory  *semaphore.Weighted
	// unusedBytes is receive budget that a transfer acquired in vain. The next transfer takes it.
	unusedBytes atomic.Int64

	mutex sync.Mutex
	// requestedBytes has the bytes outstanding at each site, which steers reads away from slow ones.
	requestedBytes map[string]int
}

// NewFetcher returns a Fetcher that draws on limiter.
func NewFetcher(dialer *transport.Dialer, trust *identity.Trust, limiter *bandwidth.Limiter) *Fetcher {
	return &Fetcher{dialer: dialer, trust: trust, limiter: limiter, memory: semaphore.NewWeighted(maxBufferedBytes), requestedBytes: map[string]int{}}
}

// Request describes one repair.
type Request struct {
	// Stripe is annotated with addresses.
	Stripe *pb.Stripe
	// Pending is the caller's own placement.
	Pending *pb.GroupPlacement
	// Supplied, if not nil, is decoded from the same read and uploaded to its store.
	Supplied *pb.GroupPlacement
	// Owner is the agent that regenerates.
	Owner *pb.Subject
	// WriteRow receives the r cells of each row of Pending, in order. They are valid during the call.
	WriteRow func(rowIndex int, cells []byte) error
}

// transfer is the state of one call of FetchGroup.
type transfer struct {
	*Fetcher
	Request
	geometry   erasure.Geometry
	groupIndex int
	supply     *supplyStream
	// nextRow is the first row that has not been written, and writeError the error of WriteRow.
	nextRow    int
	writeError error
	// prepaidBytes is receive budget that has been acquired but not used.
	prepaidBytes atomic.Int64
	// failures has the error of each group that could not be read.
	failures sync.Map
}

// FetchGroup delivers the whole group by the method of request.Pending, and decodes whatever that
// method fails to deliver. If there is a supplied group, the caller must then call waitForSupplied.
func (f *Fetcher) FetchGroup(ctx context.Context, request Request) (waitForSupplied func() (*pb.GroupAcknowledgement, error), err error) {
	t := &transfer{Fetcher: f, Request: request, groupIndex: int(request.Pending.GetGroupIndex())}
	if t.geometry, err = erasure.GetStripeGeometry(request.Stripe); err != nil {
		return func() (*pb.GroupAcknowledgement, error) { return nil, err }, err
	}
	t.prepaidBytes.Store(f.unusedBytes.Swap(0))
	defer func() { f.keepUnusedBytes(t.prepaidBytes.Load()) }()
	if request.Supplied != nil {
		t.supply = t.startSupply(ctx)
	}
	var preferredError error
	switch request.Pending.GetMethod() {
	case pb.RepairMethod_REPAIR_METHOD_REGENERATE:
		if preferredError = t.receiveRegenerated(ctx); t.writeError == nil && t.shouldShareDecode() {
			return t.supply.finishUpload(ErrSharedDecode), ErrSharedDecode
		}
	case pb.RepairMethod_REPAIR_METHOD_COPY:
		preferredError = t.fetchChunks(ctx, 1, t.copyChunk)
	}
	if err = t.writeError; err == nil && t.nextRow < t.geometry.GetRowCount() {
		if err = t.fetchChunks(ctx, t.geometry.GetDataGroupCount(), t.decodeChunk); err != nil {
			err = errors.Join(err, preferredError)
		}
	}
	return t.supply.finishUpload(err), err
}

// keepUnusedBytes keeps at most one piece, which bounds the burst that follows a series of refusals.
func (f *Fetcher) keepUnusedBytes(byteCount int64) {
	if byteCount > 0 && f.unusedBytes.Add(byteCount) > bandwidth.PieceSize {
		f.unusedBytes.Store(bandwidth.PieceSize)
	}
}

// shouldShareDecode reports whether one read of the whole stripe for two groups is possible, and
// cheaper than a read of the remaining rows for each.
func (t *transfer) shouldShareDecode() bool {
	readableCount := 0
	for _, group := range t.Stripe.GetGroups() {
		if !group.GetUnavailable() {
			readableCount++
		}
	}
	return 2*t.nextRow < t.geometry.GetRowCount() && readableCount >= t.geometry.GetDataGroupCount() && placement.GetOtherRegeneration(t.Stripe, t.Pending) != nil
}

func (t *transfer) writeRow(cells []byte) error {
	if t.writeError = t.WriteRow(t.nextRow, cells); t.writeError == nil {
		t.nextRow++
	}
	return t.writeError
}

func (t *transfer) getSliceSize(rowIndex int) int {
	return t.geometry.GetRow(rowIndex).CellSize * t.geometry.GetDataFragmentCount()
}

// waitToReceive uses up prepaid budget before it asks for more.
func (t *transfer) waitToReceive(ctx context.Context, byteCount int) error {
	if t.prepaidBytes.Add(-int64(byteCount)) >= 0 {
		return nil
	}
	t.prepaidBytes.Add(int64(byteCount))
	return t.limiter.WaitToReceive(ctx, byteCount)
}

// watchSite returns a context that ends when site is known to be down, or clock has been idle too long.
func (f *Fetcher) watchSite(ctx context.Context, site string, clock *watchdog.Clock) (context.Context, context.CancelFunc) {
	budget := placement.GetRepairBudget(f.trust.GetSite(site))
	ctx, stopClock := clock.Watch(ctx, baseSilenceTimeout+time.Duration(maxQueuedBytes/budget)*time.Second)
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for {
			changed := f.trust.GetChangeSignal()
			if state := f.trust.GetSite(site).GetState(); state == pb.SiteState_SITE_STATE_UNREACHABLE || state == pb.SiteState_SITE_STATE_LOST {
				cancel(errcode.New(errcode.Unavailable, "site %q is unreachable", site))
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, func() {
		cancel(nil)
		stopClock()
	}
}

// receiveRegenerated streams the group from the owner's agent. Socket buffers take bytes before they
// are read, so the receive budget is acquired that far ahead.
func (t *transfer) receiveRegenerated(ctx context.Context) error {
	inheritedBytes := t.prepaidBytes.Load()
	pacer := bandwidth.NewPacer(func(ctx context.Context, byteCount int) error {
		missingBytes := max(0, int64(byteCount)-inheritedBytes)
		if inheritedBytes -= int64(byteCount) - missingBytes; missingBytes == 0 {
			return nil
		}
		t.prepaidBytes.Add(missingBytes)
		return t.limiter.WaitToReceive(ctx, int(missingBytes))
	}, t.geometry.GetGroupSize())
	if err := pacer.WaitForBytes(ctx, socketBufferSize); err != nil {
		return err
	}
	var clock watchdog.Clock
	ctx, stop := t.watchSite(ctx, t.Owner.GetSite(), &clock)
	defer stop()
	var response io.ReadCloser
	err := errcode.New(errcode.Unavailable, "site %q has no gateway", t.Owner.GetSite())
	for _, target := range transport.GetAgentTargets(t.trust.GetSite(t.Owner.GetSite()), t.Owner.GetName()) {
		response, err = storeclient.RegenerateGroup(ctx, t.dialer, target, t.Stripe.GetId(), t.groupIndex, t.Pending.GetLogIndex())
		if errcode.Get(err) != errcode.Unavailable {
			break
		}
	}
	if err != nil {
		return err
	}
	defer response.Close()
	transport.PromiseFullReads(response)
	buffer := bufferpool.Get(t.getSliceSize(0))
	defer bufferpool.Put(buffer)
	for t.nextRow < t.geometry.GetRowCount() {
		cells := buffer[:t.getSliceSize(t.nextRow)]
		if _, err := io.ReadFull(response, cells); err != nil {
			return err
		}
		t.prepaidBytes.Add(-int64(len(cells)))
		clock.ReportProgress()
		if err := cmp.Or(t.writeRow(cells), pacer.WaitForBytes(ctx, len(cells))); err != nil {
			return err
		}
	}
	return nil
}
