package agent

import (
	"bytes"
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// newPinReplacer restores the pinned version of each changed link whose text the cache of job has. For other
// entries it is newIndexReplacer.
func (l *linkRegions) newPinReplacer(job scan.Job) entryReplacer {
	return func(path string, presentText []byte, isUnreadable bool) ([]byte, bool) {
		if !l.differsFromPin(path, presentText) {
			return newIndexReplacer(job)(path, presentText, isUnreadable)
		}
		text, _ := job.Cache.GetLinkText(l.hashByPinnedLink[path]) // listChangedLinks reports a link without its text.
		return text, text != nil
	}
}

func (l *linkRegions) differsFromPin(path string, text []byte) bool {
	pinnedHash := l.hashByPinnedLink[path]
	if pinnedHash == nil {
		return false
	}
	hash := content.Sum(text)
	return !bytes.Equal(pinnedHash, hash[:])
}

// listChangedLinks returns those of linkPaths whose chain has a changed link whose pinned text is unknown. It runs
// within runExclusive.
func (l *linkRegions) listChangedLinks(
	ctx context.Context, update indexUpdate, linkPaths []string,
) (changedPaths []string, _ error) {
	u := l.policy.agent.getUpdater(l.policy.collection.Name)
	job, release, err := u.prepareJob(ctx, update)
	if err != nil {
		return nil, err
	}
	defer release()
	links, err := u.resolveLinks(ctx, job, l.policy.collection, linkPaths, l.newPinReplacer(job))
	if err != nil {
		return nil, err
	}
	isChanged := map[string]bool{}
	for _, link := range links {
		isChanged[link.path] = l.differsFromPin(link.path, link.text)
	}
	for _, link := range links {
		if isChanged[link.path] || slices.ContainsFunc(link.targets, func(path string) bool { return isChanged[path] }) {
			changedPaths = append(changedPaths, link.path)
		}
	}
	return changedPaths, nil
}

// refusePossibleTargets refuses each unsaved file of p's project whose region is not inside that of every link at
// changedPaths. The index has only the hash of a link's text, so any file may be the pinned target.
func (l *linkRegions) refusePossibleTargets(ctx context.Context, p *regionPolicy, changedPaths []string) error {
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
