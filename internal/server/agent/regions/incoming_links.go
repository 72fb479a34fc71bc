package regions

import (
	"context"
	"maps"
	"slices"
	"sync"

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
	// rules is nil if all files have one region.
	rules *ruleSet
	// targets has at most one element for each region, by name.
	targets []unboundTargets
}

// unboundTargets are the paths that need region because of a link, or of their former path.
type unboundTargets struct {
	region         string
	sortedPaths    []string
	sourceByTarget map[string]string
	newRefusal     refusalFunc
}

type refusalFunc func(sourcePath, sourceRegion, target string, cause error) error

func newUnboundTargets(sourceRegion string, sourceByTarget map[string]string, newRefusal refusalFunc) unboundTargets {
	return unboundTargets{sourceRegion, slices.Sorted(maps.Keys(sourceByTarget)), sourceByTarget, newRefusal}
}

// FindIncomingLinks follows the links above all restricted paths, their archived links, and their present and pinned links
// except those within scanned, whose scan could not read failedPaths. It changes no rule, and runs within RunExclusive.
func (l *LinkRegions) FindIncomingLinks(
	ctx context.Context, update indexer.Update, scanned map[string]scan.Scope, failedPaths [][]byte,
) (_ *incomingLinks, err error) {
	p, incoming := l.policy, &incomingLinks{policy: l.policy}
	if err := p.loadRules(); err != nil || p.getRules().UniformRegion != "" {
		return incoming, err
	}
	if incoming.rules, err = l.loadRuleSet(ctx); err != nil {
		return nil, err
	}
	job, release, err := p.service.indexer.GetUpdater(p.collection.Name).PrepareJob(ctx, update)
	if err != nil {
		return nil, err
	}
	defer release()
	var mutex sync.Mutex
	isFailed := map[string]bool{}
	job.ReportFailure = func(path string, _ error) {
		mutex.Lock()
		defer mutex.Unlock()
		isFailed[path] = true
	}
	for _, path := range failedPaths {
		job.ReportFailure(string(path), nil)
	}
	current := p.newCurrentTree(ctx, update, job, true)
	for _, linkRegion := range slices.Sorted(maps.Keys(incoming.rules.subtreesByRegion)) {
		closure := linktree.NewClosure(incoming.rules.subtreesByRegion[linkRegion])
		if err := l.followLinks(ctx, current, closure, linkRegion, scanned); err != nil {
			return nil, err
		}
		if len(closure.LinkByTarget) > 0 {
			incoming.targets = append(incoming.targets, newUnboundTargets(linkRegion, closure.LinkByTarget, newLinkRefusal))
		}
		if err := incoming.checkFailedPaths(ctx, current, linkRegion, closure.SelectOverlapping(isFailed)); err != nil {
			return nil, err
		}
	}
	return incoming, nil
}

// followLinks completes closure, which has the rules of linkRegion.
func (l *LinkRegions) followLinks(
	ctx context.Context, current *linktree.CurrentTree, closure *linktree.Closure, linkRegion string, scanned map[string]scan.Scope,
) error {
	trees := []linktree.Tree{current}
	if l.pinned != nil && len(l.pinned.LinksByPath) > 0 {
		trees = append(trees, l.pinned)
	}
	for _, tree := range trees {
		if err := closure.FollowAncestorLinks(ctx, tree); err != nil {
			return err
		}
	}
	addLinks := func(links []linktree.ResolvedLink) error {
		links, err := l.omitTraversalRules(ctx, current.Job, links, func(string) string { return linkRegion })
		for _, link := range links {
			closure.AddLink(link, false)
			for _, target := range link.ListRegionTargets() {
				// The closure omits a target that has a rule, which may be pending.
				if _, isUnbound := closure.LinkByTarget[target]; !isUnbound && !names.IsWithin([]byte(link.Path), []byte(target)) {
					l.policy.bounds.addBound(target, linkRegion)
				}
			}
		}
		return err
	}
	scannedRules := maps.Clone(closure.Pending)
	maps.DeleteFunc(scannedRules, func(path string, _ scan.Scope) bool { return !linktree.IsCovered(scanned, path) })
	maps.DeleteFunc(closure.Pending, func(path string, _ scan.Scope) bool { return linktree.IsCovered(scanned, path) })
	if err := linktree.ScanChains(ctx, linktree.ArchivedLinks{CurrentTree: current}, scannedRules, addLinks); err != nil {
		return err
	}
	return closure.FollowLinks(ctx, trees, addLinks)
}

