package disk

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Direct I/O refuses unaligned offsets, sizes and addresses, and each must fall back to the page cache.
func TestStartWriteAtAnyAlignment(t *testing.T) {
	source, path := make([]byte, 1<<20), filepath.Join(t.TempDir(), "fragment")
	_, _ = rand.NewChaCha8([32]byte{}).Read(source)
	rapid.Check(t, func(t *rapid.T) {
		created, err := OSFileSystem{}.Create(path)
		require.NoError(t, err)
		defer os.Remove(path)
		defer created.Close()
		offset := rapid.SampledFrom([]int{0, 4096, 92}).Draw(t, "offset")
		rest := source[rapid.SampledFrom([]int{0, 0, 1}).Draw(t, "addressOffset"):]
		expected := make([]byte, offset)
		var cells [][]byte
		for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{65536, 4096, 4097, 1}), 1, 4).Draw(t, "sizes") {
			cells, expected, rest = append(cells, rest[:size]), append(expected, rest[:size]...), rest[128<<10:]
		}
		if rapid.Bool().Draw(t, "isPreallocated") {
			created.Preallocate(int64(len(expected)))
		}
		require.NoError(t, created.StartWrite(cells, int64(offset))())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestStartWriteReportsFailure(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fragment")
	require.NoError(t, os.WriteFile(path, nil, FileMode))
	readOnly, err := OSFileSystem{}.Open(path)
	require.NoError(t, err)
	defer readOnly.Close()
	require.Error(t, readOnly.StartWrite([][]byte{make([]byte, 65536)}, 0)())
}
