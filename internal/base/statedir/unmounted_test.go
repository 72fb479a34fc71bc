package statedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// unmountDisk leaves an empty mount point in place of the disk of directory.
func unmountDisk(t *testing.T, directory string) {
	require.NoError(t, os.RemoveAll(filepath.Dir(directory)))
	require.NoError(t, os.Mkdir(filepath.Dir(directory), 0o700))
}

func TestFilesSurviveAnotherLossAfterAllSparesAreUnmounted(t *testing.T) {
	store, directories := createSealedDisks(t, 4)
	requireShareCount(t, store, 4)
	unmountDisk(t, directories[2])
	unmountDisk(t, directories[3])
	requireShareCount(t, store, 0)
	for _, directory := range directories[:2] {
		actual, err := readFromCopies(t, "authority", directory)
		require.NoError(t, err)
		require.Equal(t, secret, actual)
	}

	added := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(added, "label"), nil, 0o600))
	store.SetSpares([]string{filepath.Join(added, "gateway")})
	requireShareCount(t, store, 3)
	requireAnyTwoYield(t, append(directories[:2], filepath.Join(added, "gateway")), "authority", secret)
}

func TestDisksUnmountedAtDifferentTimesDoNotCombine(t *testing.T) {
	store, directories := createSealedDisks(t, 5)
	requireShareCount(t, store, 5)
	var discarded []string
	for count := 4; count >= 3; count-- {
		discarded = append(discarded, copyDirectory(t, directories[count]))
		unmountDisk(t, directories[count])
		store = NewWithSpares(directories[:2], directories[2:])
		requireShareCount(t, store, count)
		requireAnyTwoYield(t, directories[:count], "authority", secret)
	}
	_, err := readFromCopies(t, "authority", append(discarded, directories[0])...)
	require.ErrorIs(t, err, ErrSealed)

	keyID := store.key.id
	requireShareCount(t, store, 3)
	require.Equal(t, keyID, store.key.id, "unchanged disks keep the key")
}

func TestSharesOfAnUnreadableFileAreKept(t *testing.T) {
	store, directories := createSealedDisks(t, 3)
	requireShareCount(t, store, 3)
	for _, directory := range directories {
		path := filepath.Join(directory, subdirectory, "authority")
		require.NoError(t, os.Rename(path, filepath.Join(directory, "moved")))
		require.NoError(t, os.Symlink(path, path)) // A read fails with ELOOP.
	}
	_, err := store.Seal(true)
	require.Error(t, err)
	for _, directory := range directories {
		path := filepath.Join(directory, subdirectory, "authority")
		require.NoError(t, os.Rename(filepath.Join(directory, "moved"), path))
	}
	requireAnyTwoYield(t, directories, "authority", secret)
}

func TestNewFileSystemGetsNoKeys(t *testing.T) {
	store, directories := createSealedDisks(t, 4)
	requireShareCount(t, store, 4)
	unmountDisk(t, directories[3])
	require.NoError(t, os.Mkdir(filepath.Join(filepath.Dir(directories[3]), "lost+found"), 0o700))
	requireShareCount(t, store, 3)
	require.NoDirExists(t, directories[3])
}
