package dataset

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func generateWithFixedTimes(t *testing.T, seed uint64) string {
	directory := t.TempDir()
	require.NoError(t, Generate(t.Context(), directory, Shape{LargeFileCount: 1, LargeBytes: 3<<20 + 1, SmallFileCount: 5}, seed))
	resetTimes(t, directory)
	return directory
}

func resetTimes(t *testing.T, directory string) {
	require.NoError(t, walkTree(directory, func(path string) error {
		return os.Chtimes(filepath.Join(directory, path), time.Time{}, time.Unix(1e9, 0))
	}))
}

func TestSeedDeterminesDataset(t *testing.T) {
	expected := generateWithFixedTimes(t, 1)
	require.NoError(t, CompareTrees(expected, generateWithFixedTimes(t, 1)))
	require.Error(t, CompareTrees(expected, generateWithFixedTimes(t, 2)))
}

func TestCompareTreesDetectsEachDifference(t *testing.T) {
	expected := generateWithFixedTimes(t, 1)
	changes := map[string]func(path string) error{
		"missing file": os.Remove,
		"extra file":   func(path string) error { return os.WriteFile(path+".extra", nil, 0o600) },
		"permissions":  func(path string) error { return os.Chmod(path, 0o400) },
		"truncation":   func(path string) error { return os.Truncate(path, 3<<20) },
		"last byte": func(path string) error {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			data[len(data)-1] ^= 1
			return os.WriteFile(path, data, 0o644)
		},
	}
	for name, change := range changes {
		actual := generateWithFixedTimes(t, 1)
		require.NoError(t, change(filepath.Join(actual, "volumes", "volume000.dat")))
		resetTimes(t, actual)
		require.Error(t, CompareTrees(expected, actual), name)
	}
}
