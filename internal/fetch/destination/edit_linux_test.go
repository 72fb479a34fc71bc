package destination

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteDuringTheHashOfAnExistingFileIsNotHidden(t *testing.T) {
	directory, entry := t.TempDir(), newFileEntry("file", "content")
	path := filepath.Join(directory, entry.path)
	require.NoError(t, os.WriteFile(path, entry.data, 0o644))
	require.NoError(t, os.Chtimes(path, modificationTime, modificationTime.AddDate(0, 0, -1)))
	tree := openTree(t, directory, Options{Overwrite: true, MirroredSource: mirrorOptions.MirroredSource})
	infoBeforeWrite, err := os.Lstat(path)
	require.NoError(t, err)
	// The hash cannot tell this write from one to a part that it has passed.
	require.NoError(t, os.WriteFile(path, entry.data, 0o644))
	file := &File{tree: tree.Tree, parent: tree.topNode, path: entry.path, version: entry.getVersion(), reportDurable: func(*File) {}}
	require.ErrorIs(t, file.inspectContent(t.Context(), tree.top, infoBeforeWrite), ErrContended)
}
