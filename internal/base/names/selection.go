package names

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// Selection is a set of files and subtrees. It is immutable.
type Selection struct {
	// Paths are distinct and in ascending order.
	Paths [][]byte
	// stops holds, in ascending order, each path, the start of its subtree, and its ancestors.
	stops [][]byte
}

// NewSelection returns an error unless each of paths is valid and within prefix.
func NewSelection(prefix []byte, paths [][]byte) (*Selection, error) {
	s := &Selection{Paths: sortDistinct(slices.Clone(paths))}
	var previous []byte
	for i, path := range s.Paths {
		if err := ValidateTargetPath(path); err != nil {
			return nil, err
		}
		if !IsWithin(path, prefix) {
			return nil, errcode.New(errcode.Invalid, "the selected path %q is not within %q", path, prefix)
		}
		s.stops = append(s.stops, append(slices.Clip(path), '/'))
		for ancestor := range WalkAncestors(path) {
			if i > 0 && IsWithin(previous, ancestor) {
				break
			}
			s.stops = append(s.stops, ancestor)
		}
		previous = path
	}
	s.stops = sortDistinct(s.stops)
	return s, nil
}

func sortDistinct(paths [][]byte) [][]byte {
	slices.SortFunc(paths, bytes.Compare)
	return slices.CompactFunc(paths, bytes.Equal)
}

// FindIndexes returns the indexes of the Paths that path is within.
func (s *Selection) FindIndexes(path []byte) (indexes []int) {
	for ancestor := range WalkAncestors(path) {
		if i, isFound := slices.BinarySearchFunc(s.Paths, ancestor, bytes.Compare); isFound {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// FilterCursor returns a cursor over those paths of cursor that are selected, or are ancestors of
// selected paths. It seeks past the others.
func (s *Selection) FilterCursor(cursor PathCursor) PathCursor { return selectionCursor{s, cursor} }

type selectionCursor struct {
	*Selection
	cursor PathCursor
}

func (c selectionCursor) Seek(target []byte) ([]byte, bool) {
	for {
		path, found := c.cursor.Seek(target)
		if !found {
			return nil, false
		}
		i, isStop := slices.BinarySearchFunc(c.stops, path, bytes.Compare)
		if isStop || len(c.FindIndexes(path)) > 0 {
			return path, true
		}
		if i == len(c.stops) {
			return nil, false
		}
		target = c.stops[i]
	}
}
