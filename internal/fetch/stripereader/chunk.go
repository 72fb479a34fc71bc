package stripereader

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/fetch/flowwindow"
)

const (
	// minChunkWeight ends a chunk at the next row. A whole row of the default layout reaches it, and a
	// block with its capsule does not.
	minChunkWeight = 3 << 20
	// maxChunkRangeCount ends a chunk at the next row, so that small files are visited in parallel
	// and a request has few spans.
	maxChunkRangeCount = 1024
	// A run is consecutive chunks that share one stream from each store. It ends at maxRunChunkCount
	// chunks or a weight of maxRunWeight, which gives each stream of the default layout 16 MiB.
	maxRunChunkCount = 32
	maxRunWeight     = 8 * flowwindow.MaxRequestSize
)

// chunk is the unit of reading: the requested bytes of consecutive whole rows. No row is in two
// chunks, so decoding never reads a byte twice.
type chunk struct {
	// needed holds the requested spans of each group.
	needed []spanSet
	parts  []part
	// weight is the number of bytes read if every row must be decoded.
	weight int
	// sections holds the chunk's section of each group's stream, or nil.
	sections []*section
	// order, unless it is nil, lists the groups from most to least preferred.
	order []int
}

// hasWholeRows reports whether decoding c reads about as much as reading its data groups.
func (c *chunk) hasWholeRows() bool {
	size := 0
	for _, next := range c.parts {
		size += next.Size
	}
	return c.weight <= size+size/16
}

// part is the share of one range that lies in one chunk.
type part struct {
	Range
	rangeIndex int
	// assembly is set if the range also lies in another chunk.
	assembly *assembly
}

// assembly collects a range that lies in several chunks. The chunk that completes it visits it.
type assembly struct {
	data        []byte
	missingSize atomic.Int64
}

// locateRange returns the data groups and spans that hold target, in payload order.
func (s *stripeRead) locateRange(target Range) iter.Seq2[int, span] {
	return func(yield func(int, span) bool) {
		for located := range s.geometry.GetSpans(target.Offset, uint64(target.Size)) {
			if !yield(located.GroupIndex, span{located.GroupOffset, located.GroupOffset + uint64(located.Size)}) {
				return
			}
		}
	}
}

func (s *stripeRead) newChunk() *chunk {
	return &chunk{needed: make([]spanSet, len(s.Stripe.GetGroups()))}
}

// splitChunks divides the requested ranges into chunks.
func (s *stripeRead) splitChunks() iter.Seq[*chunk] {
	return func(yield func(*chunk) bool) {
		current := s.newChunk()
		var rowEnd uint64
		// unweightedSize is the part of the current row that current.weight does not include yet.
		var unweightedSize int
		for rangeIndex, whole := range s.Ranges {
			var shared *assembly
			for offset := whole.Offset; offset < whole.getEnd(); {
				if offset >= rowEnd {
					row := s.geometry.GetRow(s.geometry.GetRowIndex(offset))
					unweightedSize = row.CellSize * s.geometry.GetDataFragmentCount() * s.dataGroupCount
					rowEnd = row.PayloadOffset + uint64(unweightedSize)
					if len(current.parts) >= maxChunkRangeCount || current.weight >= minChunkWeight {
						if offset > whole.Offset && shared == nil {
							shared = &assembly{data: bufferpool.Get(whole.Size)}
							shared.missingSize.Store(int64(whole.Size))
							current.parts[len(current.parts)-1].assembly = shared
						}
						if !yield(current) {
							return
						}
						current = s.newChunk()
					}
				}
				inRow := Range{Offset: offset, Size: int(min(rowEnd, whole.getEnd()) - offset)}
				s.addPart(current, part{Range: inRow, rangeIndex: rangeIndex, assembly: shared})
				weight := min(unweightedSize, inRow.Size*s.dataGroupCount)
				current.weight, unweightedSize = current.weight+weight, unweightedSize-weight
				offset = inRow.getEnd()
			}
		}
		if len(current.parts) > 0 {
			yield(current)
		}
	}
}

