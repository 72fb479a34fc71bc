package agent

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// incomingLinks holds the targets that lack the region of a link outside the path of a protect, which may save them.
type incomingLinks struct {
	policy *regionPolicy
	// targets has one element for each region, by name.
	targets []unboundTargets
}

type unboundTargets struct {
	region       string
	sortedPaths  []string
	linkByTarget map[string]string
}

// findIncomingLinks follows the links above all restricted paths, and their present and pinned links except those within
// scanned. It changes neither the index nor a rule, and runs within runExclusive.
func (l *linkRegions) findIncomingLinks(
	ctx context.Context, update indexUpdate, scanned map[string]scan.Scope,
) (*incomingLinks, error) {
	if isCovered(scanned, "") && update.job.Counts.LinkCount.Load() == 0 {
		return &incomingLinks{}, nil
	}
	p, incoming := l.policy, &incomingLinks{policy: l.policy}
	if err := p.loadRules(); err != nil || p.getRules().UniformRegion != "" {
		return incoming, err
	}
	rules, err := l.loadRuleSet(ctx)
	if err != nil {
		return nil, err
	}
	u := p.agent.getUpdater(p.collection.Name)
	job, release, err := u.prepareJob(ctx, update)
	if err != nil {
		return nil, err
	}
	defer release()
	trees := []linkTree{originTree{updater: u, collection: p.collection, job: job, fallsBackToIndex: true, isUnscanned: true}}
	if l.pinned != nil && len(l.pinned.linksByPath) > 0 {
		trees = append(trees, l.pinned)
	}
	for _, linkRegion := range slices.Sorted(maps.Keys(rules.subtreesByRegion)) {
		closure := newLinkClosure(rules.subtreesByRegion[linkRegion])
		for _, tree := range trees {
			if err := closure.followAncestorLinks(ctx, tree); err != nil {
				return nil, err
			}
		}
		maps.DeleteFunc(closure.pending, func(path string, _ scan.Scope) bool { return isCovered(scanned, path) })
		err := closure.followLinks(ctx, trees, func(links []resolvedLink) error {
			links, err := l.omitTraversalRules(ctx, job, links, func(string) string { return linkRegion })
			for _, link := range links {
				closure.addLink(link, false)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if targets := closure.linkByTarget; len(targets) > 0 {
			incoming.targets = append(incoming.targets, unboundTargets{linkRegion, slices.Sorted(maps.Keys(targets)), targets})
		}
	}
	return incoming, nil
}

// bindPaths precedes the uploads of the subtrees at paths. It begins a rule, which stays pending, for each part of them
// that is a target, or else refuses that part.
func (i *incomingLinks) bindPaths(ctx context.Context, paths []string) error {
	for _, targets := range i.targets {
		linkByPath, errorByPath := targets.intersectSubtrees(paths), map[string]error{}
		boundPaths, err := newPendingLinkRegions(i.policy).bindOrFailTargets(ctx, errorByPath, targets.region,
			slices.Sorted(maps.Keys(linkByPath)))
		if err == nil && len(boundPaths) > 0 {
			_, err = i.policy.requestRegions(ctx, nil, 0)
		}
		if err != nil {
			return err
		}
		for path, cause := range errorByPath {
			i.policy.refusals.addRefusal(path, newLinkRefusal(linkByPath[path], targets.region, path, cause))
		}
	}
	return nil
}

// bindProjectFiles calls bindPaths for the files of the project of p that have no durable copy.
func (i *incomingLinks) bindProjectFiles(ctx context.Context, p *regionPolicy) error {
	if len(i.targets) == 0 {
		return nil
	}
	paths, err := p.listUnsavedPaths(ctx)
	if err != nil {
		return err
	}
	return i.bindPaths(ctx, paths)
}

// intersectSubtrees returns the subtrees that are within both one of paths and a target, each with the target's link.
func (t unboundTargets) intersectSubtrees(paths []string) (linkByPath map[string]string) {
	linkByPath = map[string]string{}
	for _, path := range paths {
		for ancestor := range names.WalkAncestors([]byte(path)) {
			if link, isTarget := t.linkByTarget[string(ancestor)]; isTarget {
				linkByPath[path] = link
			}
		}
		index, _ := slices.BinarySearch(t.sortedPaths, dataset.JoinPath(path, ""))
		for _, target := range t.sortedPaths[index:] {
			if !names.IsWithin([]byte(target), []byte(path)) {
				break
			}
			linkByPath[target] = t.linkByTarget[target]
		}
	}
	return linkByPath
}

func newLinkRefusal(linkPath, linkRegion, target string, cause error) error {
	return errcode.New(errcode.Placement, "symbolic link %q in region %q leads to %q: %w",
		linkPath, linkRegion, target, cause)
}
