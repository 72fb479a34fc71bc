package stripereader

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// errStreamClosed ends a read whose stream was closed by an earlier read. It is no failure of the group.
var errStreamClosed = errors.New("an earlier read closed the stream")

// stream is one request to a store. Its response is divided into sections, which consecutive chunks
// read in order. They share the request because an authorization costs the cores about as much CPU
// time as the transfer of 1 MiB.
type stream struct {
	ctx    context.Context
	cancel context.CancelFunc
	ranges []*pb.ByteRange
	// start and body are set by the read of the first section.
	start atomic.Pointer[time.Time]
	body  io.ReadCloser
	// firstByteDelay is a duration since start, and 0 until a byte has arrived.
	firstByteDelay, receivedSize atomic.Int64
	// isLate is set once a chunk has found the stream silent or slow.
	isLate atomic.Bool
}

// section is the part of a stream that one chunk reads. Each must be ended exactly once.
type section struct {
	*stream
	spans spanSet
	// endOffset is the size of the response up to the end of the section.
	endOffset       int64
	isFirst, isLast bool
	// previousEnded is closed when the stream has reached the section, or has been closed.
	previousEnded, ended chan struct{}
}

// newSections returns the sections of a stream that has not been requested yet, and nil for each
// empty element of spanSets.
func newSections(ctx context.Context, spanSets ...spanSet) []*section {
	shared, sections := &stream{}, make([]*section, len(spanSets))
	previous := &section{ended: make(chan struct{})}
	close(previous.ended)
	for i, spans := range spanSets {
		if len(spans) == 0 {
			continue
		}
		for _, next := range spans {
			shared.ranges = append(shared.ranges, &pb.ByteRange{Offset: next.start, Length: next.end - next.start})
		}
		sections[i] = &section{
			stream: shared, spans: spans, endOffset: previous.endOffset + int64(spans.getSize()), isFirst: previous.endOffset == 0,
			previousEnded: previous.ended, ended: make(chan struct{}),
		}
		previous = sections[i]
	}
	if len(shared.ranges) > 0 {
		shared.ctx, shared.cancel = context.WithCancel(ctx)
		previous.isLast = true
	}
	return sections
}

// endSection passes the stream to the next section, or closes it unless wasRead is set. It requires
// that s.previousEnded is closed.
func (s *section) endSection(wasRead bool) {
	if wasRead && s.isLast {
		// A connection is reused only if its response was read to the end.
		_, _ = io.CopyN(io.Discard, s.body, 1)
	}
	if !wasRead || s.isLast {
		if s.body != nil {
			_ = s.body.Close()
			s.body = nil
		}
		s.cancel()
	}
	close(s.ended)
}

// skipSections closes the stream of each section after its earlier sections. It ignores nil.
func skipSections(sections []*section) {
	for _, skipped := range sections {
		if skipped != nil {
			go func() {
				<-skipped.previousEnded
				skipped.endSection(false)
			}()
		}
	}
}

// planStreams gives the chunks sections of one stream for each healthy store that they will read.
// Other stores get a request for each chunk, so that each chunk can choose among them.
func (s *stripeRead) planStreams(ctx context.Context, chunks []*chunk) {
	groups := s.Stripe.GetGroups()
	preferred := s.selectSources(s.reader.sortGroups(groups))
	if s.BalancesLoad {
		s.balanceChunks(chunks)
	}
	sources, decoded := make([][]int, len(chunks)), make([]spanSet, len(chunks))
	for i, next := range chunks {
		if sources[i] = preferred; next.order != nil {
			sources[i] = s.selectSources(next.order)
		}
		next.sections, decoded[i] = make([]*section, len(groups)), s.getDecodedSpans(next.needed, sources[i])
	}
	for groupIndex, group := range groups {
		if s.reader.hasPenalty(group) {
			continue
		}
		spanSets := make([]spanSet, len(chunks))
		for i, next := range chunks {
			if slices.Contains(sources[i], groupIndex) {
				spanSets[i] = next.needed[groupIndex].uniteSpans(decoded[i])
			}
		}
		for i, planned := range newSections(ctx, spanSets...) {
			chunks[i].sections[groupIndex] = planned
		}
	}
}