// splitRuns returns each run with the sum of its weights.
func splitRuns(chunks iter.Seq[*chunk], maxWeight int) iter.Seq2[[]*chunk, int] {
	return func(yield func([]*chunk, int) bool) {
		var run []*chunk
		weight := 0
		for next := range chunks {
			if len(run) == maxRunChunkCount || weight >= maxWeight {
				if !yield(run, weight) {
					return
				}
				run, weight = nil, 0
			}
			run, weight = append(run, next), weight+next.weight
		}
		yield(run, weight)
	}
}

func (s *stripeRead) addPart(target *chunk, next part) {
	for groupIndex, located := range s.locateRange(next.Range) {
		target.needed[groupIndex] = target.needed[groupIndex].addSpan(located)
	}
	if last := len(target.parts) - 1; last >= 0 && target.parts[last].rangeIndex == next.rangeIndex {
		target.parts[last].Size += next.Size
	} else {
		target.parts = append(target.parts, next)
	}
}

// readChunk reads, decodes and visits one chunk.
func (s *stripeRead) readChunk(ctx context.Context, current *chunk, share *flowwindow.Share) error {
	g := s.newGather(ctx, share)
	g.sections = current.sections
	if current.order != nil {
		g.order = s.reader.demotePenalized(s.Stripe.GetGroups(), current.order)
	}
	complete, err := g.collectSpans(current.needed)
	g.stopReads()
	defer g.held.releaseBuffers()
	if err == nil && !complete {
		complete, err = s.collectRows(ctx, g.held, current.needed)
	}
	if err != nil {
		return err
	}
	share.ReportLatency(g.latency)
	share.EndTransfer()
	if !complete {
		s.recordRangeError(s.getShortageError())
	}

	batch := &Batch{read: s, held: g.held, assembled: map[int][]byte{}}
	for _, next := range current.parts {
		if !complete && len(batch.getBytes(next.Range)) < next.Size {
			continue
		}
		if next.assembly != nil {
			copy(next.assembly.data[next.Offset-s.Ranges[next.rangeIndex].Offset:], batch.getBytes(next.Range))
			if next.assembly.missingSize.Add(-int64(next.Size)) > 0 {
				continue
			}
			batch.assembled[next.rangeIndex] = next.assembly.data
			g.held.buffers = append(g.held.buffers, next.assembly.data)
		}
		batch.Indexes = append(batch.Indexes, next.rangeIndex)
	}
	rejected, err := batch.visitRanges()
	if err != nil || len(rejected) == 0 {
		return err
	}
	g.held.releaseBuffers()
	return s.recoverRanges(ctx, rejected)
}

// Batch is a set of ranges that are in memory. It is valid only during the call of Visit.
type Batch struct {
	// Indexes are ascending indexes in Request.Ranges.
	Indexes []int

	read      *stripeRead
	held      *stripeData
	assembled map[int][]byte
	scratch   []byte
	rejected  []int
}

// GetData returns the bytes of a range. They must not be modified, and are valid until the next
// call.
func (b *Batch) GetData(rangeIndex int) []byte {
	if data, ok := b.assembled[rangeIndex]; ok {
		return data
	}
	return b.getBytes(b.read.Ranges[rangeIndex])
}

// Reject reports that the bytes of a range failed authentication.
func (b *Batch) Reject(rangeIndex int) { b.rejected = append(b.rejected, rangeIndex) }

// getBytes returns the bytes of target, or fewer if some are not held.
func (b *Batch) getBytes(target Range) []byte {
	b.scratch = b.scratch[:0]
	for groupIndex, located := range b.read.locateRange(target) {
		if prefix := b.held.groups[groupIndex].getPrefix(located); len(prefix) == target.Size {
			return prefix
		}
		if cap(b.scratch) < target.Size {
			b.scratch = b.held.allocateBuffer(target.Size)[:0]
		}
		b.scratch = b.held.groups[groupIndex].appendSpan(b.scratch, located)
	}
	return b.scratch
}

// visitRanges passes b to the visitor and returns the ascending indexes of the rejected ranges.
func (b *Batch) visitRanges() ([]int, error) {
	if len(b.Indexes) == 0 {
		return nil, nil
	}
	err := b.read.Visit(b)
	slices.Sort(b.rejected)
	return slices.Compact(b.rejected), err
}
