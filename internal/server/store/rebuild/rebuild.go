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
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// maxBufferedBytes bounds the chunks in flight: 400 MB/s at a round trip of 150 ms.
	maxBufferedBytes = 64 << 20
)

// Fetcher is shared by all repairs of a store. It is safe for concurrent use.
type Fetcher struct {
	site     string
	dialer   *transport.Dialer
	trust    *identity.Trust
	limiter  *bandwidth.Limiter
	window   *bandwidth.ReceiveWindow
	preparer *preparer
	memory   *semaphore.Weighted
	// sites has the bytes outstanding at each site as its load, which steers reads away from slow ones.
	sites peerhealth.Table
}

// NewFetcher returns a Fetcher for a store of site, which draws on limiter.
func NewFetcher(site string, dialer *transport.Dialer, trust *identity.Trust, limiter *bandwidth.Limiter) *Fetcher {
	f := &Fetcher{site: site, dialer: dialer, trust: trust, limiter: limiter, memory: semaphore.NewWeighted(maxBufferedBytes)}
	f.window = bandwidth.NewReceiveWindow(limiter.WaitToReceive, f.GetBudget)
	f.window.IsLinkUndeclared = func() bool { return placement.HasNoDeclaredRate(trust.GetSite(site)) }
	f.preparer = &preparer{sendRequest: f.prepareRegenerations, queues: map[ownerKey][]preparation{}}
	return f
}

// GetBudget returns the bytes per second that repair may now receive at the store's site.
func (f *Fetcher) GetBudget() uint64 {
	site := f.trust.GetSite(f.site)
	if placement.HasNoDeclaredRate(site) {
		return cmp.Or(f.limiter.GetReceiveRate(), placement.GetRepairBudget(site))
	}
	return min(max(f.limiter.GetReceiveRate(), placement.GetRepairBudget(site)), placement.GetMaxRepairRate(site))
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
	// IsRefused is the result of PrepareTask.
	IsRefused bool
	// FragmentIndexes, if not nil, selects some data fragments, in ascending order. Supplied is then nil.
	FragmentIndexes []int
	// WriteRow receives the r cells of each row of Pending, or the selected ones, in order. They are valid during the call.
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
	if request.Supplied != nil {
		t.supply = t.startSupply(ctx)
	}
	var preferredError error
	switch request.Pending.GetMethod() {
	case pb.RepairMethod_REPAIR_METHOD_REGENERATE:
		preferredError = t.receiveRegenerated(ctx)
		if t.writeError == nil && t.shouldShareDecode() {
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

func (t *transfer) writeRow(cells []byte) error {
	if t.writeError = t.WriteRow(t.nextRow, cells); t.writeError == nil {
		t.nextRow++
	}
	return t.writeError
}

// getSliceSize returns the bytes that one row has in the transfer.
func (t *transfer) getSliceSize(rowIndex int) int {
	return t.geometry.GetRow(rowIndex).CellSize * cmp.Or(len(t.FragmentIndexes), t.geometry.GetDataFragmentCount())
}

// listRanges returns the parts of a group stream that the rows from firstRow up to endRow have in the transfer, and their size.
func (t *transfer) listRanges(firstRow, endRow int) (ranges []*pb.ByteRange, size int) {
	for rowIndex := firstRow; rowIndex < endRow; rowIndex++ {
		row := t.geometry.GetRow(rowIndex)
		size += t.getSliceSize(rowIndex)
		for _, fragmentIndex := range t.FragmentIndexes {
			ranges = append(ranges, &pb.ByteRange{Offset: row.GroupOffset + uint64(fragmentIndex*row.CellSize), Length: uint64(row.CellSize)})
		}
	}
	if t.FragmentIndexes == nil {
		ranges = []*pb.ByteRange{{Offset: t.geometry.GetRow(firstRow).GroupOffset, Length: uint64(size)}}
	}
	return ranges, size
}

// watchSite returns a context that ends when site is known to be down, or clock has been idle too long.
func (f *Fetcher) watchSite(ctx context.Context, site string, clock *watchdog.Clock) (context.Context, context.CancelFunc) {
	budget := placement.GetRepairBudget(f.trust.GetSite(site))
	ctx, stopClock := clock.Watch(ctx, bandwidth.GetIdleTimeout(budget))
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
