package stripereader

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/bufferpool"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/flowwindow"
	"github.com/fedstore/fedstore/internal/pb"
)

const (
	// checkInterval is the period at which pending reads are checked for silence and slowness.
	checkInterval = 50 * time.Millisecond
	// reportSize is the number of received bytes that are returned to the window at once.
	reportSize = 256 << 10
	// slowMargin is the least time that hedging a slow read must be expected to save.
	slowMargin = 150 * time.Millisecond
)

// groupRead is one request to a store.
type groupRead struct {
	groupIndex int
	spans      spanSet
	data       []byte
	start      time.Time
	cancel     context.CancelCauseFunc
	// firstByteDelay and lastByteDelay are durations since start, and 0 until a byte has arrived.
	firstByteDelay, lastByteDelay, receivedSize atomic.Int64
	// late is set once the read has been found silent or slow.
	late bool
	err  error
}

// gather runs the reads of one chunk. Only its groupRead counters are shared between goroutines.
type gather struct {
	*stripeRead
	ctx    context.Context
	cancel context.CancelFunc
	share  *flowwindow.Share
	ticker *time.Ticker
	// order lists the groups from most to least preferred.
	order     []int
	held      *stripeData
	pending   []*groupRead
	finished  chan *groupRead
	durations []time.Duration
	// latency is the longest time to the first byte among the finished reads.
	latency time.Duration
}

func (s *stripeRead) newGather(ctx context.Context, share *flowwindow.Share) *gather {
	groups := s.Stripe.GetGroups()
	g := &gather{
		stripeRead: s, share: share, ticker: time.NewTicker(checkInterval), order: s.reader.health.rankGroups(groups),
		held: &stripeData{groups: make([]groupData, len(groups))}, finished: make(chan *groupRead),
	}
	g.ctx, g.cancel = context.WithCancel(ctx)
	return g
}

// stopReads abandons the pending reads.
func (g *gather) stopReads() {
	g.cancel()
	g.ticker.Stop()
}

// collectSpans puts needed into g.held. If too many groups have failed, it collects what the others
// hold and returns false.
func (g *gather) collectSpans(needed []spanSet) (complete bool, err error) {
	for {
		var targets []int
		var missing spanSet
		for groupIndex, group := range g.held.groups {
			if spans := group.getMissing(needed[groupIndex]); len(spans) > 0 {
				targets, missing = append(targets, groupIndex), missing.uniteSpans(spans)
			}
		}
		if len(targets) == 0 {
			return true, nil
		}
		var sources []int
		for groupIndex, group := range g.held.groups {
			if len(group.getMissing(missing)) == 0 {
				sources = append(sources, groupIndex)
			}
		}
		if len(sources) >= g.dataGroupCount {
			g.recordLateReads()
			return true, g.decodeSpans(g.held, missing, sources[:g.dataGroupCount], targets)
		}
		g.startMissingReads(needed)
		if len(g.pending) == 0 {
			return false, nil
		}
		if err := g.waitForRead(); err != nil {
			return false, err
		}
	}
}

// startMissingReads asks the k most preferred groups for their own needed spans, and for the
// offsets of the spans that the other groups would have had to deliver.
func (g *gather) startMissingReads(needed []spanSet) {
	g.order = slices.DeleteFunc(g.order, g.hasFailed)
	sources := g.order[:min(len(g.order), g.dataGroupCount)]
	var decoded spanSet
	if len(sources) == g.dataGroupCount {
		for groupIndex, group := range g.held.groups {
			if !slices.Contains(sources, groupIndex) {
				decoded = decoded.uniteSpans(group.getMissing(needed[groupIndex]))
			}
		}
	}
	for _, groupIndex := range sources {
		spans := g.held.groups[groupIndex].getMissing(needed[groupIndex].uniteSpans(decoded))
		for _, read := range g.pending {
			if read.groupIndex == groupIndex {
				spans = spans.subtractSpans(read.spans)
			}
		}
		if len(spans) > 0 {
			g.startRead(groupIndex, spans)
		}
	}
}

func (g *gather) startRead(groupIndex int, spans spanSet) {
	ctx, cancel := context.WithCancelCause(g.ctx)
	read := &groupRead{groupIndex: groupIndex, spans: spans, data: bufferpool.Get(spans.getSize()), start: time.Now(), cancel: cancel}
	g.pending = append(g.pending, read)
	group := g.Stripe.GetGroups()[groupIndex]
	g.reader.health.addPendingSize(group, len(read.data))
	go func() {
		if read.err = g.receiveData(ctx, read); read.err != nil && ctx.Err() != nil {
			read.err = context.Cause(ctx)
		}
		cancel(nil)
		g.reader.health.addPendingSize(group, -len(read.data))
		select {
		case g.finished <- read:
		case <-g.ctx.Done():
			bufferpool.Put(read.data)
		}
	}()
}

