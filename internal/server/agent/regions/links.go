package regions

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// LinkRegions gives the targets of symbolic links the regions of the links, for one protect of a collection.
type LinkRegions struct {
	policy *Policy
	// regionByTarget has the rules that this protect has begun.
	regionByTarget map[string]string
	// pinned is set for a project.
	pinned *linktree.PinnedTree
	// ruleSet is the result of loadRuleSet.
	ruleSet *ruleSet
}

// newPendingLinkRegions returns a LinkRegions that ignores the requested region of p, whose rules must be loaded.
func newPendingLinkRegions(p *Policy) *LinkRegions {
	return &LinkRegions{regionByTarget: map[string]string{}, policy: &Policy{
		service: p.service, core: p.core, collection: p.collection, rules: p.getRules(), refusals: p.refusals,
		bounds: p.bounds, loadRules: p.loadRules, limiter: p.limiter,
	}}
}

// BindLinkTargets follows the scan of the subtrees at paths, and precedes their uploads. It begins a rule for each
// target of their links that needs one.
func (l *LinkRegions) BindLinkTargets(ctx context.Context, update indexer.Update, paths []string) error {
	p := l.policy
	switch err := p.loadRules(); {
	case err != nil:
		return err
	case p.requestedRegion == "" && p.getRules().UniformRegion != "" && p.refusals.isEmpty():
		return nil
	}
	u := p.service.indexer.GetUpdater(p.collection.Name)
	job, release, err := u.PrepareJob(ctx, update)
	if err != nil {
		return err
	}
	defer release()
	return l.bindSubtrees(ctx, job, p.newCurrentTree(ctx, update, job, false), paths)
}

// newCurrentTree returns the tree in which present and archived links pass on their regions. job comes from PrepareJob.
func (p *Policy) newCurrentTree(ctx context.Context, update indexer.Update, job scan.Job, isUnscanned bool) *linktree.CurrentTree {
	u := p.service.indexer.GetUpdater(p.collection.Name)
	origin := linktree.OriginTree{Updater: u, Collection: p.collection, Job: job, FallsBackToIndex: true, IsUnscanned: isUnscanned}
	// The request need not name these paths.
	update.Job = scan.Job{Counts: &scan.Counts{}, ReportFailure: func(string, error) {}, ReportUnstable: func(string) {}}
	return linktree.NewCurrentTree(origin, func(targets map[string]scan.Scope) error {
		update.Targets = targets
		_, err := u.UpdateIndex(ctx, update)
		return err
	})
}

// bindSubtrees binds the targets of the links that tree has within paths. job comes from PrepareJob.
func (l *LinkRegions) bindSubtrees(ctx context.Context, job scan.Job, tree linktree.Tree, paths []string) (err error) {
	for len(paths) > 0 && err == nil {
		scopes := map[string]scan.Scope{}
		for _, path := range paths {
			scopes[path] = scan.ScopeSubtree
		}
		// A new rule also covers the links beneath its path.
		paths = nil
		err = tree.ScanLinks(ctx, scopes, func(linkPaths []string) error {
			boundPaths, err := l.bindBatch(ctx, job, tree, linkPaths)
			paths = append(paths, boundPaths...)
			return err
		})
	}
	return err
}

// bindBatch returns the targets of the links at linkPaths that have got a rule or a refusal.
func (l *LinkRegions) bindBatch(ctx context.Context, job scan.Job, tree linktree.Tree, linkPaths []string) (boundPaths []string, _ error) {
	p := l.policy
	regions, err := l.resolvePaths(ctx, "", linkPaths)
	if err != nil {
		return nil, err
	}
	regionByLink := map[string]string{}
	for i, path := range linkPaths {
		switch {
		case l.isRequested(path) && p.service.registry.IsRegionInside(p.requestedRegion, regions[i]):
			regionByLink[path] = p.requestedRegion
		case regions[i] != p.collection.Region || p.refusals.findRefusal([]byte(path)) != nil:
			regionByLink[path] = regions[i]
		}
	}
	links, err := tree.ResolveLinks(ctx, slices.Sorted(maps.Keys(regionByLink)))
	if err == nil {
		links, err = l.omitTraversalRules(ctx, job, links, func(path string) string { return regionByLink[path] })
	}
	if err == nil {
		err = l.addAbsentTargets(ctx, job.Filter, links)
	}
	if err != nil {
		return nil, err
	}
	targetsByRegion := map[string][]string{}
	for _, link := range links {
		linkRegion, refusal := regionByLink[link.Path], p.refusals.findRefusal([]byte(link.Path))
		for _, target := range link.ListRegionTargets() {
			switch {
			// The owner has restricted only a part of the link's ancestor, so only a request narrows all of it.
			case names.IsWithin([]byte(link.Path), []byte(target)):
				if l.isRequested(link.Path) {
					targetsByRegion[p.requestedRegion] = append(targetsByRegion[p.requestedRegion], target)
				}
			case refusal == nil:
				targetsByRegion[linkRegion] = append(targetsByRegion[linkRegion], target)
			case p.refusals.addRefusal(target, refusal):
				boundPaths = append(boundPaths, target)
			}
		}
	}
	for _, linkRegion := range slices.Sorted(maps.Keys(targetsByRegion)) {
		targets := slices.Compact(slices.Sorted(slices.Values(targetsByRegion[linkRegion])))
		errorByTarget := map[string]error{}
		bound, err := l.bindOrFailTargets(ctx, errorByTarget, linkRegion, targets)
		if err != nil {
			return nil, err
		}
		boundPaths = append(boundPaths, bound...)
		for _, link := range links {
			if regionByLink[link.Path] == linkRegion {
				boundPaths = append(boundPaths, l.failIfRefused(job, link, linkRegion, errorByTarget)...)
			}
		}
	}
	return boundPaths, nil
}

