package destination

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKilledMirrorOwnsTheDirectoriesThatItCreated(t *testing.T) {
	options := mirrorOptions
	directory, image := t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "existing"), 0o755))
	tree := openTree(t, directory, options)
	for _, entry := range []testEntry{newDirectoryEntry("created", 0o755), newDirectoryEntry("created/inner", 0o755), newDirectoryEntry("existing", 0o755)} {
		added, err := tree.AddEntry([]byte(entry.path), entry.getVersion())
		require.NoError(t, err)
		added.Release()
	}
	tree.EndListing()
	tree.Close()
	// The image lacks what only the process has.
	require.NoError(t, os.CopyFS(image, os.DirFS(directory)))
	require.NoError(t, tree.Root.Close())
	require.DirExists(t, filepath.Join(image, "created/inner"))

	tree = openTree(t, image, options)
	tree.EndListing()
	tree.Close()
	require.NoError(t, tree.RemoveUnlisted(func([]byte) {}))
	require.NoError(t, tree.Root.Close())
	require.Equal(t, []string{mirrorDirectoryName, "existing"}, listNames(t, image))
}
