package commandorder

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/names"
)

func haveCommonKey(marking, checking subtrees) bool {
	marked := marking.listMarkedKeys("kind")
	return slices.ContainsFunc(checking.listCheckedKeys("kind"), func(key uint64) bool {
		return slices.Contains(marked, key)
	})
}

func TestSubtreesConflictExactlyIfTheyOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawSubtrees := func() (drawn subtrees) {
		for range 1 + random.IntN(2) {
			components := make([]string, random.IntN(6))
			for i := range components {
				components[i] = []string{"a", "b", "ab"}[random.IntN(3)]
			}
			drawn.paths = append(drawn.paths, []byte(strings.Join(components, "/")))
		}
		return drawn
	}
	for range 2000 {
		marking, checking, expected := drawSubtrees(), drawSubtrees(), false
		for _, marked := range marking.paths {
			for _, checked := range checking.paths {
				expected = expected || names.IsWithin(marked, checked) || names.IsWithin(checked, marked)
			}
		}
		require.Equal(t, expected, haveCommonKey(marking, checking), "%q and %q", marking.paths, checking.paths)
	}
}

func TestManyPathsMarkTheirCommonAncestor(t *testing.T) {
	var marking subtrees
	for i := range maxMarkedPathCount + 1 {
		marking.paths = append(marking.paths, []byte("run/"+strings.Repeat("x", i+1)))
	}
	require.Len(t, marking.listMarkedKeys("kind"), 2)
	require.True(t, haveCommonKey(marking, subtrees{paths: marking.paths[7:8]}))
	require.False(t, haveCommonKey(marking, subtrees{paths: [][]byte{[]byte("other")}}))
}

func TestManyPathsDoNotMarkTheSiblingsOfTheirDirectories(t *testing.T) {
	var marking subtrees
	for i := range maxMarkedPathCount {
		name := strings.Repeat("x", i+1)
		marking.paths = append(marking.paths, []byte("run1/"+name), []byte("run3/raw/"+name))
	}
	for _, path := range marking.paths {
		require.True(t, haveCommonKey(marking, subtrees{paths: [][]byte{path}}))
	}
	require.False(t, haveCommonKey(marking, subtrees{paths: [][]byte{[]byte("run2")}}))
}
