package stripereader

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/fetch/flowwindow"
	"github.com/fedstore/fedstore/internal/network/peerhealth"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// checkInterval is the period at which pending reads are checked for silence and slowness.
	checkInterval = 50 * time.Millisecond
	// reportSize is the number of received bytes that are returned to the window at once.
	reportSize = 256 << 10
	// slowMargin is the least time that hedging a slow read must be expected to save.
	slowMargin = 150 * time.Millisecond
	// balancedSlowMargin replaces slowMargin and bounds the hedge delay with expectsBusyStores, since hedges would add to
	// the load.
	balancedSlowMargin = time.Second
	// pacedHedgeDelay is the silence after which a read with Request.IsPaced is hedged. It is below the least
	// idle timeout of the store that waits for the regenerated group.
	pacedHedgeDelay = 20 * time.Second
)

// groupRead receives one section from a store.
type groupRead struct {
	*section
	groupIndex int
	data       []byte
	abort      context.CancelCauseFunc
	// progressTime is when the stream reached the section or last delivered a byte of it, as a
	// duration since stream.start. It is 0 while the read waits for an earlier section.
	progressTime atomic.Int64
	// isHedged is set once the chunk has reacted to stream.isLate.
	isHedged bool
	meter    peerhealth.SilenceMeter
	err      error
}

// gather runs the reads of one chunk. Only its groupRead counters are shared between goroutines.
type gather struct {
	*stripeRead
	ctx    context.Context
	cancel context.CancelFunc
	share  *flowwindow.Share
	ticker *time.Ticker
	// order lists the groups from most to least preferred.
	order []int
	// sections holds, by group, the planned sections that have not been started.
	sections []*section
	held     *stripeData
	pending  []*groupRead
	finished chan *groupRead
	// durations has, for each finished read, the time since the start of its stream.
	durations []time.Duration
	// latency is the longest time to the first byte among the finished reads that made a request.
	latency time.Duration
}

func (s *stripeRead) newGather(ctx context.Context, share *flowwindow.Share) *gather {
	groups := s.Stripe.GetGroups()
	g := &gather{
		stripeRead: s, share: share, ticker: time.NewTicker(checkInterval), order: s.reader.sortGroups(groups),
		held: &stripeData{groups: make([]groupData, len(groups))}, finished: make(chan *groupRead),
	}
	g.ctx, g.cancel = context.WithCancel(ctx)
	return g
}

