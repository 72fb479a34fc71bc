package destination

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

func TestZeroBlocksBecomeHolesInAnyOrder(t *testing.T) {
	const blockCount = 12
	for seed := range uint64(16) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		entry := testEntry{"sparse", pb.EntryType_ENTRY_TYPE_FILE, 0o644, make([]byte, blockCount*content.BlockSize-5)}
		dataBlockCount := int(seed % 4)
		for _, blockIndex := range random.Perm(blockCount)[:dataBlockCount] {
			copy(entry.data[blockIndex*content.BlockSize:], newData(content.BlockSize))
		}
		tree := openTree(t, directory, Options{})
		file, _ := entry.prepareFile(t, tree)
		for i, blockIndex := range random.Perm(blockCount) {
			require.NoError(t, entry.writeBlock(file, uint64(blockIndex)))
			if seed >= 8 && i == blockCount/2 {
				file.Suspend()
			}
		}
		require.NoError(t, file.Commit(t.Context()))
		require.NoError(t, file.Wait())

		duplicate := entry
		duplicate.path = "sparse-duplicate"
		copied, _ := duplicate.prepareFile(t, tree)
		require.NoError(t, copied.CopyFrom(t.Context(), file.parent, []byte(entry.path)))
		require.NoError(t, copied.Wait())
		require.NoError(t, tree.Root.Close())

		for _, path := range []string{entry.path, duplicate.path} {
			actual, err := os.ReadFile(filepath.Join(directory, path))
			require.NoError(t, err)
			require.True(t, bytes.Equal(entry.data, actual), "seed %d, %s", seed, path)
			var status syscall.Stat_t
			require.NoError(t, syscall.Stat(filepath.Join(directory, path), &status))
			require.Less(t, int(status.Blocks)*512, (dataBlockCount+1)*content.BlockSize, "seed %d, %s", seed, path)
		}
	}
}
