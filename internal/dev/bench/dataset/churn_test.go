package dataset

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/content"
)

// readBlockSizes returns the size of each distinct block in directory, by its hash.
func readBlockSizes(t *testing.T, directory string) map[[sha256.Size]byte]uint64 {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.dat"))
	require.NoError(t, err)
	nestedPaths, err := filepath.Glob(filepath.Join(directory, "*", "*", "*.dat"))
	require.NoError(t, err)
	sizes := map[[sha256.Size]byte]uint64{}
	for _, path := range append(paths, nestedPaths...) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for block := range slices.Chunk(data, content.BlockSize) {
			sizes[sha256.Sum256(block)] = uint64(len(block))
		}
	}
	return sizes
}

func TestChurnCountsTheBlocksThatAreNew(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Generate(t.Context(), directory, Shape{LargeFileCount: 8, LargeBytes: 9e6, SmallFileCount: 1100}, 1))
	for seed := range uint64(3) {
		previousSizes := readBlockSizes(t, directory)
		churn, err := ApplyChurn(directory, seed)
		require.NoError(t, err)
		var expectedBytes uint64
		for hash, size := range readBlockSizes(t, directory) {
			expectedBytes += size - previousSizes[hash]
		}
		require.Equal(t, expectedBytes, churn.ChangedBlockBytes)
		require.EqualValues(t, 15, churn.ChangeCount)
	}
}
