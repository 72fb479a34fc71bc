package agent

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// bindProjectLinks precedes the uploads of a project. The requested region covers all of them, so it binds only the
// targets of links in narrower regions, and confirms no rule.
func (j *protectJob) bindProjectLinks(ctx context.Context, p *regionPolicy) error {
	if err := p.loadRules(); err != nil || p.getRules().UniformRegion != "" && p.refusals.isEmpty() {
		return err
	}
	var linkPaths, unsavedLinkPaths []string
	_, path := names.SplitProjectPath(p.path)
	u, hasUnsavedFile := j.getUpdater(p.collection.Name), false
	pinned, err := u.loadPinnedTree(ctx, p.name, p.collection, func(entry *pb.Entry) {
		if file := entry.File; names.IsWithin(file.Path, path) || p.linked != nil && p.linked.HasPath(string(file.Path)) {
			hasUnsavedFile = hasUnsavedFile || !hasCopy(entry)
			if file.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
				if linkPaths = append(linkPaths, string(file.Path)); !hasCopy(entry) {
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
	if monitor := j.getMonitor(p.collection.Name); monitor != nil {
		monitor.interruptRound()
	}
	var incoming *incomingLinks
	var unsavedLinks []resolvedLink
	err = u.runExclusive(ctx, func(current *epoch) error {
		update := indexUpdate{epoch: current, collection: j.findCollection(p.collection.Name)}
		update.job = scan.Job{Counts: &scan.Counts{}, ReportFailure: j.reporter.addFailure}
		job, release, err := u.prepareJob(ctx, update)
		if err != nil {
			return err
		}
		defer release()
		pinned.job = job
		if err = l.bindSubtrees(ctx, job, pinned, linkPaths); err == nil {
			unsavedLinks, err = pinned.resolveLinks(ctx, unsavedLinkPaths) // The protect that saved a link has bound its target.
		}
		if err == nil {
			l.ruleSet = nil // It lacks the rules that bindSubtrees has begun.
			incoming, err = l.findIncomingLinks(ctx, update, nil)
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
func (l *linkRegions) refusePossibleTargets(ctx context.Context, p *regionPolicy, links []resolvedLink) error {
	var changedPaths []string
	for _, link := range links {
		if link.readErr != nil {
			changedPaths = append(changedPaths, link.path)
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
			if !p.agent.isRegionInside(fileRegion, linkRegion) {
				p.refusals.addRefusal(paths[i], errcode.New(errcode.Corrupt, "it may be the target of symbolic link %q "+
					"in region %q, which has changed since it was pinned: run 'fedstore project update', "+
					"or protect the file in its collection", linkPath, linkRegion))
			}
		}
	}
	return err
}

// listUnsavedPaths returns the files of p's project that have no durable copy, as paths of the collection.
func (p *regionPolicy) listUnsavedPaths(ctx context.Context) ([]string, error) {
	var paths []string
	for entry, err := range p.agent.listItems(ctx, &pb.ListRequest{Name: p.name, Path: p.path, IsForProtect: true}, p.linked) {
		if err != nil {
			return nil, err
		}
		p.agent.getUpdater(p.collection.Name).workCount.Add(1)
		if !hasCopy(entry) && !entry.File.Type.IsDirectory() {
			paths = append(paths, string(entry.File.Path))
		}
	}
	return paths, nil
}
