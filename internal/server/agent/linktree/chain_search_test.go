package linktree

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
	"github.com/fedstore/fedstore/internal/server/agent/indexer"
)

// newVersionedTree returns a tree in which each link has one saved version for each of its texts.
func newVersionedTree(textsByPath map[string][]string) *SavedTree {
	tree := &SavedTree{listedTree: listedTree{
		Updater: &indexer.Updater{State: &collections.State{}}, collection: &pb.Collection{Root: []byte("/root")},
		LinksByPath: map[string][]*pb.Entry{}, Directories: map[string]bool{"": true},
	}}
	for path, texts := range textsByPath {
		for _, text := range texts {
			hash := content.Sum([]byte(text))
			link := &pb.FileVersion{Path: []byte(path), Type: pb.EntryType_ENTRY_TYPE_SYMLINK, Hash: hash[:]}
			tree.AddEntry(&pb.Entry{File: link, LinkTarget: &pb.LinkTarget{Text: []byte(text)}})
		}
	}
	return tree
}

// listChainEnds searches the link "input".
func listChainEnds(t *testing.T, textsByPath map[string][]string) (isEnd map[string]bool) {
	chains, err := newVersionedTree(textsByPath).listChains(t.Context(), "input")
	require.NoError(t, err)
	isEnd = map[string]bool{}
	for _, chain := range chains {
		if chain.Err == nil {
			isEnd[chain.End] = true
		}
	}
	return isEnd
}

func addStages(textsByPath map[string][]string, stageCount int) map[string][]string {
	for index := range stageCount {
		textsByPath[fmt.Sprint("stage", index)] = []string{fmt.Sprint("stage", index+1), fmt.Sprint("./stage", index+1)}
	}
	return textsByPath
}

func TestChainThatMeetsAVersionedLinkTwiceIsNotSearchedExponentially(t *testing.T) {
	actual := listChainEnds(t, addStages(map[string][]string{
		"input": {"current/input"}, "current": {"v1", "v2"},
		"v1/input": {"../current/first"}, "v1/first": {"../stage0"}, "v1/second": {"../inconsistent"},
		"v2/input": {"../current/second"}, "v2/second": {"../stage0/file"}, "v2/first": {"../inconsistent"},
	}, 30))
	require.Equal(t, map[string]bool{"stage30": true, "stage30/file": true}, actual)
}

// Only the second version of "input" reaches the end within symlink.MaxHopCount.
func TestChainAtTheHopLimitIsNotSearchedExponentially(t *testing.T) {
	actual := listChainEnds(t, addStages(map[string][]string{"input": {"stage0", "stage5"}}, symlink.MaxHopCount+2))
	require.Equal(t, map[string]bool{fmt.Sprint("stage", symlink.MaxHopCount+2): true}, actual)
}

func TestChainSearchFailsByNameBeyondItsLimit(t *testing.T) {
	textsByPath, prefix := map[string][]string{}, ""
	for index := range 18 {
		textsByPath[fmt.Sprint("l", index)], prefix = []string{".", "./"}, fmt.Sprint(prefix, "l", index, "/")
	}
	textsByPath["input"] = []string{strings.Repeat(prefix, 2) + "file"}
	_, err := newVersionedTree(textsByPath).listChains(t.Context(), "input")
	require.ErrorContains(t, err, `symbolic link "input" has over 65536 chains`)
}

func TestChainSearchFindsTheEndsOfEveryCombinationOfVersions(t *testing.T) {
	paths, names := []string{"input", "a", "b", "c", "d", "e"}, []string{"a", "b", "c", "d", "e", ".", ".", "x", "y/.."}
	for seed := range uint64(1000) {
		random, textsByPath := rand.New(rand.NewPCG(seed, 0)), map[string][]string{}
		for _, path := range paths {
			for range 2 {
				components := make([]string, 1+random.IntN(2))
				for index := range components {
					components[index] = names[random.IntN(len(names))]
				}
				textsByPath[path] = append(textsByPath[path], strings.Join(components, "/"))
			}
		}
		expected := map[string]bool{}
		for combination := range 1 << len(paths) {
			chosen := map[string][]string{}
			for index, path := range paths {
				chosen[path] = textsByPath[path][combination>>index&1:][:1]
			}
			for end := range listChainEnds(t, chosen) {
				expected[end] = true
			}
		}
		require.Equal(t, expected, listChainEnds(t, textsByPath), "seed %d: %v", seed, textsByPath)
	}
}
