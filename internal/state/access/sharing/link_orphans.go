package sharing

import (
	"bytes"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
)

// Orphan is a link target that leaves a project because no link needs it any more.
type Orphan struct {
	Path []byte
	// KeptPaths are the subtrees of Path that stay, with their parent directories.
	KeptPaths [][]byte
	// isCovered marks a target that stays within a wider one, and so loses only its own rule.
	isCovered bool
}

func omitCovered(orphans []Orphan) []Orphan {
	return slices.DeleteFunc(orphans, func(orphan Orphan) bool { return orphan.isCovered })
}

// removeSubtree forgets the links within root, and ends each chain before its first element there, except for what
// is within kept.
func (g *LinkGraph) removeSubtree(root []byte, kept pathSet) {
	isRemoved := func(path []byte) bool { return names.IsWithin(path, root) && !kept.coversPath(path) }
	for _, entry := range g.links.listSubtree(string(root)) {
		if isRemoved([]byte(entry.link)) {
			g.setChain(entry.link, nil)
		} else {
			// A link that stays only within another's chain no longer needs its own.
			g.formerTargets = append(g.formerTargets, g.targetsByLink[entry.link]...)
		}
	}
	for _, entry := range g.elements.listSubtree(string(root)) {
		chain := g.targetsByLink[entry.link]
		if index := slices.IndexFunc(chain, isRemoved); index >= 0 {
			g.setChain(entry.link, chain[:index])
		}
	}
}

// DropOrphans forgets and returns the implicit paths that the events since its last call have left without a link.
// Its time depends on those events, not on the size of the graph.
func (g *LinkGraph) DropOrphans() []Orphan { return omitCovered(g.removePaths(nil)) }

// removePaths is DropOrphans after the removal of paths from the project. It also returns the covered orphans.
func (g *LinkGraph) removePaths(paths [][]byte) (orphans []Orphan) {
	removed := pathSet{}
	removed.addPaths(paths)
	for _, path := range paths {
		g.removeSubtree(path, pathSet{})
	}
	search := newTargetSearch(g)
	covered := map[string]bool{}
	for ; len(g.formerTargets) > 0; g.formerTargets = g.formerTargets[1:] {
		target := g.formerTargets[0]
		if !g.IsImplicit(target) || removed.coversPath(target) || covered[string(target)] || search.isChainElement(target) {
			continue
		}
		kept := pathSet{}
		for _, entry := range g.elements.listSubtree(string(target)) {
			if search.isChainElement([]byte(entry.path)) {
				kept.addPath([]byte(entry.path))
			}
		}
		for path := range g.namedRoots.walkSubtree(target) {
			if len(g.ListFiles([]byte(path))) == 0 {
				kept.addPath([]byte(path))
			}
		}
		isCovered := search.isNeeded(target)
		// A chain that leads beneath a file keeps no item, but stays recorded for a directory that replaces the file.
		keptPaths := slices.DeleteFunc(kept.listRoots(), func(path []byte) bool { return len(g.ListFiles(getParent(path))) > 0 })
		orphans = append(orphans, Orphan{Path: target, KeptPaths: keptPaths, isCovered: isCovered})
		if isCovered {
			covered[string(target)] = true
		} else {
			removed.addPath(target)
			g.removeSubtree(target, kept)
		}
	}
	return orphans
}

// targetSearch follows chains backwards. A path is needed if it is within an element of the chain of a named link, or
// of a link in a needed directory. A link within a chain needs nothing, since that chain has all that it uses.
type targetSearch struct {
	graph *LinkGraph
	// hasNeededLink is by element. It is false for those in visited until their search has ended, which breaks cycles.
	hasNeededLink map[string]bool
	visited       []string
}

func newTargetSearch(graph *LinkGraph) *targetSearch {
	return &targetSearch{graph: graph, hasNeededLink: map[string]bool{}}
}

func getParent(path []byte) []byte { return path[:max(bytes.LastIndexByte(path, '/'), 0)] }

func (s *targetSearch) isNeeded(path []byte) bool { return s.finishSearch(s.searchAncestors(path)) }

// isChainElement reports whether path itself is in the chain of a needed link.
func (s *targetSearch) isChainElement(path []byte) bool {
	return s.finishSearch(s.searchElement(string(path)))
}

// finishSearch keeps the negative results only of a search that has tried every link.
func (s *targetSearch) finishSearch(isNeeded bool) bool {
	for _, element := range s.visited {
		if isNeeded && !s.hasNeededLink[element] {
			delete(s.hasNeededLink, element)
		}
	}
	s.visited = s.visited[:0]
	return isNeeded
}

func (s *targetSearch) searchAncestors(path []byte) bool {
	for ancestor := range names.WalkAncestors(path) {
		if s.searchElement(string(ancestor)) {
			return true
		}
	}
	return false
}

func (s *targetSearch) searchElement(element string) bool {
	if hasNeededLink, isKnown := s.hasNeededLink[element]; isKnown {
		return hasNeededLink
	}
	s.hasNeededLink[element], s.visited = false, append(s.visited, element)
	for entry := range s.graph.elements.walkPath(element) {
		// A link to a directory that was never pinned for links keeps nothing within it.
		if !s.graph.IsImplicit([]byte(element)) {
			return false
		}
		if link := []byte(entry.link); !s.graph.IsImplicit(link) || s.searchAncestors(getParent(link)) {
			s.hasNeededLink[element] = true
			return true
		}
	}
	return false
}
