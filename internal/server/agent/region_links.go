package agent

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// linkRegions gives the targets of symbolic links the regions of the links, for one protect of a collection.
type linkRegions struct {
	policy *regionPolicy
	// regionByTarget has the rules that this protect has begun.
	regionByTarget map[string]string
}

// bindLinkTargets follows the scan of the subtrees at paths, and precedes their uploads. It begins a rule for each
// target of their links that needs one. l is nil under federation version 1.
func (l *linkRegions) bindLinkTargets(ctx context.Context, update indexUpdate, paths []string) error {
	if l == nil || update.job.Counts.LinkCount.Load() == 0 {
		return nil
	}
	p := l.policy
	switch err := p.loadRules(); {
	case err != nil:
		return err
	case p.requestedRegion == "" && (p.unruled != nil || p.getRules().UniformRegion != ""):
		return nil
	case p.unruled != nil:
		return errcode.New(errcode.Unavailable, "link targets need region rules, which the cores are still preparing")
	}
	u := p.agent.getUpdater(p.collection.Name)
	job, release, err := u.prepareJob(ctx, update)
	if err != nil {
		return err
	}
	defer release()
	for len(paths) > 0 && err == nil {
		scopes := map[string]scan.Scope{}
		for _, path := range paths {
			scopes[path] = scan.ScopeSubtree
		}
		// A new rule also covers the links beneath its path.
		paths = nil
		err = scanLinkBatches(job, scopes, func(linkPaths []string) error {
			boundPaths, err := l.bindBatch(ctx, job, linkPaths)
			paths = append(paths, boundPaths...)
			return err
		})
	}
	return err
}

// bindBatch returns the targets of the links at linkPaths that have got a rule.
func (l *linkRegions) bindBatch(ctx context.Context, job scan.Job, linkPaths []string) (boundPaths []string, _ error) {
	p := l.policy
	regions, err := l.resolvePaths(ctx, p.requestedRegion, linkPaths)
	if err != nil {
		return nil, err
	}
	regionByLink := map[string]string{}
	for i, path := range linkPaths {
		if p.requestedRegion != "" || regions[i] != p.collection.Region {
			regionByLink[path] = regions[i]
		}
	}
	u := p.agent.getUpdater(p.collection.Name)
	links, err := u.resolveLinks(ctx, job, p.collection, slices.Sorted(maps.Keys(regionByLink)))
	if err != nil {
		return nil, err
	}
	targetsByRegion := map[string][]string{}
	for _, link := range links {
		targetsByRegion[regionByLink[link.path]] = append(targetsByRegion[regionByLink[link.path]], link.targets...)
	}
	for _, linkRegion := range slices.Sorted(maps.Keys(targetsByRegion)) {
		targets := slices.Compact(slices.Sorted(slices.Values(targetsByRegion[linkRegion])))
		bound, err := l.bindOrFailTargets(ctx, job, linkRegion, targets)
		if err != nil {
			return nil, err
		}
		boundPaths = append(boundPaths, bound...)
	}
	return boundPaths, nil
}

// bindOrFailTargets is beginRules, except that without a requested region a refused target is only a failure of job.
func (l *linkRegions) bindOrFailTargets(
	ctx context.Context, job scan.Job, linkRegion string, targets []string,
) ([]string, error) {
	boundPaths, err := l.beginRules(ctx, linkRegion, targets)
	if errcode.Get(err) != errcode.Placement || l.policy.requestedRegion != "" {
		return boundPaths, err
	}
	if len(targets) == 1 {
		job.ReportFailure(targets[0],
			errcode.New(errcode.Placement, "a symbolic link in region %q leads here: %w", linkRegion, err))
		return nil, nil
	}
	for half := range slices.Chunk(targets, (len(targets)+1)/2) {
		bound, err := l.bindOrFailTargets(ctx, job, linkRegion, half)
		if err != nil {
			return nil, err
		}
		boundPaths = append(boundPaths, bound...)
	}
	return boundPaths, nil
}

// beginRules restricts targets to linkRegion, and returns those that have got a rule for that.
func (l *linkRegions) beginRules(ctx context.Context, linkRegion string, targets []string) ([]string, error) {
	p := l.policy
	present, err := l.resolvePaths(ctx, "", targets)
	if err != nil {
		return nil, err
	}
	required, err := l.resolvePaths(ctx, linkRegion, targets)
	if err != nil {
		return nil, err
	}
	regionByTarget := map[string]string{}
	for i, target := range targets {
		needsConfirmation := p.requestedRegion != "" && !names.IsWithin([]byte(target), p.path)
		if (required[i] != present[i] || needsConfirmation) && l.regionByTarget[target] != required[i] {
			regionByTarget[target] = required[i]
		}
	}
	var boundPaths []string
	for _, policy := range l.newPolicies(regionByTarget) {
		if err := policy.runStep(ctx, pb.NarrowingStep_NARROWING_STEP_BEGIN); err != nil {
			return boundPaths, policy.cancelIfRefused(ctx, err)
		}
		for _, target := range policy.linkTargets {
			l.regionByTarget[string(target)], boundPaths = policy.requestedRegion, append(boundPaths, string(target))
		}
		if _, err := p.requestRegions(ctx, nil, 0); err != nil {
			return nil, err
		}
	}
	return boundPaths, nil
}

// resolvePaths returns for each of paths the narrowest of its rules and outerRegion, which may be empty.
func (l *linkRegions) resolvePaths(ctx context.Context, outerRegion string, paths []string) ([]string, error) {
	files := make([]*pb.FileVersion, len(paths))
	for i, path := range paths {
		files[i] = &pb.FileVersion{Path: []byte(path)}
	}
	policy := l.newPolicy(outerRegion)
	policy.rules = &pb.ResolveRegionsResponse{SupportsRules: true, LogIndex: l.policy.getRules().LogIndex}
	regions, _, err := policy.resolveRegions(ctx, files, false)
	return regions, err
}

func (l *linkRegions) newPolicy(requestedRegion string) *regionPolicy {
	p := l.policy
	return &regionPolicy{agent: p.agent, core: p.core, collection: p.collection, requestedRegion: requestedRegion}
}

// newPolicies divides the targets into batches of one region.
func (l *linkRegions) newPolicies(regionByTarget map[string]string) (policies []*regionPolicy) {
	lastByRegion := map[string]*regionPolicy{}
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

// finishRules confirms the rules if err is nil, and otherwise returns it. Without a requested region they stay
// pending, which binds the targets' copies and waits for no deletion.
func (l *linkRegions) finishRules(ctx context.Context, err error) error {
	if l.policy.requestedRegion == "" {
		return err
	}
	for _, policy := range l.newPolicies(l.regionByTarget) {
		if err == nil {
			err = policy.runStep(ctx, pb.NarrowingStep_NARROWING_STEP_CONFIRM)
		}
		err = policy.cancelIfRefused(ctx, err)
	}
	return err
}
