package linktree

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

var pathHashSeed = maphash.MakeSeed()

// PinnedTree is the Tree of one collection in one version of a project.
type PinnedTree struct {
	listedTree
	// fileHashes has the regular files by the hashes of their paths. A collision only ends a chain at an absent path.
	fileHashes map[uint64]struct{}
	// FallsBackToIndex continues a chain in the index where the project has no entry. Otherwise that is a directory.
	FallsBackToIndex bool
}

// LoadPinnedTree lists the items that project has from collection, and passes each to visit. The caller sets the job.
func LoadPinnedTree(
	ctx context.Context, reads *originals.Service, project string, collection *pb.Collection, visit func(*pb.Entry),
) (*PinnedTree, error) {
	tree := &PinnedTree{newListedTree(reads, collection, scan.Job{}), map[uint64]struct{}{}, true}
	query := &pb.ListRequest{Name: project, Path: []byte(collection.Name), IsForProtect: true, IncludeLinkTargets: true}
	return tree, reads.Registry.ScanEntries(ctx, tree.State, query, func(entry *pb.Entry) {
		if tree.AddEntry(entry); entry.File.Type == pb.EntryType_ENTRY_TYPE_FILE {
			tree.fileHashes[maphash.Bytes(pathHashSeed, entry.File.Path)] = struct{}{}
		}
		visit(entry)
	})
}

func (t *PinnedTree) hasFile(path string) bool {
	_, isFile := t.fileHashes[maphash.String(pathHashSeed, path)]
	return isFile
}

func (t *PinnedTree) ScanLinks(_ context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error {
	return scanKeyBatches(t.LinksByPath, subtrees, visit)
}

// ResolveLinks returns one result for each of paths. One that ends with symlink.ErrUnknown has a ReadErr.
func (t *PinnedTree) ResolveLinks(ctx context.Context, paths []string) ([]ResolvedLink, error) {
	return t.resolveConcurrently(ctx, paths, func(ctx context.Context, linkPath string) ([]ResolvedLink, error) {
		var readErr, indexErr error
		link := resolveLink(symlink.Tree{Root: string(t.collection.Root), GetNode: func(path string, _ []string) (node symlink.Node, err error) {
			switch {
			case t.LinksByPath[path] != nil:
				node, readErr = t.readLinkNode(ctx, t.LinksByPath[path][0])
			case !t.Directories[path] && t.hasFile(path):
				node.Type = pb.EntryType_ENTRY_TYPE_FILE
			case t.Directories[path] || !t.FallsBackToIndex:
				node = directoryNode
			default:
				if node, err = t.GetIndexedNode(ctx, t.collection, t.Job, path); !errors.Is(err, symlink.ErrDangling) {
					indexErr = err
				}
			}
			return node, err
		}}, linkPath)
		if errors.Is(link.Err, symlink.ErrUnknown) {
			link.ReadErr = cmp.Or[error](readErr,
				errcode.New(errcode.Corrupt, "content changed: the pinned target of symbolic link %q is unknown", link.StopPath))
		}
		return []ResolvedLink{link}, cmp.Or(indexErr, ctx.Err())
	})
}

// ListRecordedChains follows the links at paths through the project with their indexed targets only, so it cannot
// block. A chain ends at a link without one. It needs no job.
func (t *PinnedTree) ListRecordedChains(paths []string) (chains []symlink.Chain, _ error) {
	tree := symlink.Tree{Root: string(t.collection.Root), GetNode: func(path string, _ []string) (symlink.Node, error) {
		switch links := t.LinksByPath[path]; {
		case links != nil:
			return symlink.Node{Type: pb.EntryType_ENTRY_TYPE_SYMLINK, Target: links[0].LinkTarget}, nil
		case !t.Directories[path] && t.hasFile(path):
			return symlink.Node{Type: pb.EntryType_ENTRY_TYPE_FILE}, nil
		}
		return directoryNode, nil
	}}
	for _, path := range paths {
		t.WorkCount.Add(1)
		chains = append(chains, resolveLink(tree, path).Chain)
	}
	return chains, nil
}

// LinkedItems is a path of a project together with what its pinned links lead to, as paths of the collection.
type LinkedItems struct {
	symlink.NeededPaths
	// LinksByPath has the pinned version of each of the collection's links.
	LinksByPath map[string][]*pb.Entry
}

// ListItems is ListEntries, extended to linked unless that is nil.
func ListItems(
	ctx context.Context, registry *collections.Registry, query *pb.ListRequest, linked *LinkedItems,
) iter.Seq2[*pb.Entry, error] {
	if linked == nil {
		return registry.ListEntries(ctx, query)
	}
	name, _ := names.SplitProjectPath(query.Path)
	query = &pb.ListRequest{Name: query.Name, Path: []byte(name), IsForProtect: query.IsForProtect}
	state := registry.GetState(name)
	return func(yield func(*pb.Entry, error) bool) {
		for entry, err := range registry.ListEntries(ctx, query) {
			state.WorkCount.Add(1)
			file := entry.GetFile()
			path := string(file.GetPath())
			if err == nil && !linked.HasPath(path) {
				continue
			}
			isResolved := func(link *pb.Entry) bool { return bytes.Equal(link.File.Hash, file.Hash) }
			if file.GetType() == pb.EntryType_ENTRY_TYPE_SYMLINK && !slices.ContainsFunc(linked.LinksByPath[path], isResolved) {
				entry, err = nil, errcode.New(errcode.Unavailable, "symbolic link %q was pinned during this protect", path)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}
