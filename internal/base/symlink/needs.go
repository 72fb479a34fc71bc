package symlink

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
)

// NeededPaths has true for a path with everything beneath it, and false for a link that only a chain needs.
type NeededPaths map[string]bool

// CoversPath reports whether path is within one of the subtrees.
func (n NeededPaths) CoversPath(path string) bool {
	for ancestor := range names.WalkAncestors([]byte(path)) {
		if n[string(ancestor)] {
			return true
		}
	}
	return false
}

// HasPath reports whether path is within one of the subtrees, or is a link of a chain.
func (n NeededPaths) HasPath(path string) bool {
	_, isNeeded := n[path]
	return isNeeded || n.CoversPath(path)
}

// AddChains adds the chains of those of linkPaths that n covers, until it covers no further one. It modifies linkPaths.
func (n NeededPaths) AddChains(linkPaths []string, resolveLinks func(paths []string) ([]Chain, error)) error {
	for {
		var covered []string
		linkPaths = slices.DeleteFunc(linkPaths, func(path string) bool {
			isCovered := n.CoversPath(path)
			if isCovered {
				covered = append(covered, path)
			}
			return isCovered
		})
		if len(covered) == 0 {
			return nil
		}
		slices.Sort(covered)
		chains, err := resolveLinks(covered)
		if err != nil {
			return err
		}
		for _, chain := range chains {
			for _, path := range chain.ListTargets() {
				n[path] = n[path] || chain.Err == nil && path == chain.End
			}
		}
	}
}
