package regions

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// incomingLinks holds the targets that lack the region of a link outside the path of a protect, which may save them.
type incomingLinks struct {
	policy *Policy
	// targets has one element for each region, by name.
	targets []unboundTargets
}

type unboundTargets struct {
	region       string
	sortedPaths  []string
	linkByTarget map[string]string
}

// FindIncomingLinks follows the links above all restricted paths, and their present and pinned links except those within
// scanned. It changes neither the index nor a rule, and runs within RunExclusive.
func (l *LinkRegions) FindIncomingLinks(
	ctx context.Context, update indexer.Update, scanned map[string]scan.Scope,
) (*incomingLinks, error) {
	if linktree.IsCovered(scanned, "") && update.Job.Counts.LinkCount.Load() == 0 {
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
	u := p.service.indexer.GetUpdater(p.collection.Name)
	job, release, err := u.PrepareJob(ctx, update)
	if err != nil {
		return nil, err
	}
	defer release()
	trees := []linktree.Tree{linktree.OriginTree{Updater: u, Collection: p.collection, Job: job, FallsBackToIndex: true, IsUnscanned: true}}
	if l.pinned != nil && len(l.pinned.LinksByPath) > 0 {
		trees = append(trees, l.pinned)
	}
	for _, linkRegion := range slices.Sorted(maps.Keys(rules.subtreesByRegion)) {
		closure := linktree.NewClosure(rules.subtreesByRegion[linkRegion])
		for _, tree := range trees {
			if err := closure.FollowAncestorLinks(ctx, tree); err != nil {
				return nil, err
			}
		}
		maps.DeleteFunc(closure.Pending, func(path string, _ scan.Scope) bool { return linktree.IsCovered(scanned, path) })
		err := closure.FollowLinks(ctx, trees, func(links []linktree.ResolvedLink) error {
			links, err := l.omitTraversalRules(ctx, job, links, func(string) string { return linkRegion })
			for _, link := range links {
				closure.AddLink(link, false)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if targets := closure.LinkByTarget; len(targets) > 0 {
			incoming.targets = append(incoming.targets, unboundTargets{linkRegion, slices.Sorted(maps.Keys(targets)), targets})
		}
	}
	return incoming, nil
}

// BindPaths precedes the uploads of the subtrees at paths. It begins a rule, which stays pending, for each part of them
// that is a target, or else refuses that part.
func (i *incomingLinks) BindPaths(ctx context.Context, paths []string) error {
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

// bindProjectFiles calls BindPaths for the files of the project of p that have no durable copy.
func (i *incomingLinks) bindProjectFiles(ctx context.Context, p *Policy) error {
	if len(i.targets) == 0 {
		return nil
	}
	paths, err := p.listUnsavedPaths(ctx)
	if err != nil {
		return err
	}
	return i.BindPaths(ctx, paths)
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
