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
	// requestedRegion is that of the protect, which policy lacks for a project.
	requestedRegion string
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

// FindIncomingLinks follows the links above all restricted paths, also renamed ones, their archived links, and their present and
// pinned links except those within scanned, whose scan could not read failedPaths. It changes no rule, and runs within
// RunExclusive.
func (l *LinkRegions) FindIncomingLinks(
	ctx context.Context, update indexer.Update, scanned map[string]scan.Scope, failedPaths [][]byte,
) (_ *incomingLinks, err error) {
	p, incoming := l.policy, &incomingLinks{policy: l.policy, requestedRegion: l.policy.requestedRegion}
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
	renamedByRegion, err := p.findRenamedSubtrees(ctx, incoming.rules, job, failedPaths)
	if err != nil {
		return nil, err
	}
	current := p.newCurrentTree(ctx, update, job, true)
	// A scan of the whole collection without a failure has read everything to which a link can lead.
	checksScannedLinks := len(failedPaths) > 0 || !linktree.IsCovered(scanned, "") && update.Job.Counts.LinkCount.Load() > 0
	for _, linkRegion := range slices.Sorted(maps.Keys(incoming.rules.subtreesByRegion)) {
		subtrees := maps.Clone(incoming.rules.subtreesByRegion[linkRegion])
		for _, path := range renamedByRegion[linkRegion] {
			subtrees[path] = scan.ScopeSubtree
		}
		search := &linkSearch{links: l, current: current, closure: linktree.NewClosure(subtrees), region: linkRegion}
		if err := search.followLinks(ctx, scanned); err != nil {
			return nil, err
		}
		if len(search.closure.LinkByTarget) > 0 {
			incoming.targets = append(incoming.targets, newUnboundTargets(linkRegion, maps.Clone(search.closure.LinkByTarget), newLinkRefusal))
		}
		if checksScannedLinks {
			if err := search.followScannedLinks(ctx); err != nil {
				return nil, err
			}
		}
		paths := append(search.closure.SelectOverlapping(isFailed), search.blockedPaths...)
		if err := incoming.checkFailedPaths(ctx, current, linkRegion, paths); err != nil {
			return nil, err
		}
	}
	return incoming, nil
}

// linkSearch completes closure, which begins with the subtrees of region.
type linkSearch struct {
	links   *LinkRegions
	current *linktree.CurrentTree
	closure *linktree.Closure
	region  string
	// scannedSubtrees are those whose present links followLinks has left to BindLinkTargets.
	scannedSubtrees map[string]scan.Scope
	// blockedPaths are those at which a chain could not be read.
	blockedPaths []string
}

func (s *linkSearch) followLinks(ctx context.Context, scanned map[string]scan.Scope) error {
	trees := []linktree.Tree{s.current}
	if pinned := s.links.pinned; pinned != nil && len(pinned.LinksByPath) > 0 {
		trees = append(trees, pinned)
	}
	for _, tree := range trees {
		if err := s.closure.FollowAncestorLinks(ctx, tree); err != nil {
			return err
		}
	}
	addLinks := func(links []linktree.ResolvedLink) error {
		links, err := s.addLinks(ctx, links)
		for _, link := range links {
			for _, target := range link.ListRegionTargets() {
				// The closure omits a target that has a rule, which may be pending.
				if _, isUnbound := s.closure.LinkByTarget[target]; !isUnbound && !names.IsWithin([]byte(link.Path), []byte(target)) {
					s.links.policy.bounds.addBound(target, s.region)
				}
			}
		}
		return err
	}
	s.scannedSubtrees = maps.Clone(s.closure.Pending)
	maps.DeleteFunc(s.scannedSubtrees, func(path string, _ scan.Scope) bool { return !linktree.IsCovered(scanned, path) })
	maps.DeleteFunc(s.closure.Pending, func(path string, _ scan.Scope) bool { return linktree.IsCovered(scanned, path) })
	if err := linktree.ScanChains(ctx, linktree.ArchivedLinks{CurrentTree: s.current}, s.scannedSubtrees, addLinks); err != nil {
		return err
	}
	return s.closure.FollowLinks(ctx, trees, addLinks)
}

// followScannedLinks follows the links of s.scannedSubtrees, only to find what cannot be read behind them.
func (s *linkSearch) followScannedLinks(ctx context.Context) error {
	addLinks := func(links []linktree.ResolvedLink) error {
		_, err := s.addLinks(ctx, links)
		return err
	}
	indexed := s.current.OriginTree
	indexed.IsUnscanned = false
	if err := linktree.ScanChains(ctx, indexed, s.scannedSubtrees, addLinks); err != nil {
		return err
	}
	return s.closure.FollowLinks(ctx, []linktree.Tree{s.current}, addLinks)
}

// addLinks returns those of links that pass on the region.
func (s *linkSearch) addLinks(ctx context.Context, links []linktree.ResolvedLink) ([]linktree.ResolvedLink, error) {
	links, err := s.links.omitTraversalRules(ctx, s.current.Job, links, func(string) string { return s.region })
	for _, link := range links {
		s.closure.AddLink(link, false)
		if link.ReadErr != nil {
			s.blockedPaths = append(s.blockedPaths, link.StopPath)
		}
	}
	return links, err
}

// checkFailedPaths refuses every upload outside linkRegion if one of paths, which its subtrees or links reach, may hide a link.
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
// part of them that is a target or has been renamed from a restricted path, or else refuses that part. If the requested
// region is the obstacle, it refuses the request, whose rule must not be confirmed.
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
			refusal, requested := targets.newRefusal(sourceByPath[path], targets.region, path, cause), i.requestedRegion
			if requested != "" && areRegionsUnrelated(i.policy.service.registry.IsRegionInside, requested, targets.region) {
				return refusal
			}
			i.policy.refusals.addRefusal(path, refusal)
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
	i.requestedRegion = p.requestedRegion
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
