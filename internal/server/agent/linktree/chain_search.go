package linktree

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
)

// The search of one link may resolve baseResolutionCount chains, and resolutionsPerNode more for each version of an
// entry that it meets. That permits every version at every hop count.
const (
	baseResolutionCount = 1 << 16
	resolutionsPerNode  = 2 * symlink.MaxHopCount
)

// chainState is a path of a chain with the components that remain to be resolved.
type chainState struct{ path, suffix string }

// visitKey is a chainState with those properties of the chain before it on which its continuation may depend.
type visitKey struct {
	chainState
	// recurringVersions encodes the chosen version of each recurring path.
	recurringVersions    string
	hopCount, aliasCount int
}

// nodeChoice is a path of a chain with the versions that remain to be followed.
type nodeChoice struct {
	chainState
	nodes       []symlink.Node
	hasVersions bool
}

// chainSearch is a depth-first search, in which each resolution uses the first node of every choice. It visits each
// visitKey once, and restarts when it finds that the key lacks a property.
type chainSearch struct {
	saved       *SavedTree
	linkPath    string
	nodesByPath map[string][]symlink.Node
	// remainingCount is the number of resolutions that the search may still make.
	remainingCount int
	// recurringPaths have several versions, and occur in one chain with different suffixes.
	recurringPaths []string
	// countsHops is set once a chain has come close to symlink.MaxHopCount.
	countsHops bool

	// The remaining fields describe the search since its last restart.
	choices      []nodeChoice
	isVisited    map[visitKey]bool
	needsRestart bool
	// hopCount and aliasCount count the links of the current resolution, and those of them with a root alias.
	hopCount, aliasCount int
	err                  error
}

// listChains returns chains that together have every target of every combination of versions.
func (t *SavedTree) listChains(ctx context.Context, linkPath string) (chains []ResolvedLink, _ error) {
	s := &chainSearch{
		saved: t, linkPath: linkPath, nodesByPath: map[string][]symlink.Node{}, remainingCount: baseResolutionCount,
		isVisited: map[visitKey]bool{},
	}
	tree := symlink.Tree{Root: string(t.collection.Root), GetNode: func(path string, remaining []string) (symlink.Node, error) {
		return s.chooseNode(ctx, path, remaining)
	}}
	for hasNext := true; hasNext && ctx.Err() == nil && s.err == nil; {
		if s.remainingCount--; s.remainingCount < 0 {
			return nil, errcode.New(errcode.Other, "symbolic link %q has over %d chains through the saved versions of links: "+
				"prune the snapshots that have earlier versions of %.500q", linkPath, baseResolutionCount, s.recurringPaths)
		}
		t.WorkCount.Add(1)
		s.hopCount, s.aliasCount = 0, 0
		chain := resolveLink(tree, linkPath)
		if targetCount := len(chain.ListTargets()); targetCount >= symlink.MaxHopCount-1 && !s.countsHops {
			s.countsHops, s.needsRestart = true, true
		} else if targetCount > 0 {
			chains = append(chains, chain)
		}
		if s.needsRestart {
			chains, s.choices, s.isVisited, s.needsRestart = nil, nil, map[visitKey]bool{}, false
		} else {
			hasNext = s.advanceChoices()
		}
	}
	return chains, cmp.Or(s.err, ctx.Err())
}

// advanceChoices returns false if no version remains.
func (s *chainSearch) advanceChoices() bool {
	for ; len(s.choices) > 0; s.choices = s.choices[:len(s.choices)-1] {
		if last := &s.choices[len(s.choices)-1]; len(last.nodes) > 1 {
			last.nodes = last.nodes[1:]
			return true
		}
	}
	return false
}

// chooseNode implements symlink.Tree.GetNode.
func (s *chainSearch) chooseNode(ctx context.Context, path string, remaining []string) (symlink.Node, error) {
	state := chainState{path, strings.Join(remaining, "/")}
	index := slices.IndexFunc(s.choices, func(choice nodeChoice) bool { return choice.path == path })
	if index < 0 {
		nodes, isListed := s.nodesByPath[path]
		if !isListed {
			if nodes, s.err = s.saved.listNodes(ctx, path); s.err != nil {
				return symlink.Node{}, s.err
			}
			s.nodesByPath[path], s.remainingCount = nodes, s.remainingCount+resolutionsPerNode*len(nodes)
		}
		switch {
		// The protect that saved a link has indexed the other links of its chain. Otherwise path may be a new link.
		case len(nodes) == 0 && s.saved.LinksByPath[s.linkPath] == nil && slices.Contains(remaining, ".."):
			return symlink.Node{}, symlink.ErrDangling
		case len(nodes) == 0:
			return directoryNode, nil
		case len(nodes) > 1 && !s.markVisited(state):
			return symlink.Node{Type: pb.EntryType_ENTRY_TYPE_SYMLINK}, nil // An unknown target ends the chain.
		}
		index, s.choices = len(s.choices), append(s.choices, nodeChoice{state, nodes, len(nodes) > 1})
	}
	choice := s.choices[index]
	if choice.hasVersions && choice.chainState != state && !slices.Contains(s.recurringPaths, path) {
		s.recurringPaths, s.needsRestart = append(s.recurringPaths, path), true
	}
	if target := choice.nodes[0].Target; target != nil {
		s.hopCount, s.aliasCount = s.hopCount+1, s.aliasCount+min(len(target.RootAlias), 1)
	}
	return choice.nodes[0], nil
}

// markVisited returns false if state has been visited after an equivalent chain.
func (s *chainSearch) markVisited(state chainState) bool {
	var versions []byte
	for _, choice := range s.choices {
		if index := slices.Index(s.recurringPaths, choice.path); index >= 0 {
			versions = binary.AppendUvarint(binary.AppendUvarint(versions, uint64(index)), uint64(len(choice.nodes)))
		}
	}
	key := visitKey{chainState: state, recurringVersions: string(versions)}
	if s.countsHops {
		key.hopCount, key.aliasCount = s.hopCount, s.aliasCount
	}
	wasVisited := s.isVisited[key]
	s.isVisited[key] = true
	return !wasVisited
}