// stopReads abandons the pending reads.
func (g *gather) stopReads() {
	g.cancel()
	g.ticker.Stop()
	skipSections(g.sections)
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

// selectSources returns the first k groups of order that have not failed.
func (s *stripeRead) selectSources(order []int) []int {
	sources := slices.DeleteFunc(slices.Clone(order), s.hasFailed)
	return sources[:min(len(sources), s.dataGroupCount)]
}

// getDecodedSpans returns the offsets at which sources must be read to decode the other groups' share
// of missing. It is empty if there are too few sources.
func (s *stripeRead) getDecodedSpans(missing []spanSet, sources []int) (decoded spanSet) {
	for groupIndex, spans := range missing {
		if len(sources) == s.dataGroupCount && !slices.Contains(sources, groupIndex) {
			decoded = decoded.uniteSpans(spans)
		}
	}
	return decoded
}

// startMissingReads asks the k most preferred groups for their own needed spans, and for the
// offsets of the spans that the other groups would have had to deliver.
func (g *gather) startMissingReads(needed []spanSet) {
	missing := make([]spanSet, len(needed))
	for groupIndex, group := range g.held.groups {
		missing[groupIndex] = group.getMissing(needed[groupIndex])
	}
	sources := g.selectSources(g.order)
	decoded := g.getDecodedSpans(missing, sources)
	for _, groupIndex := range sources {
		if g.sections != nil && g.sections[groupIndex] != nil {
			g.startRead(groupIndex, g.sections[groupIndex])
			g.sections[groupIndex] = nil
		}
		spans := g.held.groups[groupIndex].getMissing(needed[groupIndex].uniteSpans(decoded))
		for _, read := range g.pending {
			if read.groupIndex == groupIndex {
				spans = spans.subtractSpans(read.spans)
			}
		}
		if len(spans) > 0 {
			g.startRequest(groupIndex, spans)
		}
	}
}

// startRequest reads spans from a stream of their own.
func (g *gather) startRequest(groupIndex int, spans spanSet) {
	g.startRead(groupIndex, newSections(g.ctx, spans)[0])
}

func (g *gather) startRead(groupIndex int, source *section) {
	ctx, cancel := context.WithCancelCause(g.ctx)
	read := &groupRead{section: source, groupIndex: groupIndex, data: bufferpool.Get(source.spans.getSize()), abort: cancel}
	g.pending = append(g.pending, read)
	store := g.reader.getStore(g.Stripe.GetGroups()[groupIndex])
	store.AddLoad(len(read.data))
	go func() {
		<-read.previousEnded
		stop := context.AfterFunc(ctx, read.cancel)
		if read.err = g.receiveData(read); read.err != nil && ctx.Err() != nil {
			read.err = context.Cause(ctx)
		}
		read.endSection(stop() && read.err == nil)
		cancel(nil)
		store.AddLoad(-len(read.data))
		select {
		case g.finished <- read:
		case <-g.ctx.Done():
			bufferpool.Put(read.data)
		}
	}()
}

// receiveData fills read.data.
func (g *gather) receiveData(read *groupRead) error {
	if read.ctx.Err() != nil {
		return errStreamClosed
	}
	if read.isFirst {
		read.start.Store(new(time.Now()))
	}
	start := *read.start.Load()
	read.progressTime.Store(int64(max(time.Since(start), 1)))
	if read.isFirst {
		body, err := g.Open(read.ctx, read.groupIndex, read.ranges)
		if err != nil {
			return err
		}
		read.body = body
	}
	for offset, reportedOffset := 0, 0; offset < len(read.data); {
		size, err := read.body.Read(read.data[offset:])
		if size > 0 {
			delay := max(time.Since(start), 1)
			if offset == 0 && read.isFirst {
				read.firstByteDelay.Store(int64(delay))
				g.reader.latency.RecordSample(delay)
			}
			offset += size
			read.progressTime.Store(int64(delay))
			read.receivedSize.Add(int64(size))
			g.reportActivity()
		}
		if offset-reportedOffset >= reportSize || offset == len(read.data) {
			g.share.ReportReceived(int64(offset - reportedOffset))
			reportedOffset = offset
		}
		if err != nil && offset < len(read.data) {
			// A store can report a damaged row only by ending the response.
			return transport.RangeError{Cause: errcode.New(errcode.Unavailable, "response ended after %d of %d bytes: %w", offset, len(read.data), err)}
		}
	}
	return nil
}

func (g *gather) reportActivity() {
	g.reader.window.ReportActivity()
	if g.ReportProgress != nil {
		g.ReportProgress()
	}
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
			g.recordFinishedRead(read)
			return context.Cause(g.ctx)
		}
	}
}

func (g *gather) recordFinishedRead(read *groupRead) {
	g.pending = slices.DeleteFunc(g.pending, func(other *groupRead) bool { return other == read })
	g.held.buffers = append(g.held.buffers, read.data)
	switch group := g.Stripe.GetGroups()[read.groupIndex]; {
	case read.err == nil:
		g.held.groups[read.groupIndex] = append(g.held.groups[read.groupIndex], newPiece(read.spans, read.data))
		g.durations = append(g.durations, time.Since(*read.start.Load()))
		if read.isFirst {
			g.latency = max(g.latency, time.Duration(read.firstByteDelay.Load()))
		}
	case errors.Is(read.err, errStreamClosed):
		if read.isLate.Load() || g.reader.hasPenalty(group) {
			g.demoteGroup(read.groupIndex)
		}
	case g.ctx.Err() == nil:
		g.recordGroupError(read.groupIndex, read.err)
		if errcode.Get(read.err) == errcode.Unavailable {
			g.reader.getStore(group).SetPenalty(peerhealth.Failed, penaltyDuration, read.err)
		}
	}
}

