package statedir

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileIsAbsentIfAllDirectoriesButOneLackIt(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	store := NewWithSpares(directories[:2], directories[2:])
	require.NoError(t, store.Write("other", []byte("content")))
	// Reading a directory fails, as any read of a failed disk does.
	failRead := func(index int) error {
		require.NoError(t, os.Mkdir(filepath.Join(directories[index], subdirectory, "key"), 0o700))
		_, err := store.Read("key")
		require.Error(t, err)
		return err
	}
	require.ErrorIs(t, failRead(0), fs.ErrNotExist)
	require.NotErrorIs(t, failRead(2), fs.ErrNotExist)
}

func TestEmptyMountPointOfASpareHidesNoFile(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	store := NewWithSpares(directories, []string{filepath.Join(t.TempDir(), "gateway")})
	require.NoError(t, store.Write("other", []byte("content")))
	require.NoError(t, os.Mkdir(filepath.Join(directories[0], subdirectory, "key"), 0o700))
	_, err := store.Read("key")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.RemoveAll(directories[1]))
	_, err = store.Read("key")
	require.Error(t, err)
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestFailedSpareHidesNoFileThatTwoDirectoriesLack(t *testing.T) {
	store, directories := createSealedDisks(t, 4)
	requireShareCount(t, store, 4)
	for _, directory := range directories[1:3] {
		require.NoError(t, os.Mkdir(filepath.Join(directory, subdirectory, "key"), 0o700))
	}
	_, err := store.Read("key")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestSpareThatLeavesUseLosesOnlyItsNodesClearSecret(t *testing.T) {
	store, directories := createSealedDisks(t, 3)
	store.SecretName = "authority"
	foreign := t.TempDir()
	require.NoError(t, New(foreign).Write("authority", []byte("of another federation")))
	store.SetSpares([]string{directories[2], foreign})
	store.SelectSpares = func([]string) []string { return nil }
	requireShareCount(t, store, 0)
	require.NoFileExists(t, filepath.Join(directories[2], subdirectory, "authority"))
	for _, directory := range []string{directories[0], directories[1], foreign} {
		require.FileExists(t, filepath.Join(directory, subdirectory, "authority"))
	}
}

func TestSpareThatLeavesTheConfigurationLosesItsClearSecret(t *testing.T) {
	store, directories := createSealedDisks(t, 3)
	store.SecretName = "authority"
	secretPath, alias := filepath.Join(directories[2], subdirectory, "authority"), filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(directories[2], alias))
	store.SetSpares([]string{alias})
	requireShareCount(t, store, 0)
	require.FileExists(t, secretPath, "the spare is still in use under another path")
	store.SetSpares(nil)
	requireShareCount(t, store, 0)
	require.NoFileExists(t, secretPath)
	for _, directory := range directories[:2] {
		require.FileExists(t, filepath.Join(directory, subdirectory, "authority"))
	}
}
