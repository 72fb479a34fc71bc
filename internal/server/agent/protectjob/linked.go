package protectjob

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/agent/linktree"
)

var errTargetNotPinned = errors.New("its target is not in the project")

// claimLinkedItems sets target.Linked, and claims it, if target is a part of a project's collection and has links.
// Reading a link can fail or hang, so the other files of target must have been claimed, and the recorded chains are next.
func (j *protectJob) claimLinkedItems(ctx context.Context, target *protectTarget) error {
	name, path := names.SplitProjectPath(target.Path)
	if len(path) == 0 {
		return nil
	}
	u, hasLink := j.service.indexer.GetUpdater(name), false
	err := j.service.registry.ScanEntries(ctx, u.State, j.newListRequest(target), func(entry *pb.Entry) {
		hasLink = hasLink || entry.File.Type == pb.EntryType_ENTRY_TYPE_SYMLINK
	})
	if err != nil || !hasLink {
		return err
	}
	tree, err := linktree.LoadPinnedTree(ctx, j.service.originals, j.request.Name, target.Collection, func(*pb.Entry) {})
	if err != nil {
		return err
	}
	claimedPaths := symlink.NeededPaths{string(path): true}
	for _, resolveLinks := range []func([]string) ([]symlink.Chain, error){
		tree.ListRecordedChains, func(paths []string) ([]symlink.Chain, error) { return j.readChains(ctx, target, tree, paths) },
	} {
		target.Linked = &linktree.LinkedItems{NeededPaths: symlink.NeededPaths{string(path): true}, LinksByPath: tree.LinksByPath}
		err := target.Linked.AddChains(slices.Collect(maps.Keys(tree.LinksByPath)), resolveLinks)
		for neededPath, isSubtree := range target.Linked.NeededPaths {
			if !claimedPaths.CoversPath(neededPath) && (isSubtree || !claimedPaths.HasPath(neededPath)) {
				claimedPaths, err = target.Linked.NeededPaths, cmp.Or(err, j.claimListedFiles(ctx, target))
				break
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readChains follows the pinned links at paths, reads those without a final indexed target, and reports their failures.
func (j *protectJob) readChains(
	ctx context.Context, target *protectTarget, tree *linktree.PinnedTree, paths []string,
) (chains []symlink.Chain, _ error) {
	job, release, err := tree.PrepareRootlessJob(target.Collection)
	if err != nil {
		return nil, err
	}
	defer release()
	tree.Job, tree.FallsBackToIndex = job, false
	links, err := tree.ResolveLinks(ctx, paths)
	for _, link := range links {
		switch chains = append(chains, link.Chain); {
		case link.ReadErr != nil:
			j.reporter.addFailure(link.Path, link.ReadErr)
		case link.Err != nil:
			j.reporter.addLinkWarning(link.Path, link.Err)
		case link.IsDirectory && !tree.Directories[link.End]:
			j.reporter.addLinkWarning(link.Path, errTargetNotPinned)
		}
	}
	return chains, err
}
