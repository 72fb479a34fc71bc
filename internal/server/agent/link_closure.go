package agent

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// linkClosure collects the paths to which the links of some subtrees pass on their region.
type linkClosure struct {
	// covered has the subtrees and the targets, and pending those of them whose links have not been added.
	covered, pending map[string]scan.Scope
	linkByTarget     map[string]string
}

func newLinkClosure(subtrees map[string]scan.Scope) *linkClosure {
	return &linkClosure{maps.Clone(subtrees), maps.Clone(subtrees), map[string]string{}}
}

// followLinks passes the links that trees have within the pending subtrees to addLinks, until none is pending.
func (c *linkClosure) followLinks(ctx context.Context, trees []linkTree, addLinks func([]resolvedLink) error) error {
	for len(c.pending) > 0 {
		subtrees := c.pending
		c.pending = map[string]scan.Scope{}
		for _, tree := range trees {
			if err := scanChains(ctx, tree, subtrees, addLinks); err != nil {
				return err
			}
		}
	}
	return nil
}

// scanChains resolves the links that tree has within subtrees, in batches.
func scanChains(ctx context.Context, tree linkTree, subtrees map[string]scan.Scope, visit func([]resolvedLink) error) error {
	return tree.scanLinks(ctx, subtrees, func(paths []string) error {
		links, err := tree.resolveLinks(ctx, paths)
		if err != nil {
			return err
		}
		return visit(links)
	})
}

// addLink adds the targets of link. One of its own ancestors needs includesAncestors.
func (c *linkClosure) addLink(link resolvedLink, includesAncestors bool) {
	for _, target := range link.listRegionTargets() {
		if isCovered(c.covered, target) || !includesAncestors && names.IsWithin([]byte(link.path), []byte(target)) {
			continue
		}
		c.covered[target], c.linkByTarget[target] = scan.ScopeSubtree, link.path
		if link.IsDirectory && target == link.End {
			c.pending[target] = scan.ScopeSubtree
		}
	}
}

// followAncestorLinks adds the paths at which the pending subtrees are now, because a link to a directory has replaced
// one of their ancestors in tree.
func (c *linkClosure) followAncestorLinks(ctx context.Context, tree linkTree) error {
	// Each pass shortens the unresolved suffix of a path.
	for paths := slices.Collect(maps.Keys(c.pending)); len(paths) > 0; {
		directoryByLink := map[string]string{}
		for batch := range slices.Chunk(listAncestors(paths), linkBatchCount) {
			links, err := tree.resolveLinks(ctx, batch)
			if err != nil {
				return err
			}
			for _, link := range links {
				if link.IsDirectory {
					directoryByLink[link.path] = link.End
				}
			}
		}
		var targets []string
		for _, path := range paths {
			for ancestor := range names.WalkAncestors([]byte(path)) {
				directory, isLink := directoryByLink[string(ancestor)]
				if !isLink || len(ancestor) == len(path) {
					continue
				}
				target := dataset.JoinPath(directory, path[len(ancestor)+1:])
				if !isCovered(c.covered, target) && len(target) <= names.MaxPathSize {
					c.covered[target], c.pending[target], c.linkByTarget[target] = scan.ScopeSubtree, scan.ScopeSubtree, string(ancestor)
					targets = append(targets, target)
				}
			}
		}
		paths = targets
	}
	return nil
}

// listAncestors returns the distinct proper ancestors of paths in byte order, without the root.
func listAncestors(paths []string) []string {
	isAncestor := map[string]bool{}
	for _, path := range paths {
		for parent, _ := dataset.SplitPath(path); parent != "" && !isAncestor[parent]; parent, _ = dataset.SplitPath(parent) {
			isAncestor[parent] = true
		}
	}
	return slices.Sorted(maps.Keys(isAncestor))
}
