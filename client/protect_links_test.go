package client

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/symlink"
)

func TestPinnedTreeFindsWhatLinksNeed(t *testing.T) {
	for _, coreNeedsTexts := range []bool{false, true} {
		resolveAtCore := func(links []*pb.PinnedLink) (*pb.ResolvedLink, error) {
			if coreNeedsTexts && len(links[0].Text) == 0 {
				return nil, errcode.New(errcode.Conflict, "the text has another hash")
			}
			return map[string]*pb.ResolvedLink{
				"data/absolute": {Targets: [][]byte{[]byte("o/absolute")}}, "data/above": {Targets: [][]byte{[]byte("o/above")}},
				"data/outside": {UnresolvedReason: "its target is outside the collection"},
			}[string(links[0].Path)], nil
		}
		tree := pinnedTree{resolveAtCore, nil, map[string]func() (*pb.LinkTarget, error){}, map[string]bool{"o": true}}
		for link, text := range map[string]string{
			"data/chain": "../current/../shared", "current": "runs/first", "runs/first/unused": "../../o/unused",
			"data/directory": "../tree/", "tree/link": "../o/nested", "data/loop": "loop", "data/dangling": "../absent/../o/unused",
			"data/absolute": "/srv/c/o/absolute", "data/above": "../../c/o/above", "data/outside": "/",
		} {
			tree.addDirectories(link, false)
			tree.targetReaders[link] = func() (*pb.LinkTarget, error) { return newUntranslatedTarget([]byte(text)), nil }
		}

		needed, err := tree.findNeededPaths("data")

		require.NoError(t, err)
		actual := slices.DeleteFunc(slices.Sorted(maps.Keys(needed)), symlink.NeededPaths{"data": true}.CoversPath)
		require.Equal(t, []string{"current", "o/above", "o/absolute", "o/nested", "runs/shared", "tree"}, actual)
		require.True(t, needed.HasPath("tree/link"))
	}
}
