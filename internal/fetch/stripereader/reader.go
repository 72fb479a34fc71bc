// Package stripereader reads ranges of a stripe's payload from the stores that hold its groups.
//
// It requests only the bytes needed. A range in a dead, silent or slow group is decoded from the
// same offsets of k other groups, so a whole stripe costs its payload size with any two groups
// missing. The package cannot tell right bytes from wrong ones: the visitor authenticates every
// range, and a range that it rejects is decoded again from other sets of k groups.
package stripereader

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/descriptors"
	"github.com/fedstore/fedstore/internal/fetch/flowwindow"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// Stores send a run's bytes before the window has admitted them, until the sockets' buffers are
// full. At most maxLongRunCount runs that are heavier than maxShortRunWeight do so at once.
const (
	maxLongRunCount   = 2
	maxShortRunWeight = 2 * flowwindow.MaxRequestSize
)

// windowOptions keep the chunks' memory small: only the first chunk of a run waits for a request,
// and the others only for their visitor.
var windowOptions = flowwindow.Options{LatencyFactor: 1, HeldFactor: 1.5}

// OpenFunc requests ascending, disjoint ranges of a group stream and returns their bytes.
type OpenFunc func(ctx context.Context, groupIndex int, ranges []*pb.ByteRange) (io.ReadCloser, error)

// Range is a non-empty range of the payload.
type Range struct {
	Offset uint64
	Size   int
}

func (r Range) getEnd() uint64 { return r.Offset + uint64(r.Size) }

// Request describes one call of Read.
type Request struct {
	Stripe *pb.Stripe
	// Ranges are ascending and disjoint. Each is held in memory whole.
	Ranges []Range
	Open   OpenFunc
	// Visit receives every readable range once, and again after each rejection. Calls are
	// concurrent and in any order. An error ends the read.
	Visit func(*Batch) error
	// ReportProgress, if set, is called whenever bytes arrive.
	ReportProgress func()
	// ReportAdmission, if set, is called once, when no chunk waits for the window any more. Its caller
	// makes no progress meanwhile, so the read uses short runs instead of waiting for those of others.
	ReportAdmission func()
	// IdleTimeout is the time without a byte after which a group counts as failed.
	IdleTimeout time.Duration
	// GetArrivals, if set, tells a silent store from one whose bytes arrive out of order.
	GetArrivals func(*pb.Group) peerhealth.Arrivals
	// IsPaced is set if the stores wait for their repair budgets. A hedge would draw on k of those budgets, so
	// only a silence of pacedHedgeDelay causes one.
	IsPaced bool
	// BalancesLoad reads whole rows from the k least busy stores, although parity costs the CPU time to decode it. Many
	// readers of one stripe then share the links of all its sites.
	BalancesLoad bool
	// IsLinkShared, if set, reports whether other processes download over the reader's link, which hedges would slow.
	IsLinkShared func() bool
	// BypassesWindow exempts a small read from the Reader's bounds. It is set if the caller has its own
	// bound, or reads from within Visit and so may have exhausted them.
	BypassesWindow bool
}

// Reader bounds the memory and outstanding bytes of its concurrent reads, and remembers which
// stores are slow or down.
type Reader struct {
	window *flowwindow.Window
	// longRuns has one unit for each long run with chunks that the window has not admitted.
	longRuns *semaphore.Weighted
	// sockets has one unit for each group of each admitted chunk, which may ask all of them.
	sockets *semaphore.Weighted
	// stores is keyed by address, and latency covers all of them.
	stores  peerhealth.Table
	latency peerhealth.Latency
}

// New returns a Reader.
func New() *Reader {
	return &Reader{
		window: flowwindow.New(windowOptions), longRuns: semaphore.NewWeighted(maxLongRunCount),
		sockets: semaphore.NewWeighted(int64(descriptors.MaxBlockSocketCount)),
	}
}

// stripeRead is the state of one call of Read.
type stripeRead struct {
	Request
	reader   *Reader
	geometry erasure.Geometry
	// dataGroupCount is k.
	dataGroupCount int
	running        sync.WaitGroup
	abort          context.CancelCauseFunc

	mutex sync.Mutex
	// groupErrors holds the first error of each whole group, or else its last transport.RangeError. Only collectRows asks a
	// failed group again.
	groupErrors []error
	// rangeError is the first reason for which a range was not delivered.
	rangeError error
}

