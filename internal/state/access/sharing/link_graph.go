package sharing

import (
	"cmp"
	"iter"

	"github.com/google/btree"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const linkIndexDegree = 32

// LinkGraph records which paths of one collection a project has only as targets of symbolic links, and for which
// links. What was pinned before federation version 3 counts as named.
type LinkGraph struct {
	// targetRoots were pinned for links. namedRoots override them, whether above or beneath.
	targetRoots, namedRoots pathSet
	// isFile has the ancestors of namedRoots and of chains' elements that are not directories.
	isFile map[string]bool
	// targetsByLink holds each link's chain in order, up to its last element that is not named. An element is needed only while
	// the project has those before it, with the texts that it had.
	targetsByLink map[string][][]byte
	// links indexes targetsByLink by the link's path, and elements by each path of its chain.
	links, elements linkIndex
	// formerTargets have left a chain since the last DropOrphans, or are new and may have entered none.
	formerTargets [][]byte
}

type linkIndexEntry struct{ path, link string }

type linkIndex struct{ *btree.BTreeG[linkIndexEntry] }

func newLinkIndex() linkIndex {
	return linkIndex{btree.NewG(linkIndexDegree, func(a, b linkIndexEntry) bool {
		return cmp.Or(cmp.Compare(a.path, b.path), cmp.Compare(a.link, b.link)) < 0
	})}
}

func (i linkIndex) walkPath(path string) iter.Seq[linkIndexEntry] {
	return func(yield func(linkIndexEntry) bool) {
		i.AscendRange(linkIndexEntry{path: path}, linkIndexEntry{path: path + "\x00"}, yield)
	}
}

// listSubtree returns the entries at and beneath root.
func (i linkIndex) listSubtree(root string) (entries []linkIndexEntry) {
	appendEntry := func(entry linkIndexEntry) bool {
		entries = append(entries, entry)
		return true
	}
	if root == "" {
		i.Ascend(appendEntry)
		return entries
	}
	i.walkPath(root)(appendEntry)
	i.AscendRange(linkIndexEntry{path: root + "/"}, linkIndexEntry{path: root + string('/'+1)}, appendEntry)
	return entries
}

func newLinkGraph() *LinkGraph {
	return &LinkGraph{
		targetRoots: pathSet{}, namedRoots: pathSet{}, targetsByLink: map[string][][]byte{},
		links: newLinkIndex(), elements: newLinkIndex(), isFile: map[string]bool{},
	}
}

// ApplyEvent changes the record. DropOrphans follows the last event of a stage.
func (g *LinkGraph) ApplyEvent(event *pb.LinkEvent) {
	switch event.Kind {
	case pb.LinkEventKind_LINK_EVENT_KIND_LINK:
		g.setChain(string(event.Path), event.Paths)
	case pb.LinkEventKind_LINK_EVENT_KIND_TARGET:
		g.targetRoots.addPath(event.Path)
		g.formerTargets = append(g.formerTargets, event.Path)
	case pb.LinkEventKind_LINK_EVENT_KIND_NAMED:
		g.namedRoots.addPath(event.Path)
	case pb.LinkEventKind_LINK_EVENT_KIND_FILE:
		g.isFile[string(event.Path)] = true
	case pb.LinkEventKind_LINK_EVENT_KIND_DIRECTORY:
		delete(g.isFile, string(event.Path))
	}
}

func (g *LinkGraph) setChain(link string, chain [][]byte) {
	for _, element := range g.targetsByLink[link] {
		g.elements.Delete(linkIndexEntry{string(element), link})
		g.formerTargets = append(g.formerTargets, element)
	}
	if len(chain) == 0 {
		delete(g.targetsByLink, link)
		g.links.Delete(linkIndexEntry{link, link})
		return
	}
	g.targetsByLink[link] = chain
	g.links.ReplaceOrInsert(linkIndexEntry{link, link})
	for _, element := range chain {
		g.elements.ReplaceOrInsert(linkIndexEntry{string(element), link})
	}
}

// IsImplicit reports whether the project may have path only because a link leads to it.
func (g *LinkGraph) IsImplicit(path []byte) bool {
	return g.targetRoots.coversPath(path) && !g.IsNamed(path)
}

// IsNamed reports whether an event of the kind NAMED covers path.
func (g *LinkGraph) IsNamed(path []byte) bool { return g.namedRoots.coversPath(path) }

// IsAboveNamed reports whether path is not named, but one of its descendants is.
func (g *LinkGraph) IsAboveNamed(path []byte) bool {
	return g.namedRoots.hasPathWithin(path) && !g.IsNamed(path)
}

// ListFiles returns those of path and its ancestors for which an event of the kind FILE is in force.
func (g *LinkGraph) ListFiles(path []byte) (files [][]byte) {
	if len(g.isFile) == 0 {
		return nil
	}
	for ancestor := range names.WalkAncestors(path) {
		if g.isFile[string(ancestor)] {
			files = append(files, ancestor)
		}
	}
	return files
}

// OverlapsTarget reports whether path is at, above or beneath one that has been pinned for a link.
func (g *LinkGraph) OverlapsTarget(path []byte) bool { return g.targetRoots.hasOverlap(path) }

// GetTargets returns the recorded chain of the link at path. The caller must not modify them.
func (g *LinkGraph) GetTargets(path []byte) [][]byte { return g.targetsByLink[string(path)] }

// ListLinksThrough returns the links whose recorded chains have path.
func (g *LinkGraph) ListLinksThrough(path []byte) (links [][]byte) {
	for entry := range g.elements.walkPath(string(path)) {
		links = append(links, []byte(entry.link))
	}
	return links
}

// ListLinksBeneath returns the links whose recorded chains have a proper descendant of path.
func (g *LinkGraph) ListLinksBeneath(path []byte) (links [][]byte) {
	if g.elements.Len() == 0 {
		return nil
	}
	for _, entry := range g.elements.listSubtree(string(path)) {
		if len(entry.path) > len(path) {
			links = append(links, []byte(entry.link))
		}
	}
	return links
}

// IsChainLink reports whether the project has the symbolic link at path only as part of another link's chain. One from a
// snapshot has the rule FIXED, and one that has outlived its directory has none, so their graph tells.
func (p *ProjectRules) IsChainLink(collectionID uint64, path []byte) bool {
	kind, _, hasRule := p.GetPathRules(collectionID).GetRule(path)
	graph := p.GetLinkGraph(collectionID)
	if hasRule && kind != pb.PathRuleKind_PATH_RULE_KIND_FIXED {
		return kind == pb.PathRuleKind_PATH_RULE_KIND_CHAIN_LINK && !newTargetSearch(graph).isNeeded(getParent(path))
	}
	if !graph.IsImplicit(path) {
		return false
	}
	root, _ := graph.targetRoots.findRoot(path)
	return len(root) == len(path) || !newTargetSearch(graph).isNeeded(getParent(path))
}
