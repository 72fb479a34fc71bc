package linktree

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// maxRequestPathBytes bounds the paths of one pb.ArchivedNodesRequest.
const maxRequestPathBytes = 1 << 20

// CurrentTree is a collection's file system together with its archived entries that have no original.
type CurrentTree struct {
	OriginTree
	// scanPaths updates the index, which hides an archived entry until it has the deletion of the original.
	scanPaths func(targets map[string]scan.Scope) error
	// isRequested has the paths about which a core has been asked. Its first answer sets hasArchive or lacksArchive.
	isRequested              map[string]bool
	hasArchive, lacksArchive bool
}

func NewCurrentTree(origin OriginTree, scanPaths func(map[string]scan.Scope) error) *CurrentTree {
	origin.archivedNodes = map[string]symlink.Node{}
	return &CurrentTree{OriginTree: origin, scanPaths: scanPaths, isRequested: map[string]bool{}}
}

// HasArchivedLinks reports whether subtree, which has been scanned, has an archived symbolic link without an original.
func HasArchivedLinks(ctx context.Context, u *indexer.Updater, collection *pb.Collection, subtree string) (bool, error) {
	tree := NewCurrentTree(OriginTree{Updater: u, Collection: collection}, nil)
	paths, err := tree.listArchivedLinks(ctx, map[string]scan.Scope{subtree: scan.ScopeSubtree})
	return len(paths) > 0, err
}

// ScanLinks visits the indexed links within subtrees, which have been scanned, and then the archived ones.
func (t *CurrentTree) ScanLinks(ctx context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error {
	archivedPaths, err := t.listArchivedLinks(ctx, subtrees)
	if err == nil {
		err = t.OriginTree.ScanLinks(ctx, subtrees, visit)
	}
	return visitLinkBatches(archivedPaths, err, visit)
}

// ArchivedLinks is a CurrentTree whose ScanLinks omits the links that have an original.
type ArchivedLinks struct{ *CurrentTree }

func (t ArchivedLinks) ScanLinks(ctx context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error {
	archivedPaths, err := t.listArchivedLinks(ctx, subtrees)
	return visitLinkBatches(archivedPaths, err, visit)
}

// visitLinkBatches returns err if that is not nil.
func visitLinkBatches(archivedPaths []string, err error, visit func(paths []string) error) error {
	for batch := range slices.Chunk(archivedPaths, LinkBatchCount) {
		if err == nil {
			err = visit(batch)
		}
	}
	return err
}

// listArchivedLinks returns the links without an original within subtrees, which have been scanned. It returns none for the
// root, since no link leads out of that.
func (t *CurrentTree) listArchivedLinks(ctx context.Context, subtrees map[string]scan.Scope) ([]string, error) {
	scopes := slices.DeleteFunc(listOutermostPaths(subtrees), func(path string) bool {
		return path == "" || subtrees[path]&scan.ScopeSubtree == 0
	})
	return t.loadNodes(ctx, scopes, func(batch [][]byte) *pb.ArchivedNodesRequest { return &pb.ArchivedNodesRequest{LinkScopes: batch} })
}

// loadNodes adds the results for paths to t.archivedNodes, and returns their paths in byte order.
func (t *CurrentTree) loadNodes(ctx context.Context, paths []string, newRequest func([][]byte) *pb.ArchivedNodesRequest) ([]string, error) {
	isLoaded := map[string]bool{}
	for len(paths) > 0 && !t.lacksArchive {
		var batch [][]byte
		for byteCount := 0; len(paths) > 0 && byteCount < maxRequestPathBytes; paths = paths[1:] {
			batch, byteCount = append(batch, []byte(paths[0])), byteCount+len(paths[0])+4
		}
		request := newRequest(batch)
		request.CollectionId = t.Collection.Id
		hasArchive, err := t.ListArchivedNodes(ctx, request, func(node *pb.ArchivedNode) {
			t.archivedNodes[string(node.Path)], isLoaded[string(node.Path)] = symlink.Node{Type: node.Type, Target: node.Target}, true
		})
		if err != nil {
			return nil, err
		}
		t.hasArchive, t.lacksArchive = hasArchive, !hasArchive
	}
	return slices.Sorted(maps.Keys(isLoaded)), nil
}

// ResolveLinks continues each chain that dangles in the file system among the archived entries.
func (t *CurrentTree) ResolveLinks(ctx context.Context, paths []string) ([]ResolvedLink, error) {
	for {
		links, err := t.OriginTree.ResolveLinks(ctx, paths)
		if err != nil || t.lacksArchive {
			return links, err
		}
		absentPaths, deleted, err := t.listAbsentPaths(links)
		if err == nil && len(deleted) > 0 && !t.hasArchive {
			// Without an archive, the index need not change.
			if _, err := t.loadNodes(ctx, absentPaths[:1], newPathsRequest); err != nil || t.lacksArchive {
				return links, err
			}
			clear(t.isRequested)
			continue
		}
		if err == nil && len(deleted) > 0 {
			err = t.scanPaths(deleted)
		}
		if err != nil {
			return nil, err
		}
		loaded, err := t.loadNodes(ctx, absentPaths, newPathsRequest)
		if err != nil || len(loaded) == 0 {
			return links, err
		}
	}
}

func newPathsRequest(paths [][]byte) *pb.ArchivedNodesRequest {
	return &pb.ArchivedNodesRequest{Paths: paths}
}

// listAbsentPaths returns the paths that the dangling ones of links would visit next, unless they have been requested.
// deleted has those at which a chain has stopped although the index has them.
func (t *CurrentTree) listAbsentPaths(links []ResolvedLink) (absentPaths []string, deleted map[string]scan.Scope, _ error) {
	deleted = map[string]scan.Scope{}
	for _, link := range links {
		if !errors.Is(link.Err, symlink.ErrDangling) || link.IsBlocked {
			continue
		}
		if !t.isRequested[link.StopPath] {
			if record, err := t.Job.Cache.GetRecord(link.StopPath); err != nil {
				return nil, nil, err
			} else if record != nil {
				deleted[link.StopPath] = scan.ScopeSubtree
			}
		}
		for next, remaining := link.StopPath, link.Remaining; names.ValidatePath([]byte(next)) == nil; {
			if !t.isRequested[next] {
				t.isRequested[next], absentPaths = true, append(absentPaths, next)
			}
			if len(remaining) == 0 || remaining[0] == ".." {
				break
			}
			next, remaining = path.Join(next, remaining[0]), remaining[1:]
		}
	}
	slices.Sort(absentPaths)
	return absentPaths, deleted, nil
}
