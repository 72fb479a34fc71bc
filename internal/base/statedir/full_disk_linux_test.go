package statedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedSpareLosesItsShareIfTheKeyCannotBeReplaced(t *testing.T) {
	if delegateToUnprivilegedChild(t) {
		return
	}
	store, directories := createSealedDisks(t, 5)
	requireShareCount(t, store, 5)
	for _, directory := range directories[2:4] { // As on a full disk, the share stays writable and no file can be added.
		stateDirectory := filepath.Join(directory, subdirectory)
		require.NoError(t, os.Chmod(stateDirectory, 0o500))
		t.Cleanup(func() { require.NoError(t, os.Chmod(stateDirectory, 0o700)) })
	}
	store.SetSpares(directories[2:4])
	requireShareCount(t, store, 4)
	require.Empty(t, ListDiskSecrets(filepath.Dir(directories[4])).ShareDirectories)
	requireAnyTwoYield(t, directories[:2], "authority", secret)
}
