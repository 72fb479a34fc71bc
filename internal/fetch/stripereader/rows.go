package stripereader

import (
	"context"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/network/transport"
)

// A group that fails in one row is not asked for later chunks, but its other rows may be intact. So a chunk that is
// short of groups is read again one row at a time, and each row may lose any two groups.

// collectRows is collectSpans with all groups that have failed only with a transport.RangeError. It adds to held.
func (s *stripeRead) collectRows(ctx context.Context, held *stripeData, needed []spanSet) (complete bool, err error) {
	var remaining spanSet
	for groupIndex, group := range held.groups {
		remaining = remaining.uniteSpans(group.getMissing(needed[groupIndex]))
	}
	for complete = true; len(remaining) > 0; {
		rowRead := s.newRowRead()
		if rowRead == nil {
			return false, nil
		}
		row := s.geometry.GetRow(s.geometry.GetGroupRowIndex(remaining[0].start))
		rowEnd := row.GroupOffset + uint64(row.CellSize*s.geometry.GetDataFragmentCount())
		neededInRow := make([]spanSet, len(needed))
		for groupIndex, spans := range needed {
			neededInRow[groupIndex] = spans.subtractSpans(spanSet{{0, row.GroupOffset}, {rowEnd, math.MaxUint64}})
		}
		g := rowRead.newGather(ctx, nil)
		g.held = held
		isRowComplete, err := g.collectSpans(neededInRow)
		g.stopReads()
		if err != nil {
			return false, err
		}
		if !isRowComplete {
			s.recordRangeError(rowRead.getShortageError()) // That of s would count the corrupt groups of other rows.
		}
		for groupIndex, err := range rowRead.groupErrors {
			s.recordGroupError(groupIndex, err)
		}
		complete, remaining = complete && isRowComplete, remaining.subtractSpans(spanSet{{0, rowEnd}})
	}
	return complete, nil
}

// newRowRead returns a read without the range errors of s, or nil if there are none.
func (s *stripeRead) newRowRead() *stripeRead {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.ContainsFunc(s.groupErrors, transport.IsRangeError) {
		return nil
	}
	groupErrors := slices.Clone(s.groupErrors)
	for groupIndex, err := range groupErrors {
		if transport.IsRangeError(err) {
			groupErrors[groupIndex] = nil
		}
	}
	return &stripeRead{Request: s.Request, reader: s.reader, geometry: s.geometry, dataGroupCount: s.dataGroupCount, groupErrors: groupErrors}
}
