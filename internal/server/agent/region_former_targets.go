package agent

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// bindFormerTargets begins a rule of the requested region for each saved path to which any version of a link of the
// request leads. It follows the scan within runExclusive.
func (l *linkRegions) bindFormerTargets(ctx context.Context, update indexUpdate) error {
	if l.policy.requestedRegion == "" {
		return nil
	}
	p := l.policy
	if p.agent.isRegionInside(p.collection.Region, p.requestedRegion) || len(p.path) == 0 {
		return nil
	}
	job, release, err := p.agent.getUpdater(p.collection.Name).prepareJob(ctx, update)
	if err != nil {
		return err
	}
	defer release()
	if job.Counts.LinkCount.Load() == 0 {
		if history, err := p.loadLinkHistory(ctx, job, string(p.path)); err != nil || len(history.versionsByPath) == 0 {
			return err
		}
	}
	return l.beginFormerRules(ctx, job, map[string]scan.Scope{string(p.path): scan.ScopeSubtree}, nil)
}

// narrowFormerProjectTargets is bindFormerTargets with its confirmation, for the narrowing of a project.
func (p *regionPolicy) narrowFormerProjectTargets(ctx context.Context) error {
	if p.name == p.collection.Name || p.requestedRegion == "" || p.agent.isRegionInside(p.collection.Region, p.requestedRegion) {
		return nil
	}
	requested, hasLink := map[string]scan.Scope{}, false
	u, pinnedLinks := p.agent.getUpdater(p.collection.Name), map[string][]*pb.FileVersion{}
	for entry, err := range p.listTarget(ctx) {
		if err != nil {
			return err
		}
		u.workCount.Add(1)
		if entry.File.Type == pb.EntryType_ENTRY_TYPE_SYMLINK && hasCopy(entry) {
			pinnedLinks[string(entry.File.Path)] = []*pb.FileVersion{entry.File}
		}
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
	job, release, err := u.prepareRootlessJob(p.collection)
	if err != nil {
		return err
	}
	defer release()
	l := &linkRegions{policy: p, regionByTarget: map[string]string{}}
	return l.finishRules(ctx, l.beginFormerRules(ctx, job, requested, pinnedLinks))
}

// hasSavedLink reports whether a version of a link within subtrees, which must not be empty, has a copy.
func (p *regionPolicy) hasSavedLink(ctx context.Context, subtrees map[string]scan.Scope) (hasLink bool, _ error) {
	paths := slices.Collect(maps.Keys(subtrees))
	commonAncestor := paths[0]
	for _, path := range paths {
		for !names.IsWithin([]byte(path), []byte(commonAncestor)) {
			commonAncestor, _ = dataset.SplitPath(commonAncestor)
		}
	}
	err := p.scanCopies(ctx, commonAncestor, func(entry *pb.Entry) {
		hasLink = hasLink || entry.File.Type == pb.EntryType_ENTRY_TYPE_SYMLINK && isCovered(subtrees, string(entry.File.Path))
	})
	return hasLink, err
}

// beginFormerRules lists the whole collection, because a chain may pass through any of its links. The targets of
// pinnedLinks get a rule even if they have no copy.
func (l *linkRegions) beginFormerRules(
	ctx context.Context, job scan.Job, requested map[string]scan.Scope, pinnedLinks map[string][]*pb.FileVersion,
) error {
	p := l.policy
	history, err := p.loadLinkHistory(ctx, job, "")
	if err != nil {
		return err
	}
	linkByTarget, err := history.findFormerTargets(ctx, requested)
	maps.DeleteFunc(linkByTarget, func(target, _ string) bool { return l.regionByTarget[target] != "" })
	if err != nil || len(linkByTarget) == 0 {
		return err
	}
	needsRule, err := history.findPinnedTargets(ctx, requested, pinnedLinks)
	if err != nil {
		return err
	}
	err = p.scanCopies(ctx, "", func(entry *pb.Entry) {
		for ancestor := range names.WalkAncestors(entry.File.Path) {
			if _, isTarget := linkByTarget[string(ancestor)]; isTarget {
				needsRule[string(ancestor)] = true
			}
		}
	})
	if err == nil {
		_, err = l.beginRules(ctx, p.requestedRegion, slices.Sorted(maps.Keys(needsRule)))
	}
	if errcode.Get(err) == errcode.Placement {
		return errcode.New(errcode.Placement, "a saved target of a symbolic link in %q cannot take region %q: %w",
			p.path, p.requestedRegion, err)
	}
	return err
}

// findPinnedTargets returns the targets of those of pinnedLinks that are within requested. h then has no other
// version of pinnedLinks, and none of another link that a file or directory has replaced.
func (h *linkHistory) findPinnedTargets(
	ctx context.Context, requested map[string]scan.Scope, pinnedLinks map[string][]*pb.FileVersion,
) (map[string]bool, error) {
	for path := range h.versionsByPath {
		record, err := h.job.Cache.GetRecord(path)
		if err != nil {
			return nil, err
		}
		if record != nil && record.Type != pb.EntryType_ENTRY_TYPE_SYMLINK {
			delete(h.versionsByPath, path)
		}
	}
	maps.Copy(h.versionsByPath, pinnedLinks)
	closure, isTarget := newLinkClosure(requested), map[string]bool{}
	err := scanKeyBatches(pinnedLinks, requested, func(paths []string) error {
		links, err := h.resolveVersions(ctx, paths)
		// What precedes ".." may be an unsaved link, which h takes for a directory.
		closure.addLinks(slices.DeleteFunc(links, func(link resolvedLink) bool { return len(link.traversedDirectories) > 0 }))
		return err
	})
	for target := range closure.linkByTarget {
		if names.ValidatePath([]byte(target)) == nil {
			isTarget[target] = true
		}
	}
	return isTarget, err
}

func (h *linkHistory) findFormerTargets(
	ctx context.Context, requested map[string]scan.Scope,
) (linkByTarget map[string]string, err error) {
	closure := newLinkClosure(requested)
	addLinks := func(linkPaths []string) error {
		links, err := h.resolveVersions(ctx, linkPaths)
		closure.addLinks(links)
		return err
	}
	addUnsavedLinks := func(linkPaths []string) error {
		return addLinks(slices.DeleteFunc(linkPaths, func(path string) bool { return h.versionsByPath[path] != nil }))
	}
	for len(closure.pending) > 0 && err == nil {
		subtrees := closure.takePending()
		if err = scanKeyBatches(h.versionsByPath, subtrees, addLinks); err == nil {
			err = scanLinkBatches(h.job, subtrees, addUnsavedLinks)
		}
	}
	return closure.linkByTarget, err
}