// receiveData fills read.data.
func (g *gather) receiveData(ctx context.Context, read *groupRead) error {
	ranges := make([]*pb.ByteRange, len(read.spans))
	for i, next := range read.spans {
		ranges[i] = &pb.ByteRange{Offset: next.start, Length: next.end - next.start}
	}
	body, err := g.Open(ctx, read.groupIndex, ranges)
	if err != nil {
		return err
	}
	defer body.Close()
	for offset, reportedOffset := 0, 0; offset < len(read.data); {
		size, err := body.Read(read.data[offset:])
		if size > 0 {
			delay := max(time.Since(read.start), 1)
			if offset == 0 {
				read.firstByteDelay.Store(int64(delay))
				g.reader.health.recordLatency(delay)
			}
			offset += size
			read.lastByteDelay.Store(int64(delay))
			read.receivedSize.Store(int64(offset))
			if g.ReportProgress != nil {
				g.ReportProgress()
			}
		}
		if offset-reportedOffset >= reportSize || offset == len(read.data) {
			g.share.ReportReceived(int64(offset - reportedOffset))
			reportedOffset = offset
		}
		if err != nil && offset < len(read.data) {
			return errcode.New(errcode.Unavailable, "response ended after %d of %d bytes: %w", offset, len(read.data), err)
		}
	}
	// A connection is reused only if its response was read to the end.
	_, _ = io.CopyN(io.Discard, body, 1)
	return nil
}

// waitForRead returns when a pending read has ended or has become late.
func (g *gather) waitForRead() error {
	for {
		select {
		case <-g.ctx.Done():
			return context.Cause(g.ctx)
		case <-g.ticker.C:
			if g.checkPendingReads() {
				return nil
			}
		case read := <-g.finished:
			g.pending = slices.DeleteFunc(g.pending, func(other *groupRead) bool { return other == read })
			g.held.buffers = append(g.held.buffers, read.data)
			if read.err == nil {
				g.held.groups[read.groupIndex] = append(g.held.groups[read.groupIndex], newPiece(read.spans, read.data))
				g.latency = max(g.latency, time.Duration(read.firstByteDelay.Load()))
				g.durations = append(g.durations, time.Since(read.start))
			} else if g.ctx.Err() == nil {
				g.recordGroupError(read.groupIndex, read.err)
				if errcode.Get(read.err) == errcode.Unavailable {
					g.reader.health.setPenalty(g.Stripe.GetGroups()[read.groupIndex], penaltyDown)
				}
			}
			return context.Cause(g.ctx)
		}
	}
}

// checkPendingReads fails reads that have timed out. It makes the groups of silent and slow reads
// the least preferred, and reports whether there were any.
func (g *gather) checkPendingReads() bool {
	hedgeDelay, changed := g.reader.health.getHedgeDelay(), false
	for _, read := range g.pending {
		silence := time.Since(read.start) - time.Duration(read.lastByteDelay.Load())
		if silence > g.SilenceTimeout {
			read.cancel(errcode.New(errcode.Unavailable, "store at %s sent nothing for %s", g.Stripe.GetGroups()[read.groupIndex].GetSite(), g.SilenceTimeout))
		}
		if position := slices.Index(g.order, read.groupIndex); position >= 0 && !read.late && (silence > hedgeDelay || g.isSlow(read)) {
			g.order = append(slices.Delete(g.order, position, position+1), read.groupIndex)
			read.late, changed = true, true
		}
	}
	return changed
}

// isSlow reports whether a new request elsewhere should end well before read does. It compares
// with the chunk's finished reads, so that a full downlink, which slows all reads, causes no hedging.
func (g *gather) isSlow(read *groupRead) bool {
	receivedSize := read.receivedSize.Load()
	if receivedSize == 0 || len(g.durations) < len(g.pending) {
		return false
	}
	slices.Sort(g.durations)
	typical, elapsed := g.durations[len(g.durations)/2], time.Since(read.start)
	transferTime := elapsed - time.Duration(read.firstByteDelay.Load())
	remaining := time.Duration(float64(transferTime) * float64(int64(len(read.data))-receivedSize) / float64(receivedSize))
	return elapsed > typical+slowMargin && remaining > typical+slowMargin
}

// recordLateReads makes later chunks avoid the stores whose reads lost to their hedges.
func (g *gather) recordLateReads() {
	for _, read := range g.pending {
		if read.late {
			level := penaltySlow
			if read.receivedSize.Load() == 0 {
				level = penaltyDown
			}
			g.reader.health.setPenalty(g.Stripe.GetGroups()[read.groupIndex], level)
		}
	}
}
