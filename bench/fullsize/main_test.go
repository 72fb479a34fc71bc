package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComparisonAcceptsOnlyTheGeneratedFiles(t *testing.T) {
	c, directory := collection{seed: 7, fileCount: 1, totalBytes: 2 * bufferSize}, t.TempDir()
	require.NoError(t, c.generateFiles(directory))
	require.NoError(t, c.compareFiles(directory))
	require.Error(t, collection{8, c.fileCount, c.totalBytes}.compareFiles(directory))

	path := filepath.Join(directory, "run-000", "frame-000000.bin")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Len(t, content, 2*bufferSize)
	flipped := slices.Clone(content)
	flipped[len(flipped)-1] ^= 1
	for _, changed := range [][]byte{flipped, content[:bufferSize], append(slices.Clone(content), 0)} {
		require.NoError(t, os.WriteFile(path, changed, 0o600))
		require.Error(t, c.compareFiles(directory))
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "extra"), nil, 0o600))
	require.Error(t, c.compareFiles(directory))
}
