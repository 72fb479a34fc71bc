package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
)

// maxLinkReadCount is the number of chains that are resolved at once.
const maxLinkReadCount = 32

// pinnedTree is one collection in one version of a project. Its paths are the collection's.
type pinnedTree struct {
	// resolveAtCore is Catalog.ResolveLinkChain, which knows where the collection's root is.
	resolveAtCore func([]*pb.PinnedLink) (*pb.ResolvedLink, error)
	readTarget    func(link Entry) (*pb.LinkTarget, error)
	// targetReaders is by the path of a link.
	targetReaders map[string]func() (*pb.LinkTarget, error)
	directories   map[string]bool
}

// newPinnedTree returns an empty tree. A failed read calls cancel, which must end ctx.
func (c *Client) newPinnedTree(ctx context.Context, cancel context.CancelCauseFunc, project, collection string) pinnedTree {
	resolveAtCore := func(links []*pb.PinnedLink) (*pb.ResolvedLink, error) {
		callCtx, cancelCall := context.WithTimeout(ctx, c.options.Timeout)
		defer cancelCall()
		request := &pb.ResolveLinkChainRequest{Project: project, Collection: collection, Links: links}
		resolved, err := c.catalog.ResolveLinkChain(callCtx, request)
		if err != nil && errcode.Get(err) != errcode.Conflict {
			cancel(err)
		}
		return resolved, cmp.Or(context.Cause(ctx), err)
	}
	readTarget := func(link Entry) (*pb.LinkTarget, error) {
		if link.linkTarget != nil || link.Withdrawn || !link.isCopyKept {
			return link.linkTarget, nil // A link without a copy fails by itself.
		}
		// The index has no targets before federation version 4.
		text, err := c.engine.ReadCurrentLinkText(ctx, project, []byte(link.Path))
		if err != nil {
			cancel(err)
		}
		return newUntranslatedTarget(text), context.Cause(ctx)
	}
	return pinnedTree{resolveAtCore, readTarget, map[string]func() (*pb.LinkTarget, error){}, map[string]bool{}}
}

// addEntry takes an entry of a listing with ListOptions.includesLinkTargets.
func (t pinnedTree) addEntry(entry Entry) {
	itemPath := getCollectionPath(entry.Path)
	t.addDirectories(itemPath, entry.Type == TypeDirectory)
	if entry.Type == TypeSymlink {
		t.targetReaders[itemPath] = sync.OnceValues(func() (*pb.LinkTarget, error) { return t.readTarget(entry) })
	}
}

// findPinnedTargets returns the paths that target needs from collection, which is the directory of its project that has it.
func (c *Client) findPinnedTargets(ctx context.Context, target, collection Target) (symlink.NeededPaths, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tree := c.newPinnedTree(ctx, cancel, target.Name, collection.Path)
	for entry, err := range c.List(ctx, collection, ListOptions{Recursive: true, Linearizable: true, includesLinkTargets: true}) {
		if err != nil {
			return nil, err
		}
		tree.addEntry(entry)
	}
	return tree.findNeededPaths(getCollectionPath(target.Path))
}

// checkForeignTargets fails the files of collection outside the target to which its links lead. It resolves links only
// if a file fails the check.
func (r *protectRun) checkForeignTargets(ctx context.Context, collection string, refusal error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tree := r.client.newPinnedTree(ctx, cancel, r.target.Name, collection)
	var failures []FileFailure
	err := r.scanForeignFiles(ctx, collection, refusal, func(entry Entry, failure error) {
		tree.addEntry(entry)
		if failure != nil && !names.IsWithin([]byte(entry.Path), []byte(r.target.Path)) {
			failures = append(failures, FileFailure{Path: entry.Path, Err: failure})
		}
	})
	if err != nil || len(failures) == 0 {
		return err
	}
	needed, err := tree.findNeededPaths(getCollectionPath(r.target.Path))
	for _, failure := range failures {
		if needed.HasPath(getCollectionPath(failure.Path)) {
			r.failures.addFailure([]byte(failure.Path), failure.Err)
		}
	}
	return err
}

func getCollectionPath(projectPath string) string {
	_, itemPath := names.SplitProjectPath([]byte(projectPath))
	return string(itemPath)
}

// newUntranslatedTarget takes an absolute text for an external one, and keeps it for the core.
func newUntranslatedTarget(text []byte) *pb.LinkTarget {
	if path.IsAbs(string(text)) {
		return &pb.LinkTarget{Kind: pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL, Text: text}
	}
	return &pb.LinkTarget{Text: text}
}

