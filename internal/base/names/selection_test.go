package names

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type sortedPathCursor [][]byte

func (c sortedPathCursor) Seek(target []byte) ([]byte, bool) {
	if i, _ := slices.BinarySearchFunc(c, target, bytes.Compare); i < len(c) {
		return c[i], true
	}
	return nil, false
}

func TestSelectionCursorEqualsAFilter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generatePaths := func(count int) (paths [][]byte) {
		for range count {
			components := make([][]byte, 1+random.IntN(3))
			for i := range components {
				components[i] = []byte([]string{"a", "a.b", "a0", "b"}[random.IntN(4)])
			}
			paths = append(paths, bytes.Join(components, []byte("/")))
		}
		return paths
	}
	for range 500 {
		paths, selectedPaths := sortDistinct(append(generatePaths(40), []byte{})), generatePaths(random.IntN(5))
		selection, err := NewSelection(nil, selectedPaths)
		require.NoError(t, err)
		var expected, actual []string
		for _, path := range paths {
			if slices.ContainsFunc(selectedPaths, func(selected []byte) bool { return IsWithin(path, selected) || IsWithin(selected, path) }) {
				expected = append(expected, string(path))
			}
		}
		for path := range WalkSubtree(selection.FilterCursor(sortedPathCursor(paths)), nil, nil) {
			actual = append(actual, string(path))
		}
		require.Equal(t, expected, actual, "%q", selectedPaths)
	}
}
