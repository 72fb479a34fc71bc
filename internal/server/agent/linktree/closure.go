package linktree

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// Closure collects the paths to which the links of some subtrees pass on their region.
type Closure struct {
	// covered has the subtrees and the targets, and pending those of them whose links have not been added.
	covered, Pending map[string]scan.Scope
	LinkByTarget     map[string]string
}

func NewClosure(subtrees map[string]scan.Scope) *Closure {
	return &Closure{maps.Clone(subtrees), maps.Clone(subtrees), map[string]string{}}
}

// FollowLinks passes the links that trees have within the pending subtrees to addLinks, until none is pending.
func (c *Closure) FollowLinks(ctx context.Context, trees []Tree, addLinks func([]ResolvedLink) error) error {
	for len(c.Pending) > 0 {
		subtrees := c.Pending
		c.Pending = map[string]scan.Scope{}
		for _, tree := range trees {
			if err := ScanChains(ctx, tree, subtrees, addLinks); err != nil {
				return err
			}
		}
	}
	return nil
}

// ScanChains resolves the links that tree has within subtrees, in batches.
func ScanChains(ctx context.Context, tree Tree, subtrees map[string]scan.Scope, visit func([]ResolvedLink) error) error {
	return tree.ScanLinks(ctx, subtrees, func(paths []string) error {
		links, err := tree.ResolveLinks(ctx, paths)
		if err != nil {
			return err
		}
		return visit(links)
	})
}

// AddLink adds the targets of link. One of its own ancestors needs includesAncestors.
func (c *Closure) AddLink(link ResolvedLink, includesAncestors bool) {
	for _, target := range link.ListRegionTargets() {
		if IsCovered(c.covered, target) || !includesAncestors && names.IsWithin([]byte(link.Path), []byte(target)) {
			continue
		}
		c.covered[target], c.LinkByTarget[target] = scan.ScopeSubtree, link.Path
		if link.IsDirectory && target == link.End {
			c.Pending[target] = scan.ScopeSubtree
		}
	}
}

// SelectOverlapping returns, in byte order, those of paths that are within or above a subtree or a target.
func (c *Closure) SelectOverlapping(paths map[string]bool) []string {
	if len(paths) == 0 {
		return nil
	}
	ancestors := ListAncestors(slices.Collect(maps.Keys(c.covered)))
	return slices.DeleteFunc(slices.Sorted(maps.Keys(paths)), func(path string) bool {
		_, isAncestor := slices.BinarySearch(ancestors, path)
		return !isAncestor && !IsCovered(c.covered, path)
	})
}

// FollowAncestorLinks adds the paths at which the pending subtrees are now, because a link to a directory has replaced
// one of their ancestors in tree.
func (c *Closure) FollowAncestorLinks(ctx context.Context, tree Tree) error {
	// Each pass shortens the unresolved suffix of a path.
	for paths := slices.Collect(maps.Keys(c.Pending)); len(paths) > 0; {
		directoryByLink := map[string]string{}
		for batch := range slices.Chunk(ListAncestors(paths), LinkBatchCount) {
			links, err := tree.ResolveLinks(ctx, batch)
			if err != nil {
				return err
			}
			for _, link := range links {
				if link.IsDirectory {
					directoryByLink[link.Path] = link.End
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
				if !IsCovered(c.covered, target) && len(target) <= names.MaxPathSize {
					c.covered[target], c.Pending[target], c.LinkByTarget[target] = scan.ScopeSubtree, scan.ScopeSubtree, string(ancestor)
					targets = append(targets, target)
				}
			}
		}
		paths = targets
	}
	return nil
}

// ListAncestors returns the distinct proper ancestors of paths in byte order, without the root.
func ListAncestors(paths []string) []string {
	isAncestor := map[string]bool{}
	for _, path := range paths {
		for parent, _ := dataset.SplitPath(path); parent != "" && !isAncestor[parent]; parent, _ = dataset.SplitPath(parent) {
			isAncestor[parent] = true
		}
	}
	return slices.Sorted(maps.Keys(isAncestor))
}
