package stripereader

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// stripeData is what is in memory of each group of a stripe.
type stripeData struct {
	groups []groupData
	// buffers are pooled, and are returned by release.
	buffers [][]byte
}

func (d *stripeData) allocateBuffer(size int) []byte {
	buffer := bufferpool.Get(size)
	d.buffers = append(d.buffers, buffer)
	return buffer
}

func (d *stripeData) releaseBuffers() {
	for _, buffer := range d.buffers {
		bufferpool.Put(buffer)
	}
	d.groups, d.buffers = nil, nil
}

// concatenateSpans returns the bytes of spans, all of which the group holds, in one slice.
func (d *stripeData) concatenateSpans(groupIndex int, spans spanSet) []byte {
	group, size := d.groups[groupIndex], spans.getSize()
	if prefix := group.getPrefix(spans[0]); len(prefix) == size {
		return prefix
	}
	for _, held := range group {
		if slices.Equal(held.spans, spans) {
			return held.data
		}
	}
	data := d.allocateBuffer(size)[:0]
	for _, next := range spans {
		data = group.appendSpan(data, next)
	}
	return data
}

// decodeSpans computes spans of the groups targets from the k groups sources, and adds them to held.
func (s *stripeRead) decodeSpans(held *stripeData, spans spanSet, sources, targets []int) error {
	shards, required := make([][]byte, len(held.groups)), make([]bool, len(held.groups))
	for _, groupIndex := range sources {
		shards[groupIndex] = held.concatenateSpans(groupIndex, spans)
	}
	size := spans.getSize()
	for _, groupIndex := range targets {
		shards[groupIndex], required[groupIndex] = held.allocateBuffer(size)[:0], true
	}
	if err := s.geometry.ReconstructSome(shards, required); err != nil {
		return err
	}
	for _, groupIndex := range targets {
		held.groups[groupIndex] = append(held.groups[groupIndex], newPiece(spans, shards[groupIndex]))
	}
	return nil
}

// recoverRanges delivers ranges that the visitor rejected. It reads their offsets from every group,
// and decodes them from each set of k groups until the visitor accepts them.
func (s *stripeRead) recoverRanges(ctx context.Context, rejected []int) error {
	current := s.newChunk()
	for _, rangeIndex := range rejected {
		s.addPart(current, part{Range: s.Ranges[rangeIndex], rangeIndex: rangeIndex})
	}
	var spans spanSet
	for _, needed := range current.needed {
		spans = spans.uniteSpans(needed)
	}
	g := s.newGather(ctx, nil)
	defer g.held.releaseBuffers()
	defer g.stopReads()
	for groupIndex := range g.held.groups {
		if !s.hasFailed(groupIndex) {
			g.startRequest(groupIndex, spans)
		}
	}

	var arrived []int
	for len(g.pending) > 0 {
		if err := g.waitForRead(); err != nil {
			return err
		}
		for groupIndex, group := range g.held.groups {
			if len(group) == 0 || slices.Contains(arrived, groupIndex) {
				continue
			}
			// Every set without groupIndex has been tried.
			for _, others := range listSubsets(arrived, s.dataGroupCount-1) {
				var err error
				if rejected, err = s.trySources(g.held, spans, append(others, groupIndex), rejected); err != nil || len(rejected) == 0 {
					return err
				}
			}
			arrived = append(arrived, groupIndex)
		}
	}
	if len(arrived) < s.dataGroupCount {
		s.recordRangeError(s.getShortageError())
	} else {
		s.recordRangeError(errcode.New(errcode.Corrupt, "stripe %d: the range at offset %d fails authentication with every set of %d of the %d readable groups",
			s.Stripe.GetId(), s.Ranges[rejected[0]].Offset, s.dataGroupCount, len(arrived)))
	}
	return nil
}

// trySources visits the ranges indexes as the groups sources alone encode them, and returns those
// that are rejected.
func (s *stripeRead) trySources(held *stripeData, spans spanSet, sources, indexes []int) ([]int, error) {
	trial := &stripeData{groups: make([]groupData, len(held.groups))}
	defer trial.releaseBuffers()
	var targets []int
	for groupIndex, group := range held.groups {
		if slices.Contains(sources, groupIndex) {
			trial.groups[groupIndex] = group
		} else if groupIndex < s.dataGroupCount {
			targets = append(targets, groupIndex)
		}
	}
	if len(targets) > 0 {
		if err := s.decodeSpans(trial, spans, sources, targets); err != nil {
			return nil, err
		}
	}
	return (&Batch{Indexes: indexes, read: s, held: trial}).visitRanges()
}

// listSubsets returns every subset of members that has size elements.
func listSubsets(members []int, size int) [][]int {
	if size == 0 {
		return [][]int{nil}
	}
	if len(members) < size {
		return nil
	}
	subsets := listSubsets(members[1:], size-1)
	for i := range subsets {
		subsets[i] = append(subsets[i], members[0])
	}
	return append(subsets, listSubsets(members[1:], size)...)
}
