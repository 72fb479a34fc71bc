package sharing

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// LinkGraph records which paths of one collection a project has only as targets of symbolic links, and for which
// links. It is empty for a project without such paths. What was pinned before federation version 3 counts as named.
type LinkGraph struct {
	// targetRoots were pinned for links. namedRoots override them, whether above or beneath.
	targetRoots, namedRoots pathSet
	// targetsByLink holds each link's chain in order, up to its last implicit element. An element is needed only while
	// the project has those before it, with the texts that it had.
	targetsByLink map[string][][]byte
}

func newLinkGraph() *LinkGraph {
	return &LinkGraph{targetRoots: pathSet{}, namedRoots: pathSet{}, targetsByLink: map[string][][]byte{}}
}

// ApplyEvent ignores the kind DROPPED, which ProjectRules applies in batches.
func (g *LinkGraph) ApplyEvent(event *pb.LinkEvent) {
	switch event.Kind {
	case pb.LinkEventKind_LINK_EVENT_KIND_LINK:
		if len(event.Paths) == 0 {
			delete(g.targetsByLink, string(event.Path))
		} else {
			g.targetsByLink[string(event.Path)] = event.Paths
		}
	case pb.LinkEventKind_LINK_EVENT_KIND_TARGET:
		g.targetRoots.addPath(event.Path)
	case pb.LinkEventKind_LINK_EVENT_KIND_NAMED:
		g.namedRoots.addPath(event.Path)
	case pb.LinkEventKind_LINK_EVENT_KIND_DROPPED:
	}
}

// IsImplicit reports whether the project may have path only because a link leads to it.
func (g *LinkGraph) IsImplicit(path []byte) bool {
	return g.targetRoots.coversPath(path) && !g.IsNamed(path)
}

// IsNamed reports whether an event of the kind NAMED covers path.
func (g *LinkGraph) IsNamed(path []byte) bool { return g.namedRoots.coversPath(path) }

// OverlapsTarget reports whether path is at, above or beneath one that has been pinned for a link.
func (g *LinkGraph) OverlapsTarget(path []byte) bool { return g.targetRoots.hasOverlap(path) }

// GetTargets returns the recorded chain of the link at path. The caller must not modify them.
func (g *LinkGraph) GetTargets(path []byte) [][]byte { return g.targetsByLink[string(path)] }

// ListLinks returns the links with a recorded chain, in byte order.
func (g *LinkGraph) ListLinks() []string { return slices.Sorted(maps.Keys(g.targetsByLink)) }

// CountCommonElements returns the length of the common prefix of two chains.
func CountCommonElements(a, b [][]byte) (count int) {
	for count < min(len(a), len(b)) && bytes.Equal(a[count], b[count]) {
		count++
	}
	return count
}

// cutChain returns the elements of chain before the first for which isRemoved holds.
func cutChain(chain [][]byte, isRemoved func(path []byte) bool) [][]byte {
	if index := slices.IndexFunc(chain, isRemoved); index >= 0 {
		return chain[:index]
	}
	return chain
}

// findReachableTargets returns the chains of the named links, and of the links beneath the directories at their ends.
// A link within a chain adds nothing, since the chain has all that it needs from that link.
func (g *LinkGraph) findReachableTargets(isRemoved func(path []byte) bool) pathSet {
	var pending [][]byte
	var implicitLinks []string
	for link, chain := range g.targetsByLink {
		switch {
		case isRemoved([]byte(link)):
		case g.IsImplicit([]byte(link)):
			implicitLinks = append(implicitLinks, link)
		default:
			pending = append(pending, cutChain(chain, isRemoved)...)
		}
	}
	slices.Sort(implicitLinks)
	reachable := pathSet{}
	for ; len(pending) > 0; pending = pending[1:] {
		if reachable.coversPath(pending[0]) {
			continue
		}
		reachable.addPath(pending[0])
		prefix := strings.TrimPrefix(string(pending[0])+"/", "/")
		index, _ := slices.BinarySearch(implicitLinks, prefix)
		for ; index < len(implicitLinks) && strings.HasPrefix(implicitLinks[index], prefix); index++ {
			pending = append(pending, cutChain(g.targetsByLink[implicitLinks[index]], isRemoved)...)
		}
	}
	return reachable
}

// ListOrphans returns, in byte order, the removals of the implicit paths that no link needs without the paths for
// which isRemoved holds. formerTargets are those of links that the graph no longer has.
func (g *LinkGraph) ListOrphans(
	collectionID uint64, formerTargets [][]byte, isRemoved func(path []byte) bool,
) []*pb.ProjectItemChange_Removal {
	return g.listUnreachable(collectionID, g.findReachableTargets(isRemoved), formerTargets, isRemoved)
}

func (g *LinkGraph) listUnreachable(
	collectionID uint64, reachable pathSet, formerTargets [][]byte, isRemoved func(path []byte) bool,
) (orphans []*pb.ProjectItemChange_Removal) {
	orphaned := pathSet{}
	for _, targets := range append(slices.Collect(maps.Values(g.targetsByLink)), formerTargets) {
		for _, target := range targets {
			if g.IsImplicit(target) && !reachable.coversPath(target) && !isRemoved(target) {
				orphaned.addPath(target)
			}
		}
	}
	if len(orphaned) == 0 {
		return nil
	}
	keptPathsByRoot := map[string][][]byte{}
	for _, path := range slices.Concat(reachable.listRoots(), g.namedRoots.listRoots()) {
		if root, found := orphaned.findRoot(path); found {
			keptPathsByRoot[string(root)] = append(keptPathsByRoot[string(root)], path)
		}
	}
	for _, root := range orphaned.listRoots() {
		orphans = append(orphans, &pb.ProjectItemChange_Removal{
			CollectionId: collectionID, Path: root, IsLinkTarget: true, KeptPaths: keptPathsByRoot[string(root)],
		})
	}
	return orphans
}

// IsChainLink reports whether the symbolic link at path was pinned only as part of another link's chain. One from a
// snapshot has the rule FIXED, so its graph tells.
func (p *ProjectRules) IsChainLink(collectionID uint64, path []byte) bool {
	kind, _, _ := p.GetPathRules(collectionID).GetRule(path)
	if kind != pb.PathRuleKind_PATH_RULE_KIND_FIXED {
		return kind == pb.PathRuleKind_PATH_RULE_KIND_CHAIN_LINK
	}
	graph := p.GetLinkGraph(collectionID)
	root, _ := graph.targetRoots.findRoot(path)
	return graph.IsImplicit(path) && len(root) == len(path)
}