func (t pinnedTree) addDirectories(itemPath string, isDirectory bool) {
	if !isDirectory {
		itemPath = path.Dir(itemPath)
	}
	for ; !t.directories[itemPath]; itemPath = path.Dir(itemPath) {
		t.directories[itemPath] = true
	}
}

// findNeededPaths returns root, the chains of its links, and those of the links in the directories at their ends.
func (t pinnedTree) findNeededPaths(root string) (symlink.NeededPaths, error) {
	needed := symlink.NeededPaths{root: true}
	return needed, needed.AddChains(slices.Collect(maps.Keys(t.targetReaders)), func(linkPaths []string) ([]symlink.Chain, error) {
		chains := make([]symlink.Chain, len(linkPaths))
		var reads errgroup.Group
		reads.SetLimit(maxLinkReadCount)
		for i, linkPath := range linkPaths {
			reads.Go(func() (err error) {
				if chains[i], err = t.resolveChain(linkPath); err != nil {
					return fmt.Errorf("symbolic link %q may lead to a file that lacks a copy: %w", linkPath, err)
				}
				return nil
			})
		}
		return chains, reads.Wait()
	})
}

// resolveChain takes an absent entry for a regular file, which also ends a chain.
func (t pinnedTree) resolveChain(linkPath string) (symlink.Chain, error) {
	target, err := t.targetReaders[linkPath]()
	if err != nil {
		return symlink.Chain{}, err
	}
	chain := symlink.Tree{GetNode: func(itemPath string, _ []string) (symlink.Node, error) {
		node := symlink.Node{Type: pb.EntryType_ENTRY_TYPE_FILE}
		if readTarget := t.targetReaders[itemPath]; readTarget != nil {
			node.Type = pb.EntryType_ENTRY_TYPE_SYMLINK
			node.Target, err = readTarget()
		} else if t.directories[itemPath] {
			node.Type = pb.EntryType_ENTRY_TYPE_DIRECTORY
		}
		return node, err
	}}.ResolveLink(linkPath, target)
	isIndexed := len(target.GetHash()) > 0
	if !errors.Is(chain.Err, symlink.ErrExternal) || isIndexed && target.Kind == pb.LinkTargetKind_LINK_TARGET_KIND_EXTERNAL {
		return chain, err
	}
	resolved, err := t.resolveAtCore([]*pb.PinnedLink{{Path: []byte(linkPath)}})
	if errcode.Get(err) == errcode.Conflict && !isIndexed {
		return t.resolveWithTexts(linkPath)
	}
	return toChain(resolved), err
}

func toChain(resolved *pb.ResolvedLink) symlink.Chain {
	chain := symlink.Chain{Err: symlink.ErrExternal}
	for _, target := range resolved.GetTargets() {
		chain.Links = append(chain.Links, string(target))
	}
	if last := len(chain.Links) - 1; last >= 0 && resolved.UnresolvedReason == "" {
		return symlink.Chain{Links: chain.Links[:last], End: chain.Links[last]}
	}
	return chain
}

// resolveWithTexts is for a core of federation version 3, which takes a link whose text it lacks for a directory. So
// each call adds the first such link.
func (t pinnedTree) resolveWithTexts(linkPath string) (chain symlink.Chain, _ error) {
	var pinned []*pb.PinnedLink
	var linkPaths []string
	for linkPath != "" {
		linkPaths = append(linkPaths, linkPath)
		target, err := t.targetReaders[linkPath]()
		if target == nil || err != nil || len(linkPaths) > symlink.MaxHopCount {
			return symlink.Chain{Links: linkPaths, Err: symlink.ErrUnknown}, err
		}
		pinned = append(pinned, &pb.PinnedLink{Path: []byte(linkPath), Text: target.Text})
		resolved, err := t.resolveAtCore(pinned)
		if err != nil {
			return chain, err
		}
		chain, linkPath = toChain(resolved), ""
		for _, visited := range slices.Concat(resolved.TraversedDirectories, resolved.Targets) {
			for ancestor := range names.WalkAncestors(visited) {
				if linkPath == "" && t.targetReaders[string(ancestor)] != nil && !slices.Contains(linkPaths, string(ancestor)) {
					linkPath = string(ancestor)
				}
			}
		}
	}
	return chain, nil
}
