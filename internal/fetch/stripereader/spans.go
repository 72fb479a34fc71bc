package stripereader

import (
	"cmp"
	"slices"
	"sort"
)

// maxGapSize is the largest gap in bytes that is read rather than skipped. It lets adjacent
// records merge into one span, and bounds the span count of a request.
const maxGapSize = 4096

// span is the half-open interval [start, end) of a group stream.
type span struct{ start, end uint64 }

// spanSet is an ascending list of disjoint, non-empty spans.
type spanSet []span

// addSpan appends next, which must not start before the last span does.
func (s spanSet) addSpan(next span) spanSet {
	if last := len(s) - 1; last >= 0 && next.start <= s[last].end+maxGapSize {
		s[last].end = max(s[last].end, next.end)
		return s
	}
	return append(s, next)
}

// uniteSpans returns a set that covers s and other, and the small gaps between their spans.
func (s spanSet) uniteSpans(other spanSet) spanSet {
	if len(other) == 0 {
		return s
	}
	sorted := slices.Concat(s, other)
	slices.SortFunc(sorted, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	var union spanSet
	for _, next := range sorted {
		union = union.addSpan(next)
	}
	return union
}

// subtractSpans returns the bytes of s that are not in other.
func (s spanSet) subtractSpans(other spanSet) spanSet {
	var difference spanSet
	for _, current := range s {
		for len(other) > 0 && other[0].start < current.end {
			if other[0].start > current.start {
				difference = append(difference, span{current.start, other[0].start})
			}
			current.start = max(current.start, other[0].end)
			if other[0].end > current.end {
				break
			}
			other = other[1:]
		}
		if current.start < current.end {
			difference = append(difference, current)
		}
	}
	return difference
}

func (s spanSet) getSize() int {
	size := 0
	for _, current := range s {
		size += int(current.end - current.start)
	}
	return size
}

// piece holds the bytes of spans of one group, concatenated.
type piece struct {
	spans spanSet
	// offsets[i] is the offset of spans[i] in data.
	offsets []int
	data    []byte
}

func newPiece(spans spanSet, data []byte) piece {
	offsets := make([]int, len(spans))
	for i := 1; i < len(spans); i++ {
		offsets[i] = offsets[i-1] + int(spans[i-1].end-spans[i-1].start)
	}
	return piece{spans: spans, offsets: offsets, data: data}
}

// groupData is what has been read or decoded of one group.
type groupData []piece

// getMissing returns the bytes of spans that g lacks.
func (g groupData) getMissing(spans spanSet) spanSet {
	for _, held := range g {
		spans = spans.subtractSpans(held.spans)
	}
	return spans
}

// getPrefix returns a prefix of target, which is empty only if g lacks its first byte.
func (g groupData) getPrefix(target span) []byte {
	for _, held := range g {
		i := sort.Search(len(held.spans), func(i int) bool { return held.spans[i].end > target.start })
		if i < len(held.spans) && held.spans[i].start <= target.start {
			size := min(target.end, held.spans[i].end) - target.start
			return held.data[held.offsets[i]+int(target.start-held.spans[i].start):][:size]
		}
	}
	return nil
}

// appendSpan appends the bytes of target to destination, as far as g holds them.
func (g groupData) appendSpan(destination []byte, target span) []byte {
	for target.start < target.end {
		prefix := g.getPrefix(target)
		if len(prefix) == 0 {
			break
		}
		destination = append(destination, prefix...)
		target.start += uint64(len(prefix))
	}
	return destination
}