// checkFailedPaths refuses every upload outside linkRegion if one of paths, which overlap its subtrees, may hide a link.
func (i *incomingLinks) checkFailedPaths(ctx context.Context, current *linktree.CurrentTree, linkRegion string, paths []string) error {
	path, cause, err := current.FindUnreadablePath(ctx, paths)
	if err != nil || cause == nil {
		return err
	}
	i.policy.bounds.addUnreadablePath(linkRegion, errcode.New(errcode.Placement, "it may be the target of a symbolic link in region %q, "+
		"because the agent cannot read %q (%v): make that readable, or exclude it", linkRegion, path, cause))
	for ruleRegion, subtrees := range i.rules.subtreesByRegion {
		for subtree := range subtrees {
			i.policy.bounds.addBound(subtree, ruleRegion)
		}
	}
	return nil
}

// BindPaths precedes the uploads of the subtrees at paths, which are indexed. It begins a rule, which stays pending, for each
// part of them that is a target or has been renamed from a restricted path, or else refuses that part.
func (i *incomingLinks) BindPaths(ctx context.Context, paths []string) error {
	if i.rules == nil {
		return nil
	}
	renamed, err := i.policy.findRenamedPaths(ctx, i.rules, paths)
	if err != nil {
		return err
	}
	for _, targets := range slices.Concat(i.targets, renamed) {
		sourceByPath, errorByPath := targets.intersectSubtrees(paths), map[string]error{}
		boundPaths, err := newPendingLinkRegions(i.policy).bindOrFailTargets(ctx, errorByPath, targets.region,
			slices.Sorted(maps.Keys(sourceByPath)))
		if err == nil && len(boundPaths) > 0 {
			_, err = i.policy.requestRegions(ctx, nil, 0)
		}
		if err != nil {
			return err
		}
		for path, cause := range errorByPath {
			i.policy.refusals.addRefusal(path, targets.newRefusal(sourceByPath[path], targets.region, path, cause))
		}
	}
	return nil
}

// bindProjectFiles calls BindPaths for the files of the project of p that have no durable copy.
func (i *incomingLinks) bindProjectFiles(ctx context.Context, p *Policy) error {
	if i.rules == nil {
		return nil
	}
	paths, err := p.listUnsavedPaths(ctx)
	if err != nil {
		return err
	}
	return i.BindPaths(ctx, paths)
}

// intersectSubtrees returns the subtrees that are within both one of paths and a target, each with the target's source.
func (t unboundTargets) intersectSubtrees(paths []string) (sourceByPath map[string]string) {
	sourceByPath = map[string]string{}
	for _, path := range paths {
		for ancestor := range names.WalkAncestors([]byte(path)) {
			if source, isTarget := t.sourceByTarget[string(ancestor)]; isTarget {
				sourceByPath[path] = source
			}
		}
		index, _ := slices.BinarySearch(t.sortedPaths, dataset.JoinPath(path, ""))
		for _, target := range t.sortedPaths[index:] {
			if !names.IsWithin([]byte(target), []byte(path)) {
				break
			}
			sourceByPath[target] = t.sourceByTarget[target]
		}
	}
	return sourceByPath
}

func newLinkRefusal(linkPath, linkRegion, target string, cause error) error {
	return errcode.New(errcode.Placement, "symbolic link %q in region %q leads to %q: %w",
		linkPath, linkRegion, target, cause)
}
