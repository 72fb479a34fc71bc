package agent

import (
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

func (c *linkClosure) takePending() map[string]scan.Scope {
	pending := c.pending
	c.pending = map[string]scan.Scope{}
	return pending
}

// addLinks adds the targets of links, except traversed links and a link's own ancestors.
func (c *linkClosure) addLinks(links []resolvedLink) {
	for _, link := range links {
		for i, target := range link.targets {
			if isCovered(c.covered, target) || slices.Contains(link.traversedLinks, target) ||
				names.IsWithin([]byte(link.path), []byte(target)) {
				continue
			}
			c.covered[target], c.linkByTarget[target] = scan.ScopeSubtree, link.path
			if link.isDirectory && i == len(link.targets)-1 {
				c.pending[target] = scan.ScopeSubtree
			}
		}
	}
}

// followAncestorLinks adds the paths at which the pending subtrees are now, because a link to a directory has replaced
// one of their ancestors. resolveLinks also receives paths that are not links.
func (c *linkClosure) followAncestorLinks(resolveLinks func(paths []string) ([]resolvedLink, error)) error {
	// Each pass shortens the unresolved suffix of a path.
	for paths := slices.Collect(maps.Keys(c.pending)); len(paths) > 0; {
		directoryByLink := map[string]string{}
		for batch := range slices.Chunk(listAncestors(paths), linkBatchCount) {
			links, err := resolveLinks(batch)
			if err != nil {
				return err
			}
			for _, link := range links {
				if link.isDirectory {
					directoryByLink[link.path] = link.getLastTarget()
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
