package sharing

import (
	"iter"
	"strings"

	"github.com/google/btree"

	"github.com/fedstore/fedstore/internal/base/names"
)

// pathSet stores each path once and none of its ancestors, so its size is linear in the depth. The zero value is empty.
type pathSet struct {
	isMember map[string]bool
	sorted   *btree.BTreeG[string]
}

func (s *pathSet) addPath(path []byte) {
	if s.isMember == nil {
		s.isMember, s.sorted = map[string]bool{}, btree.NewOrderedG[string](linkIndexDegree)
	}
	member := string(path)
	s.isMember[member] = true
	s.sorted.ReplaceOrInsert(member)
}

func (s *pathSet) addPaths(paths [][]byte) {
	for _, path := range paths {
		s.addPath(path)
	}
}

func (s *pathSet) isEmpty() bool { return len(s.isMember) == 0 }

// findRoot returns the outermost path of the set that path is within.
func (s *pathSet) findRoot(path []byte) (root []byte, found bool) {
	if s.isEmpty() {
		return nil, false
	}
	for ancestor := range names.WalkAncestors(path) {
		if s.isMember[string(ancestor)] {
			root, found = ancestor, true
		}
	}
	return root, found
}

// coversPath reports whether path is at or beneath a path of the set.
func (s *pathSet) coversPath(path []byte) bool {
	_, found := s.findRoot(path)
	return found
}

// walkSubtree yields, in byte order, the paths of the set that are at or beneath root.
func (s *pathSet) walkSubtree(root []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		prefix := ""
		if len(root) > 0 {
			prefix = string(root) + "/"
		}
		if s.isEmpty() || len(root) > 0 && s.isMember[string(root)] && !yield(string(root)) {
			return
		}
		s.sorted.AscendGreaterOrEqual(prefix, func(path string) bool { return strings.HasPrefix(path, prefix) && yield(path) })
	}
}

// hasPathWithin reports whether a path of the set is at or beneath root.
func (s *pathSet) hasPathWithin(root []byte) bool {
	for range s.walkSubtree(root) {
		return true
	}
	return false
}

// listRoots returns, in byte order, the paths of the set that are beneath no other.
func (s *pathSet) listRoots() (roots [][]byte) {
	for path := range s.walkSubtree(nil) {
		if root, _ := s.findRoot([]byte(path)); len(root) == len(path) {
			roots = append(roots, root)
		}
	}
	return roots
}

// hasOverlap reports whether path is at, above or beneath a path of the set.
func (s *pathSet) hasOverlap(path []byte) bool {
	return !s.isEmpty() && (s.coversPath(path) || s.hasPathWithin(path))
}
