package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

var directoryNode = symlink.Node{Type: pb.EntryType_ENTRY_TYPE_DIRECTORY}

// listedTree has the symbolic links and the directories of a listing. It resolves nothing in the file system.
type listedTree struct {
	*updater
	collection *pb.Collection
	// job comes from prepareJob or prepareRootlessJob.
	job         scan.Job
	engine      *fetch.Engine
	linksByPath map[string][]*pb.Entry
	directories map[string]bool
}

func (u *updater) newListedTree(collection *pb.Collection, job scan.Job) listedTree {
	return listedTree{u, collection, job, u.agent.newCopyEngine(), map[string][]*pb.Entry{}, map[string]bool{"": true}}
}

// prepareRootlessJob is prepareJob for a listedTree. It needs no runExclusive.
func (u *updater) prepareRootlessJob(collection *pb.Collection) (job scan.Job, release func(), _ error) {
	database, err := u.agent.cache.Acquire()
	if err != nil {
		return job, nil, err
	}
	job = scan.Job{Cache: database.GetCollection(collection.Id), WorkCount: &u.workCount, Tasks: &scan.Tasks{}}
	return job, func() { job.Tasks.ReleaseAfterTasks(database.Release) }, nil
}

// scanEntries visits the result of query, which may be empty.
func (u *updater) scanEntries(ctx context.Context, query *pb.ListRequest, visit func(*pb.Entry)) error {
	for entry, err := range u.agent.listEntries(ctx, query) {
		if errcode.Get(err) == errcode.NotFound {
			break
		} else if err != nil {
			return err
		}
		u.workCount.Add(1)
		visit(entry)
	}
	return nil
}

// getIndexedNode returns symlink.ErrDangling if the stat cache of job has no record at path.
func (u *updater) getIndexedNode(ctx context.Context, collection *pb.Collection, job scan.Job, path string) (symlink.Node, error) {
	record, err := job.Cache.GetRecord(path)
	if record == nil || err != nil {
		return symlink.Node{}, cmp.Or(err, symlink.ErrDangling)
	}
	link := &pb.FileVersion{Path: []byte(path), Type: record.Type, Hash: record.Hash[:]}
	node := symlink.Node{Type: record.Type, Target: u.agent.getCachedLinkTarget(collection, link)}
	if node.Type == pb.EntryType_ENTRY_TYPE_SYMLINK && node.Target == nil {
		err = u.scanEntries(ctx, &pb.ListRequest{Name: collection.Name, Path: link.Path, IncludeLinkTargets: true}, func(entry *pb.Entry) {
			if bytes.Equal(entry.File.GetHash(), link.Hash) {
				node.Target = entry.LinkTarget
			}
		})
	}
	return node, err
}

func (t listedTree) addEntry(entry *pb.Entry) {
	path := string(entry.File.Path)
	if entry.File.Type == pb.EntryType_ENTRY_TYPE_SYMLINK {
		t.linksByPath[path] = append(t.linksByPath[path], entry)
	}
	if !entry.File.Type.IsDirectory() {
		path, _ = dataset.SplitPath(path)
	}
	for ; !t.directories[path]; path, _ = dataset.SplitPath(path) {
		t.directories[path] = true
	}
}

// readLinkNode reads the text of link only if the index lacks its target, as it does before federation version 4.
func (t listedTree) readLinkNode(ctx context.Context, link *pb.Entry) (node symlink.Node, err error) {
	if node = (symlink.Node{Type: link.File.Type, Target: link.LinkTarget}); node.Target == nil {
		node.Target, err = t.agent.readLinkTarget(ctx, t.collection, t.engine, link.File)
	}
	if link.IsCopyLost {
		return node, ctx.Err()
	}
	return node, err
}