// Read delivers request.Ranges to request.Visit. If some are unreadable it still delivers the
// others, and returns errcode.Denied or errcode.Corrupt if that is the cause and otherwise
// errcode.Unavailable. It retries a group only for other rows than it has failed in.
func (r *Reader) Read(ctx context.Context, request Request) error {
	s, err := newStripeRead(r, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.abort = cancel
	for run, weight := range splitRuns(s.splitChunks(), maxRunWeight) {
		s.startRun(ctx, run, weight)
		if ctx.Err() != nil {
			break
		}
	}
	if request.ReportAdmission != nil {
		request.ReportAdmission()
	}
	s.running.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return s.rangeError
}

// startRun starts chunks within the bound of maxLongRunCount.
func (s *stripeRead) startRun(ctx context.Context, chunks []*chunk, weight int) {
	switch {
	case weight <= maxShortRunWeight || s.BypassesWindow:
		s.startChunks(ctx, chunks)
	case s.acquireLongRun(ctx):
		defer s.reader.longRuns.Release(1)
		s.startChunks(ctx, chunks)
	case ctx.Err() == nil:
		for shortRun := range splitRuns(slices.Values(chunks), maxShortRunWeight) {
			s.startChunks(ctx, shortRun)
		}
	}
}

// acquireLongRun waits only if ReportAdmission is nil.
func (s *stripeRead) acquireLongRun(ctx context.Context) (isAcquired bool) {
	if s.ReportAdmission != nil {
		return s.reader.longRuns.TryAcquire(1)
	}
	defer s.reader.window.WatchProgress(s.ReportProgress)()
	return s.reader.longRuns.Acquire(ctx, 1) == nil
}

func (s *stripeRead) getSocketCount() int64 {
	return int64(min(len(s.Stripe.GetGroups()), descriptors.MaxBlockSocketCount))
}

// acquireShare also acquires getSocketCount sockets.
func (s *stripeRead) acquireShare(ctx context.Context, next *chunk) (*flowwindow.Share, error) {
	defer s.reader.window.WatchProgress(s.ReportProgress)()
	share, err := s.reader.window.Acquire(ctx, int64(next.weight))
	if err == nil {
		err = s.reader.sockets.Acquire(ctx, s.getSocketCount())
	}
	if err != nil {
		share.Release()
		return nil, err
	}
	return share, nil
}

// startChunks starts each chunk of a run as soon as the window admits it, until ctx ends.
func (s *stripeRead) startChunks(ctx context.Context, chunks []*chunk) {
	for i, next := range chunks {
		var share *flowwindow.Share
		if !s.BypassesWindow {
			var err error
			if share, err = s.acquireShare(ctx, next); err != nil {
				skipSections(next.sections)
				continue
			}
		}
		if i == 0 {
			s.planStreams(ctx, chunks)
		}
		s.running.Go(func() {
			defer share.Release()
			if share != nil {
				defer s.reader.sockets.Release(s.getSocketCount())
			}
			if err := s.readChunk(ctx, next, share); err != nil {
				s.abort(err)
			}
		})
	}
}

func newStripeRead(reader *Reader, request Request) (*stripeRead, error) {
	stripe := request.Stripe
	geometry, err := erasure.GetStripeGeometry(stripe)
	if err != nil {
		return nil, errcode.New(errcode.Other, "%w", err)
	}
	var previousEnd uint64
	for _, current := range request.Ranges {
		if current.Size <= 0 || current.Offset < previousEnd || current.Offset > stripe.GetPayloadSize() || current.getEnd() > stripe.GetPayloadSize() {
			return nil, errcode.New(errcode.Other, "stripe %d: range of %d bytes at offset %d is empty or outside [%d, %d)",
				stripe.GetId(), current.Size, current.Offset, previousEnd, stripe.GetPayloadSize())
		}
		previousEnd = current.getEnd()
	}
	return &stripeRead{
		Request: request, reader: reader, geometry: geometry, dataGroupCount: geometry.GetDataGroupCount(),
		groupErrors: make([]error, len(stripe.GetGroups())),
	}, nil
}

func (s *stripeRead) recordGroupError(groupIndex int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.groupErrors[groupIndex]; previous == nil || err != nil && transport.IsRangeError(previous) {
		s.groupErrors[groupIndex] = err
	}
}

func (s *stripeRead) hasFailed(groupIndex int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.groupErrors[groupIndex] != nil
}

func (s *stripeRead) recordRangeError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rangeError == nil {
		s.rangeError = err
	}
}

// getShortageError explains why fewer than k groups are readable.
func (s *stripeRead) getShortageError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var sites []string
	var cause error
	corruptCount := 0
	for groupIndex, err := range s.groupErrors {
		switch errcode.Get(err) {
		case errcode.OK:
			continue
		case errcode.Denied:
			return err
		case errcode.Corrupt:
			corruptCount++
		}
		sites, cause = append(sites, s.Stripe.GetGroups()[groupIndex].GetSite()), err
	}
	code := errcode.Unavailable
	if corruptCount > erasure.GlobalParityCount {
		code = errcode.Corrupt
	}
	return errcode.New(code, "stripe %d needs %d of its %d groups, but those at %v failed: %w",
		s.Stripe.GetId(), s.dataGroupCount, len(s.groupErrors), sites, cause)
}
