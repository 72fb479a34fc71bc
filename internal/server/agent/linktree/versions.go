package linktree

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/originals"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

var directoryNode = symlink.Node{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}

// listedTree has the symbolic links and the directories of a listing. It resolves nothing in the file system.
type listedTree struct {
	*indexer.Updater
	collection *pb.Collection
	// Job comes from PrepareJob or PrepareRootlessJob.
	Job         scan.Job
	reads       *originals.Service
	engine      *fetch.Engine
	LinksByPath map[string][]*pb.Entry
	Directories map[string]bool
}

func newListedTree(reads *originals.Service, collection *pb.Collection, job scan.Job) listedTree {
	return listedTree{
		Updater: reads.Indexer.GetUpdater(collection.Name), collection: collection, Job: job, reads: reads, engine: reads.NewCopyEngine(),
		LinksByPath: map[string][]*pb.Entry{}, Directories: map[string]bool{"": true},
	}
}

func (t listedTree) AddEntry(entry *pb.Entry) {
	path := string(entry.File.Path)
	if entry.File.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
		t.LinksByPath[path] = append(t.LinksByPath[path], entry)
	}
	if !entry.File.Type.IsDirectory() {
		path, _ = dataset.SplitPath(path)
	}
	for ; !t.Directories[path]; path, _ = dataset.SplitPath(path) {
		t.Directories[path] = true
	}
}

// readLinkNode reads the text of link only if the index lacks its target, as it does before federation version 4, or
// if the root may have gained an alias for it since.
func (t listedTree) readLinkNode(ctx context.Context, link *pb.Entry) (node symlink.Node, err error) {
	if node = (symlink.Node{Type: link.File.Type, Target: link.LinkTarget}); node.Target == nil {
		node.Target, err = t.reads.ReadLinkTarget(ctx, t.collection, t.engine, link.File)
	} else if symlink.MayBecomeInternal(string(link.File.Path), node.Target) {
		// Without the text, the indexed target is the last that is known.
		if current, _ := t.reads.ReadLinkTarget(ctx, t.collection, t.engine, link.File); symlink.HasBecomeInternal(node.Target, current) {
			node.Target = current
		}
		return node, ctx.Err()
	}
	if link.IsCopyLost {
		return node, ctx.Err()
	}
	return node, err
}

// resolveConcurrently joins the results of listChains for paths.
func (t listedTree) resolveConcurrently(
	ctx context.Context, paths []string, listChains func(context.Context, string) ([]ResolvedLink, error),
) ([]ResolvedLink, error) {
	chains := make([][]ResolvedLink, len(paths))
	err := t.Job.Tasks.RunTask(ctx, func() error {
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(originals.MaxLinkReadCount)
		for i, path := range paths {
			tasks.Go(func() (err error) {
				t.WorkCount.Add(1)
				chains[i], err = listChains(ctx, path)
				return err
			})
		}
		return tasks.Wait()
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(chains...), nil
}

// SavedTree is the Tree of all saved versions of a collection's entries.
type SavedTree struct {
	listedTree
	// IncludesIndex adds the indexed version of each entry.
	IncludesIndex bool
}

// NewSavedTree returns a tree with the index and no saved version.
func NewSavedTree(reads *originals.Service, collection *pb.Collection, job scan.Job) *SavedTree {
	return &SavedTree{newListedTree(reads, collection, job), true}
}

func (t *SavedTree) ScanLinks(_ context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error {
	if err := scanKeyBatches(t.LinksByPath, subtrees, visit); err != nil || !t.IncludesIndex {
		return err
	}
	return scanLinkBatches(t.Job, subtrees, func(paths []string) error {
		return visit(slices.DeleteFunc(paths, func(path string) bool { return t.LinksByPath[path] != nil }))
	})
}

// ResolveLinks follows the links at paths through every combination of the versions of the entries in their chains.
func (t *SavedTree) ResolveLinks(ctx context.Context, paths []string) ([]ResolvedLink, error) {
	return t.resolveConcurrently(ctx, paths, t.listChains)
}

// listNodes returns the links that path has been, and directoryNode if it has been a directory.
func (t *SavedTree) listNodes(ctx context.Context, path string) (nodes []symlink.Node, err error) {
	var indexed symlink.Node
	if t.IncludesIndex {
		if indexed, err = t.GetIndexedNode(ctx, t.collection, t.Job, path); err != nil && !errors.Is(err, symlink.ErrDangling) {
			return nil, err
		}
	}
	if t.Directories[path] || indexed.Type.IsDirectory() {
		nodes = append(nodes, directoryNode)
	}
	if indexed.Target != nil {
		nodes = append(nodes, indexed)
	}
	for _, link := range t.LinksByPath[path] {
		if !bytes.Equal(link.File.Hash, indexed.Target.GetHash()) {
			node, err := t.readLinkNode(ctx, link)
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}
