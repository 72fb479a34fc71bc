package client

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPinnedTreeFindsWhatLinksNeed(t *testing.T) {
	tree := pinnedTree{"c", map[string]bool{"c/o": true, "c/o/absolute": true, "c/o/above": true}, map[string]func() (string, error){}}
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

func TestAbsoluteLinkNeedsEveryItemThatItMayName(t *testing.T) {
	for _, text := range []string{"/srv/c/table", "/srv/c"} {
		tree := pinnedTree{"c", map[string]bool{"c/table": true, "c/c": true, "c/c/table": true},
			map[string]func() (string, error){"c/data/link": func() (string, error) { return text, nil }}}
		needed, err := tree.findNeededPaths("c/data")
		require.NoError(t, err)
		require.True(t, needed.coversPath("c/table") && needed.coversPath("c/c/table"), text)
	}
}
