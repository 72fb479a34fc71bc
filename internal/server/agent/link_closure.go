package agent

import (
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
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
