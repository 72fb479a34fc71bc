package archives

import (
	"bytes"
	"iter"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// pathRange has the paths in [start, end). A nil end is unbounded.
type pathRange struct{ start, end []byte }

// pathRanges are ascending and disjoint. A subtree has two, because "a.txt" sorts between "a" and "a/b".
type pathRanges []pathRange

func listSubtrees(request *pb.ArchiveRequest) [][]byte {
	if len(request.LinkTargets) > 0 {
		return request.LinkTargets
	}
	return [][]byte{request.Path}
}

// newPathRanges returns the paths that request selects.
func newPathRanges(request *pb.ArchiveRequest) (ranges pathRanges, _ error) {
	for _, path := range listSubtrees(request) {
		if err := names.ValidatePrefix(path); err != nil {
			return nil, err
		}
		if len(path) == 0 {
			return pathRanges{{}}, nil
		}
		ranges = append(ranges, pathRange{path, names.AppendSuccessor(nil, path)},
			pathRange{append(slices.Clip(path), '/'), names.AppendSubtreeEnd(nil, path)})
	}
	slices.SortFunc(ranges, func(a, b pathRange) int { return bytes.Compare(a.start, b.start) })
	for i := 1; i < len(ranges); i++ {
		if bytes.Compare(ranges[i].start, ranges[i-1].end) < 0 {
			return nil, errcode.New(errcode.Invalid, "link target %.200q is within another", ranges[i].start)
		}
	}
	return ranges, nil
}

// walkPaths yields the paths of cursor within r that are not less than start.
func (r pathRanges) walkPaths(cursor names.PathCursor, start []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		remaining, target := r, bytes.Clone(start)
		for {
			for len(remaining) > 0 && remaining[0].endsBy(target) {
				remaining = remaining[1:]
			}
			if len(remaining) == 0 {
				return
			}
			if bytes.Compare(target, remaining[0].start) < 0 {
				target = append(target[:0], remaining[0].start...)
			}
			path, found := cursor.Seek(target)
			if !found {
				return
			}
			if remaining[0].endsBy(path) {
				target = append(target[:0], path...)
			} else if target = names.AppendSuccessor(target[:0], path); !yield(path) {
				return
			}
		}
	}
}

func (r pathRange) endsBy(path []byte) bool { return r.end != nil && bytes.Compare(path, r.end) >= 0 }