// demoteGroup makes a group the least preferred.
func (g *gather) demoteGroup(groupIndex int) {
	g.order = append(slices.DeleteFunc(g.order, func(other int) bool { return other == groupIndex }), groupIndex)
}

func (s *stripeRead) expectsBusyStores() bool {
	return s.BalancesLoad || s.IsLinkShared != nil && s.IsLinkShared()
}

// checkPendingReads fails reads that have timed out. It makes the groups of silent and slow reads
// the least preferred, and reports whether there were any.
func (g *gather) checkPendingReads() bool {
	hedgeDelay, changed := g.reader.latency.GetHedgeDelay(), false
	if g.IsPaced {
		hedgeDelay = pacedHedgeDelay
	} else if g.expectsBusyStores() {
		hedgeDelay = max(hedgeDelay, balancedSlowMargin)
	}
	for _, read := range g.pending {
		start := read.start.Load()
		if start == nil {
			continue
		}
		var silence time.Duration
		progressTime, elapsed := time.Duration(read.progressTime.Load()), time.Since(*start)
		if progressTime > 0 {
			silence = elapsed - progressTime
		}
		if limit := min(hedgeDelay, g.IdleTimeout); silence > limit && g.GetArrivals != nil {
			silence = read.meter.GetSilence(start.Add(progressTime), g.GetArrivals(g.Stripe.GetGroups()[read.groupIndex]))
			if silence <= limit {
				g.reportActivity()
			}
		}
		if silence > g.IdleTimeout {
			read.abort(errcode.New(errcode.Unavailable, "store at %s sent nothing for %s", g.Stripe.GetGroups()[read.groupIndex].GetSite(), g.IdleTimeout))
		}
		if !read.isHedged && (read.isLate.Load() || silence > hedgeDelay || g.isSlow(read, elapsed)) {
			g.demoteGroup(read.groupIndex)
			read.isLate.Store(true)
			read.isHedged, changed = true, true
		}
	}
	return changed
}

// isSlow reports whether a new request elsewhere should end well before read does. It compares
// with the chunk's finished reads, so that a full downlink, which slows all reads, causes no hedging.
func (g *gather) isSlow(read *groupRead, elapsed time.Duration) bool {
	receivedSize := read.receivedSize.Load()
	if g.IsPaced || receivedSize == 0 || len(g.durations) < len(g.pending) {
		return false
	}
	slices.Sort(g.durations)
	typical := g.durations[len(g.durations)/2]
	transferTime := elapsed - time.Duration(read.firstByteDelay.Load())
	remainingSize := read.endOffset - receivedSize
	remaining := peerhealth.EstimateRemainingTime(transferTime, float64(receivedSize), float64(remainingSize))
	if g.BalancesLoad {
		// The busiest store of many readers may well take twice as long as the typical one.
		return elapsed > typical+balancedSlowMargin && remaining > 4*typical+balancedSlowMargin
	}
	// The margin of a shared link is constant, since no other source would rescue a long stream that has slowed down.
	margin := slowMargin
	if g.expectsBusyStores() {
		margin = balancedSlowMargin
	}
	return elapsed > typical+margin && remaining > typical+margin
}

// recordLateReads makes later chunks avoid the stores whose reads lost to their hedges.
func (g *gather) recordLateReads() {
	for _, read := range g.pending {
		if read.isHedged {
			severity := peerhealth.Slow
			if read.receivedSize.Load() == 0 {
				severity = peerhealth.Failed
			}
			group := g.Stripe.GetGroups()[read.groupIndex]
			g.reader.getStore(group).SetPenalty(severity, penaltyDuration, nil)
		}
	}
}
