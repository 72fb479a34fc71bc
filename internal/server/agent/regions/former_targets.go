package regions

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// BindFormerTargets begins a rule of the requested region for each saved path to which any version of a link of the
// request leads. It follows the scan within RunExclusive.
func (l *LinkRegions) BindFormerTargets(ctx context.Context, update indexer.Update) error {
	if l.policy.requestedRegion == "" {
		return nil
	}
	p := l.policy
	if p.service.registry.IsRegionInside(p.collection.Region, p.requestedRegion) || len(p.path) == 0 {
		return nil
	}
	job, release, err := p.service.indexer.GetUpdater(p.collection.Name).PrepareJob(ctx, update)
	if err != nil {
		return err
	}
	defer release()
	requested := map[string]scan.Scope{string(p.path): scan.ScopeSubtree}
	if job.Counts.LinkCount.Load() == 0 {
		if hasLink, err := p.hasSavedLink(ctx, requested); err != nil || !hasLink {
			return err
		}
	}
	return l.beginFormerRules(ctx, job, requested, map[string]bool{})
}

// narrowFormerProjectTargets is BindFormerTargets with its confirmation, for the narrowing of a project.
func (p *Policy) narrowFormerProjectTargets(ctx context.Context) error {
	if p.name == p.collection.Name || p.requestedRegion == "" || p.service.registry.IsRegionInside(p.collection.Region, p.requestedRegion) {
		return nil
	}
	requested, hasLink := map[string]scan.Scope{}, false
	u := p.service.indexer.GetUpdater(p.collection.Name)
	for entry, err := range p.listTarget(ctx) {
		if err != nil {
			return err
		}
		u.WorkCount.Add(1)
		if p.getsRule(entry) {
			requested[string(entry.File.Path)] = scan.ScopeSubtree
			hasLink = hasLink || entry.File.Type == pb.EntryType_ENTRY_TYPE_SYMLINK
		}
	}
	if len(requested) == 0 {
		return nil
	}
	if !hasLink {
		if hasSavedLink, err := p.hasSavedLink(ctx, requested); err != nil || !hasSavedLink {
			return err
		}
	}
	job, release, err := u.PrepareRootlessJob(p.collection)
	if err != nil {
		return err
	}
	defer release()
	pinned, err := linktree.LoadPinnedTree(ctx, p.service.originals, p.name, p.collection, func(*pb.Entry) {})
	if err != nil {
		return err
	}
	// The targets of the pinned links get a rule even if they are absent or have no copy.
	needsRule := map[string]bool{}
	pinned.Job = job
	err = linktree.ScanChains(ctx, pinned, requested, func(links []linktree.ResolvedLink) error {
		for _, link := range links {
			for _, target := range append(link.ListRegionTargets(), link.GetAbsentTarget()) {
				if !linktree.IsCovered(requested, target) && !names.IsWithin([]byte(link.Path), []byte(target)) {
					needsRule[target] = true
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	l := &LinkRegions{policy: p, regionByTarget: map[string]string{}, pinned: pinned}
	return l.FinishRules(ctx, l.beginFormerRules(ctx, job, requested, needsRule))
}

// hasSavedLink reports whether a version of a link within subtrees, which must not be empty, has a copy.
func (p *Policy) hasSavedLink(ctx context.Context, subtrees map[string]scan.Scope) (hasLink bool, _ error) {
	paths := slices.Collect(maps.Keys(subtrees))
	commonAncestor := paths[0]
	for _, path := range paths {
		for !names.IsWithin([]byte(path), []byte(commonAncestor)) {
			commonAncestor, _ = dataset.SplitPath(commonAncestor)
		}
	}
	err := p.scanCopies(ctx, commonAncestor, func(entry *pb.Entry) {
		hasLink = hasLink || entry.File.Type == pb.EntryType_ENTRY_TYPE_SYMLINK && linktree.IsCovered(subtrees, string(entry.File.Path))
	})
	return hasLink, err
}

// beginFormerRules restricts needsRule, and the saved paths to which any version of a link within requested leads. It
// lists the whole collection, because a chain may pass through any of its links.
func (l *LinkRegions) beginFormerRules(
	ctx context.Context, job scan.Job, requested map[string]scan.Scope, needsRule map[string]bool,
) error {
	p, closure, isProject := l.policy, linktree.NewClosure(requested), l.pinned != nil
	saved, err := p.loadSavedTree(ctx, job, "")
	if err != nil {
		return err
	}
	saved.IncludesIndex = !isProject
	err = closure.FollowLinks(ctx, []linktree.Tree{saved}, func(links []linktree.ResolvedLink) error {
		for _, link := range links {
			// "absent/.." must not restrict everything beside the link.
			isPresumed := slices.ContainsFunc(link.TraversedDirectories, func(path string) bool { return !saved.Directories[path] })
			closure.AddLink(link, !isProject && !isPresumed)
		}
		return nil
	})
	maps.DeleteFunc(closure.LinkByTarget, func(target, _ string) bool { return l.regionByTarget[target] != "" })
	if err == nil && len(closure.LinkByTarget) > 0 {
		err = p.scanCopies(ctx, "", func(entry *pb.Entry) {
			for ancestor := range names.WalkAncestors(entry.File.Path) {
				if _, isTarget := closure.LinkByTarget[string(ancestor)]; isTarget {
					needsRule[string(ancestor)] = true
				}
			}
		})
	}
	if err == nil {
		_, err = l.beginRules(ctx, p.requestedRegion, slices.Sorted(maps.Keys(needsRule)))
	}
	if errcode.Get(err) == errcode.Placement {
		return errcode.New(errcode.Placement, "a saved target of a symbolic link in %q cannot take region %q: %w",
			p.path, p.requestedRegion, err)
	}
	return err
}
