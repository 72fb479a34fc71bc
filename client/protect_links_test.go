package client

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestPinnedTreeFindsWhatLinksNeed(t *testing.T) {
	resolveAtAgent := func(links []*pb.PinnedLink) (*pb.ResolvedLink, error) {
		return map[string]*pb.ResolvedLink{
			"data/absolute": {Targets: [][]byte{[]byte("o/absolute")}}, "data/above": {Targets: [][]byte{[]byte("o/above")}},
			"data/outside": {UnresolvedReason: "its target is outside the collection"},
		}[string(links[0].Path)], nil
	}
	tree := pinnedTree{"c", resolveAtAgent, map[string]func() (string, error){}}
	for link, text := range map[string]string{
		"c/data/chain": "../current/../shared", "c/current": "runs/first", "c/runs/first/unused": "../../o/unused",
		"c/data/directory": "../tree/", "c/tree/link": "../o/nested", "c/data/loop": "loop",
		"c/data/absolute": "/srv/c/o/absolute", "c/data/above": "../../c/o/above", "c/data/outside": "/",
	} {
		tree.textReaders[link] = func() (string, error) { return text, nil }
	}

	needed, err := tree.findNeededPaths("c/data")

	require.NoError(t, err)
	actual := slices.DeleteFunc(slices.Sorted(maps.Keys(needed)), subtreeSet{"c/data": true}.coversPath)
	require.Equal(t, []string{"c/current", "c/o/above", "c/o/absolute", "c/o/nested", "c/runs/shared", "c/tree", "c/tree/link"}, actual)
}