// resolveConcurrently joins the results of listChains for paths.
func (t listedTree) resolveConcurrently(
	ctx context.Context, paths []string, listChains func(context.Context, string) ([]resolvedLink, error),
) ([]resolvedLink, error) {
	chains := make([][]resolvedLink, len(paths))
	err := t.job.Tasks.RunTask(ctx, func() error {
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.SetLimit(maxLinkReadCount)
		for i, path := range paths {
			tasks.Go(func() (err error) {
				t.workCount.Add(1)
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

// savedTree is the linkTree of all saved versions of a collection's entries.
type savedTree struct {
	listedTree
	// includesIndex adds the indexed version of each entry.
	includesIndex bool
}

// scanCopies visits every version within path that has a copy, released and lost ones included.
func (p *regionPolicy) scanCopies(ctx context.Context, path string, visit func(*pb.Entry)) error {
	query := &pb.ListRequest{Name: p.collection.Name, Path: []byte(path), IncludeVersions: true, IncludeLinkTargets: true}
	return p.agent.getUpdater(p.collection.Name).scanEntries(ctx, query, func(entry *pb.Entry) {
		if entry.Region != "" {
			visit(entry)
		}
	})
}

// loadSavedTree returns the index with the saved versions within path.
func (p *regionPolicy) loadSavedTree(ctx context.Context, job scan.Job, path string) (*savedTree, error) {
	tree := &savedTree{p.agent.getUpdater(p.collection.Name).newListedTree(p.collection, job), true}
	return tree, p.scanCopies(ctx, path, tree.addEntry)
}

func (t *savedTree) scanLinks(_ context.Context, subtrees map[string]scan.Scope, visit func(paths []string) error) error {
	if err := scanKeyBatches(t.linksByPath, subtrees, visit); err != nil || !t.includesIndex {
		return err
	}
	return scanLinkBatches(t.job, subtrees, func(paths []string) error {
		return visit(slices.DeleteFunc(paths, func(path string) bool { return t.linksByPath[path] != nil }))
	})
}

// resolveLinks follows the links at paths through every combination of the versions of the entries in their chains.
func (t *savedTree) resolveLinks(ctx context.Context, paths []string) ([]resolvedLink, error) {
	return t.resolveConcurrently(ctx, paths, t.listChains)
}

// chainState is a path of a chain with the components that remain to be resolved.
type chainState struct{ path, suffix string }

// nodeChoice is a path of a chain with the versions that remain to be followed.
type nodeChoice struct {
	chainState
	nodes       []symlink.Node
	hasVersions bool
}

// listChains is a depth-first search, in which each resolution uses the first node of every choice. It visits each
// state once, unless what follows a state may depend on the chain before it: on a link that recurs with another suffix,
// or on the hop count.
func (t *savedTree) listChains(ctx context.Context, linkPath string) (chains []resolvedLink, err error) {
	var choices []nodeChoice
	isVisited, canPrune := map[chainState]bool{}, true
	tree := symlink.Tree{Root: string(t.collection.Root), GetNode: func(path string, remaining []string) (symlink.Node, error) {
		state := chainState{path, strings.Join(remaining, "/")}
		index := slices.IndexFunc(choices, func(choice nodeChoice) bool { return choice.path == path })
		if index < 0 {
			var nodes []symlink.Node
			switch nodes, err = t.listNodes(ctx, path); {
			case err != nil:
				return symlink.Node{}, err
			// The protect that saved a link has indexed the other links of its chain. Otherwise path may be a new link.
			case len(nodes) == 0 && t.linksByPath[linkPath] == nil && slices.Contains(remaining, ".."):
				return symlink.Node{}, symlink.ErrDangling
			case len(nodes) == 0:
				return directoryNode, nil
			case canPrune && len(nodes) > 1 && isVisited[state]:
				return symlink.Node{Type: pb.EntryType_ENTRY_TYPE_SYMLINK}, nil // An unknown target ends the chain.
			}
			index, choices, isVisited[state] = len(choices), append(choices, nodeChoice{state, nodes, len(nodes) > 1}), true
		}
		canPrune = canPrune && (!choices[index].hasVersions || choices[index].chainState == state)
		return choices[index].nodes[0], nil
	}}
	for ctx.Err() == nil && err == nil {
		t.workCount.Add(1)
		if chain := resolveLink(tree, linkPath); len(chain.ListTargets()) > 0 {
			chains, canPrune = append(chains, chain), canPrune && len(chain.ListTargets()) < symlink.MaxHopCount-1
		}
		for len(choices) > 0 && len(choices[len(choices)-1].nodes) == 1 {
			choices = choices[:len(choices)-1]
		}
		if len(choices) == 0 {
			break
		}
		last := &choices[len(choices)-1]
		last.nodes = last.nodes[1:]
	}
	return chains, cmp.Or(err, ctx.Err())
}

// listNodes returns the links that path has been, and directoryNode if it has been a directory.
func (t *savedTree) listNodes(ctx context.Context, path string) (nodes []symlink.Node, err error) {
	var indexed symlink.Node
	if t.includesIndex {
		if indexed, err = t.getIndexedNode(ctx, t.collection, t.job, path); err != nil && !errors.Is(err, symlink.ErrDangling) {
			return nil, err
		}
	}
	if t.directories[path] || indexed.Type.IsDirectory() {
		nodes = append(nodes, directoryNode)
	}
	if indexed.Target != nil {
		nodes = append(nodes, indexed)
	}
	for _, link := range t.linksByPath[path] {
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
