package destination

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadOnlyFileIsWritableOnlyDuringItsReplacement(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.WriteFile("final", []byte("old"), 0o400))
	isWritable := func() bool {
		info, err := root.Lstat("final")
		require.NoError(t, err)
		return info.Mode()&0o200 != 0
	}
	renameAsOnWindows := func() error {
		if !isWritable() {
			return fs.ErrPermission
		}
		return root.Rename("partial", "final")
	}
	require.ErrorIs(t, replaceReadOnlyFile(root, "final", renameAsOnWindows), fs.ErrNotExist)
	require.False(t, isWritable())

	require.NoError(t, root.WriteFile("partial", []byte("new"), 0o400))
	require.NoError(t, replaceReadOnlyFile(root, "final", renameAsOnWindows))
	content, err := root.ReadFile("final")
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
}
