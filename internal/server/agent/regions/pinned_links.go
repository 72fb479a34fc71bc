package regions

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// BindProjectLinks precedes the uploads of a project. The requested region covers all of them, so it binds only the
// targets of links in narrower regions, and confirms no rule.
func (p *Policy) BindProjectLinks(ctx context.Context, reportFailure func(path string, err error)) error {
	if err := p.loadRules(); err != nil || p.getRules().UniformRegion != "" && p.refusals.isEmpty() {
		return err
	}
	var linkPaths, unsavedLinkPaths []string
	_, path := names.SplitProjectPath(p.path)
	u, hasUnsavedFile := p.service.indexer.GetUpdater(p.collection.Name), false
	pinned, err := linktree.LoadPinnedTree(ctx, p.service.originals, p.name, p.collection, func(entry *pb.Entry) {
		if file := entry.File; names.IsWithin(file.Path, path) || p.linked != nil && p.linked.HasPath(string(file.Path)) {
			hasUnsavedFile = hasUnsavedFile || !HasCopy(entry)
			if file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
				if linkPaths = append(linkPaths, string(file.Path)); !HasCopy(entry) {
					unsavedLinkPaths = append(unsavedLinkPaths, string(file.Path))
				}
			}
		}
	})
	if err != nil || !hasUnsavedFile {
		return err
	}
	l := newPendingLinkRegions(p)
	l.pinned = pinned
	u.InterruptMonitor()
	var incoming *incomingLinks
	var unsavedLinks []linktree.ResolvedLink
	err = u.RunExclusive(ctx, func(current *collections.Epoch) error {
		update := indexer.Update{Epoch: current, Collection: p.service.registry.FindCollection(p.collection.Name)}
		update.Job = scan.Job{Counts: &scan.Counts{}, ReportFailure: reportFailure}
		job, release, err := u.PrepareJob(ctx, update)
		if err != nil {
			return err
		}
		defer release()
		pinned.Job = job
		if err = l.bindSubtrees(ctx, job, pinned, linkPaths); err == nil {
			unsavedLinks, err = pinned.ResolveLinks(ctx, unsavedLinkPaths) // The protect that saved a link has bound its target.
		}
		if err == nil {
			l.ruleSet = nil // It lacks the rules that bindSubtrees has begun.
			incoming, err = l.FindIncomingLinks(ctx, update, nil, nil)
		}
		return err
	})
	if err == nil {
		err = incoming.bindProjectFiles(ctx, p)
	}
	if err != nil {
		return err
	}
	return l.refusePossibleTargets(ctx, p, unsavedLinks)
}

// refusePossibleTargets refuses each unsaved file of p's project whose region is not inside that of every one of links
// whose target is unknown. That needs a text that was lost before federation version 4 could index it.
func (l *LinkRegions) refusePossibleTargets(ctx context.Context, p *Policy, links []linktree.ResolvedLink) error {
	var changedPaths []string
	for _, link := range links {
		if link.ReadErr != nil {
			changedPaths = append(changedPaths, link.Path)
		}
	}
	linkRegionNames, err := l.resolvePaths(ctx, "", changedPaths)
	if err != nil {
		return err
	}
	linkByRegion := map[string]string{}
	for i, linkRegion := range linkRegionNames {
		if linkRegion != p.collection.Region {
			linkByRegion[linkRegion] = changedPaths[i]
			// A later protect takes a saved link for one whose target has a rule.
			p.refusals.addRefusal(changedPaths[i], errcode.New(errcode.Corrupt,
				"content changed: symbolic link %q no longer leads to its pinned target", changedPaths[i]))
		}
	}
	if len(linkByRegion) == 0 {
		return nil
	}
	paths, err := p.listUnsavedPaths(ctx)
	if err != nil {
		return err
	}
	regions, err := l.resolvePaths(ctx, "", paths)
	for i, fileRegion := range regions {
		for linkRegion, linkPath := range linkByRegion {
			if !p.service.registry.IsRegionInside(fileRegion, linkRegion) {
				p.refusals.addRefusal(paths[i], errcode.New(errcode.Corrupt, "it may be the target of symbolic link %q "+
					"in region %q, which has changed since it was pinned: run 'fedstore project update', "+
					"or protect the file in its collection", linkPath, linkRegion))
			}
		}
	}
	return err
}

// listUnsavedPaths returns the files of p's project that have no durable copy, as paths of the collection.
func (p *Policy) listUnsavedPaths(ctx context.Context) ([]string, error) {
	var paths []string
	for entry, err := range linktree.ListItems(ctx, p.service.registry, &pb.ListRequest{Name: p.name, Path: p.path, IsForProtect: true}, p.linked) {
		if err != nil {
			return nil, err
		}
		p.service.registry.GetState(p.collection.Name).WorkCount.Add(1)
		if !HasCopy(entry) && !entry.File.Type.IsDirectory() {
			paths = append(paths, string(entry.File.Path))
		}
	}
	return paths, nil
}