// addAbsentTargets makes a target of the path at which a link dangles, which may appear after the link has been deleted.
// It skips a link that may have its rule from a traversal: with a restricted target, hasTraversalRule would take that
// for a requested one.
func (l *LinkRegions) addAbsentTargets(ctx context.Context, filter *dataset.Filter, links []linktree.ResolvedLink) error {
	var danglingLinks []*linktree.ResolvedLink
	var parents []string
	for i, link := range links {
		if target := link.GetAbsentTarget(); target != "" && !filter.IsSubtreeExcluded(target) {
			parent, _ := dataset.SplitPath(link.Path)
			danglingLinks, parents = append(danglingLinks, &links[i]), append(parents, parent)
		}
	}
	if len(danglingLinks) == 0 {
		return nil
	}
	isRecorded, err := l.policy.loadNarrowedPaths()
	if err != nil {
		return err
	}
	regions, err := l.resolvePaths(ctx, "", parents)
	for i, parentRegion := range regions {
		link := danglingLinks[i]
		if parentRegion != l.policy.collection.Region || l.isRequested(link.Path) || isRecorded[link.Path] {
			link.End = link.GetAbsentTarget()
			link.Err = nil
		}
	}
	return err
}

// isRequested reports whether a region was requested for path, or for a link that leads to it.
func (l *LinkRegions) isRequested(path string) bool {
	for ancestor := range names.WalkAncestors([]byte(path)) {
		if bytes.Equal(ancestor, l.policy.path) || l.regionByTarget[string(ancestor)] != "" {
			return l.policy.requestedRegion != ""
		}
	}
	return false
}

// failIfRefused fails link if errorByTarget has one of its targets, and returns those that are newly refused.
func (l *LinkRegions) failIfRefused(
	job scan.Job, link linktree.ResolvedLink, linkRegion string, errorByTarget map[string]error,
) (refusedPaths []string) {
	var refusal error
	for _, target := range link.ListTargets() {
		if err := errorByTarget[target]; err != nil {
			refusal = newLinkRefusal(link.Path, linkRegion, target, err)
			if l.policy.refusals.addRefusal(target, refusal) {
				refusedPaths = append(refusedPaths, target)
			}
		}
	}
	if refusal != nil {
		job.ReportFailure(link.Path, refusal)
	}
	return refusedPaths
}

// bindOrFailTargets is beginRules, except that without a requested region a refused target is added to errorByTarget.
func (l *LinkRegions) bindOrFailTargets(
	ctx context.Context, errorByTarget map[string]error, linkRegion string, targets []string,
) ([]string, error) {
	boundPaths, err := l.beginRules(ctx, linkRegion, targets)
	if errcode.Get(err) != errcode.Placement || l.policy.requestedRegion != "" {
		return boundPaths, err
	}
	if len(targets) == 1 {
		errorByTarget[targets[0]] = err
		return nil, nil
	}
	for half := range slices.Chunk(targets, (len(targets)+1)/2) {
		bound, err := l.bindOrFailTargets(ctx, errorByTarget, linkRegion, half)
		if err != nil {
			return nil, err
		}
		boundPaths = append(boundPaths, bound...)
	}
	return boundPaths, nil
}

