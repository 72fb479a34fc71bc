package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

var errTargetNotPinned = errors.New("its target is not in the project")

var pathHashSeed = maphash.MakeSeed()

// pinnedTree is the linkTree of one collection in one version of a project.
type pinnedTree struct {
	listedTree
	// fileHashes has the regular files by the hashes of their paths. A collision only ends a chain at an absent path.
	fileHashes map[uint64]struct{}
	// fallsBackToIndex continues a chain in the index where the project has no entry. Otherwise that is a directory.
	fallsBackToIndex bool
}

// loadPinnedTree lists the items that project has from collection, and passes each to visit. The caller sets the job.
func (u *updater) loadPinnedTree(
	ctx context.Context, project string, collection *pb.Collection, visit func(*pb.Entry),
) (*pinnedTree, error) {
	tree := &pinnedTree{u.newListedTree(collection, scan.Job{}), map[uint64]struct{}{}, true}
	query := &pb.ListRequest{Name: project, Path: []byte(collection.Name), IsForProtect: true, IncludeLinkTargets: true}
	return tree, u.scanEntries(ctx, query, func(entry *pb.Entry) {
		if tree.addEntry(entry); entry.File.Type == pb.EntryType_ENTRY_TYPE_FILE {
			tree.fileHashes[maphash.Bytes(pathHashSeed, entry.File.Path)] = struct{}{}
		}
		visit(entry)
	})
}

func (t *pinnedTree) hasFile(path string) bool {
	_, isFile := t.fileHashes[maphash.String(pathHashSeed, path)]
	return isFile
}

func (t *pinnedTree) scanLinks(_ context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error {
	return scanKeyBatches(t.linksByPath, subtrees, visit)
}

// resolveLinks returns one result for each of paths. One that ends with symlink.ErrUnknown has a readErr.
func (t *pinnedTree) resolveLinks(ctx context.Context, paths []string) ([]resolvedLink, error) {
	return t.resolveConcurrently(ctx, paths, func(ctx context.Context, linkPath string) ([]resolvedLink, error) {
		var readErr, indexErr error
		link := resolveLink(symlink.Tree{Root: string(t.collection.Root), GetNode: func(path string, _ []string) (node symlink.Node, err error) {
			switch {
			case t.linksByPath[path] != nil:
				node, readErr = t.readLinkNode(ctx, t.linksByPath[path][0])
			case !t.directories[path] && t.hasFile(path):
				node.Type = pb.EntryType_ENTRY_TYPE_FILE
			case t.directories[path] || !t.fallsBackToIndex:
				node = directoryNode
			default:
				if node, err = t.getIndexedNode(ctx, t.collection, t.job, path); !errors.Is(err, symlink.ErrDangling) {
					indexErr = err
				}
			}
			return node, err
		}}, linkPath)
		if errors.Is(link.Err, symlink.ErrUnknown) {
			link.readErr = cmp.Or[error](readErr,
				errcode.New(errcode.Corrupt, "content changed: the pinned target of symbolic link %q is unknown", link.StopPath))
		}
		return []resolvedLink{link}, cmp.Or(indexErr, ctx.Err())
	})
}

// linkedItems is a path of a project together with what its pinned links lead to, as paths of the collection.
type linkedItems struct {
	symlink.NeededPaths
	// linksByPath has the pinned version of each of the collection's links.
	linksByPath map[string][]*pb.Entry
}

// listItems is listEntries, extended to linked unless that is nil.
func (a *agent) listItems(ctx context.Context, query *pb.ListRequest, linked *linkedItems) iter.Seq2[*pb.Entry, error] {
	if linked == nil {
		return a.listEntries(ctx, query)
	}
	name, _ := names.SplitProjectPath(query.Path)
	query = &pb.ListRequest{Name: query.Name, Path: []byte(name), IsForProtect: query.IsForProtect}
	u := a.getUpdater(name)
	return func(yield func(*pb.Entry, error) bool) {
		for entry, err := range a.listEntries(ctx, query) {
			u.workCount.Add(1)
			file := entry.GetFile()
			path := string(file.GetPath())
			if err == nil && !linked.HasPath(path) {
				continue
			}
			isResolved := func(link *pb.Entry) bool { return bytes.Equal(link.File.Hash, file.Hash) }
			if file.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK && !slices.ContainsFunc(linked.linksByPath[path], isResolved) {
				entry, err = nil, errcode.New(errcode.Unavailable, "symbolic link %q was pinned during this protect", path)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// claimLinkedItems extends target and its claims to what its links lead to. Reading a link can fail or hang, so the
// other files of target must have been claimed.
func (j *protectJob) claimLinkedItems(ctx context.Context, target *protectTarget) error {
	err := j.findLinkedItems(ctx, target)
	if target.linked == nil || len(target.linked.NeededPaths) == 1 {
		return err
	}
	return cmp.Or(err, j.claimListedFiles(ctx, target))
}

// findLinkedItems sets target.linked if target is a part of a project's collection, and has links.
func (j *protectJob) findLinkedItems(ctx context.Context, target *protectTarget) error {
	name, path := names.SplitProjectPath(target.path)
	if len(path) == 0 {
		return nil
	}
	u, hasLink := j.getUpdater(name), false
	err := u.scanEntries(ctx, j.newListRequest(target), func(entry *pb.Entry) {
		hasLink = hasLink || entry.File.Type == pb.EntryType_ENTRY_TYPE_SYMLINK
	})
	if err != nil || !hasLink {
		return err
	}
	tree, err := u.loadPinnedTree(ctx, j.request.Name, target.collection, func(*pb.Entry) {})
	if err != nil {
		return err
	}
	job, release, err := u.prepareRootlessJob(target.collection)
	if err != nil {
		return err
	}
	defer release()
	tree.job, tree.fallsBackToIndex = job, false
	target.linked = &linkedItems{symlink.NeededPaths{string(path): true}, tree.linksByPath}
	return target.linked.AddChains(slices.Collect(maps.Keys(tree.linksByPath)), func(paths []string) (chains []symlink.Chain, _ error) {
		links, err := tree.resolveLinks(ctx, paths)
		for _, link := range links {
			switch chains = append(chains, link.Chain); {
			case link.readErr != nil:
				j.reporter.addFailure(link.path, link.readErr)
			case link.Err != nil:
				j.reporter.addLinkWarning(link.path, link.Err)
			case link.IsDirectory && !tree.directories[link.End]:
				j.reporter.addLinkWarning(link.path, errTargetNotPinned)
			}
		}
		return chains, err
	})
}
