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

// claimLinkedItems extends target and its claims to what its links lead to. Reading a link can fail or hang, so the
// other files of target must have been claimed.
func (j *protectJob) claimLinkedItems(ctx context.Context, target *protectTarget) error {
	err := j.findLinkedItems(ctx, target)
	if target.Linked == nil || len(target.Linked.NeededPaths) == 1 {
		return err
	}
	return cmp.Or(err, j.claimListedFiles(ctx, target))
}

// findLinkedItems sets target.linked if target is a part of a project's collection, and has links.
func (j *protectJob) findLinkedItems(ctx context.Context, target *protectTarget) error {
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
	job, release, err := u.PrepareRootlessJob(target.Collection)
	if err != nil {
		return err
	}
	defer release()
	tree.Job, tree.FallsBackToIndex = job, false
	target.Linked = &linktree.LinkedItems{NeededPaths: symlink.NeededPaths{string(path): true}, LinksByPath: tree.LinksByPath}
	return target.Linked.AddChains(slices.Collect(maps.Keys(tree.LinksByPath)), func(paths []string) (chains []symlink.Chain, _ error) {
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
	})
}