// beginRules restricts targets to linkRegion, and returns those that have got a rule for that.
func (l *LinkRegions) beginRules(ctx context.Context, linkRegion string, targets []string) ([]string, error) {
	p := l.policy
	present, err := l.resolvePaths(ctx, "", targets)
	if err != nil {
		return nil, err
	}
	required, err := l.resolvePaths(ctx, linkRegion, targets)
	if err != nil {
		return nil, err
	}
	isUnmoved, err := l.findUnmovedTargets(ctx, linkRegion, targets)
	if err != nil {
		return nil, err
	}
	regionByTarget := map[string]string{}
	for i, target := range targets {
		needsConfirmation := p.requestedRegion != "" &&
			(p.name != p.collection.Name || !names.IsWithin([]byte(target), p.path))
		if (required[i] != present[i] || needsConfirmation || isUnmoved[target]) && l.regionByTarget[target] != required[i] {
			regionByTarget[target] = required[i]
		}
	}
	var boundPaths []string
	for _, policy := range l.newPolicies(regionByTarget) {
		if err := policy.runStep(ctx, pb.NarrowingStep_NARROWING_STEP_BEGIN); err != nil {
			return boundPaths, policy.CancelIfRefused(ctx, err)
		}
		for _, target := range policy.linkTargets {
			l.regionByTarget[string(target)], boundPaths = policy.requestedRegion, append(boundPaths, string(target))
		}
		if _, err := p.requestRegions(ctx, nil, 0); err != nil {
			return nil, err
		}
	}
	for i, target := range targets {
		p.bounds.addBound(target, required[i])
	}
	return boundPaths, nil
}

// findUnmovedTargets returns those of targets that have a copy outside linkRegion. A pending rule does not rule that
// out, because the protect that began it may have failed.
func (l *LinkRegions) findUnmovedTargets(ctx context.Context, linkRegion string, targets []string) (map[string]bool, error) {
	p, isUnmoved := l.policy, map[string]bool{}
	for batch := range slices.Chunk(targets, region.MaxBatchSize) {
		request := &pb.ResolveRegionsRequest{
			CollectionId: p.collection.Id, Region: linkRegion, MinLogIndex: p.getRules().LogIndex, FindsWiderCopies: true,
		}
		for _, target := range batch {
			request.Files = append(request.Files, &pb.ResolveRegionsRequest_File{Path: []byte(target)})
		}
		response, err := protect.CallCore(ctx, p.core.ResolveRegions, request)
		if err != nil {
			return nil, errcode.FromRPC(err)
		}
		for _, index := range response.WiderCopyIndexes {
			isUnmoved[batch[index]] = true
		}
	}
	return isUnmoved, nil
}

// resolvePaths returns for each of paths the narrowest of its rules and outerRegion, which may be empty.
func (l *LinkRegions) resolvePaths(ctx context.Context, outerRegion string, paths []string) ([]string, error) {
	files := make([]*pb.FileVersion, len(paths))
	for i, path := range paths {
		files[i] = &pb.FileVersion{Path: []byte(path)}
	}
	policy := l.newPolicy(outerRegion)
	policy.rules = &pb.ResolveRegionsResponse{SupportsRules: true, LogIndex: l.policy.getRules().LogIndex}
	regions, _, err := policy.resolveRegions(ctx, files, false)
	return regions, err
}

func (l *LinkRegions) newPolicy(requestedRegion string) *Policy {
	p := l.policy
	return &Policy{
		service: p.service, core: p.core, collection: p.collection, requestedRegion: requestedRegion,
		staysPending: p.requestedRegion == "", isScheduled: p.isScheduled, limiter: p.limiter,
	}
}

// newPolicies divides the targets into batches of one region.
func (l *LinkRegions) newPolicies(regionByTarget map[string]string) (policies []*Policy) {
	lastByRegion := map[string]*Policy{}
	for _, target := range slices.Sorted(maps.Keys(regionByTarget)) {
		policy := lastByRegion[regionByTarget[target]]
		if policy == nil || len(policy.linkTargets) == region.MaxBatchSize {
			policy = l.newPolicy(regionByTarget[target])
			lastByRegion[policy.requestedRegion], policies = policy, append(policies, policy)
		}
		policy.linkTargets = append(policy.linkTargets, []byte(target))
	}
	return policies
}

// FinishRules confirms the rules if err is nil, and otherwise returns it. Without a requested region they stay
// pending, which binds the targets' copies and waits for no deletion.
func (l *LinkRegions) FinishRules(ctx context.Context, err error) error {
	if l.policy.requestedRegion == "" {
		return err
	}
	for _, policy := range l.newPolicies(l.regionByTarget) {
		if err == nil {
			err = policy.runStep(ctx, pb.NarrowingStep_NARROWING_STEP_CONFIRM)
		}
		err = policy.CancelIfRefused(ctx, err)
	}
	return err
}

// NewLinkRegions returns the LinkRegions of a protect of a collection.
func (p *Policy) NewLinkRegions() *LinkRegions {
	return &LinkRegions{policy: p, regionByTarget: map[string]string{}}
}
