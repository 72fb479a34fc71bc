package statedir

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var secret = []byte("the secret of the authority")

// createSealedDisks returns a store on two primary directories and diskCount - 2 spares, with one file.
func createSealedDisks(t *testing.T, diskCount int) (store *Store, directories []string) {
	for range diskCount {
		disk := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(disk, "label"), nil, 0o600))
		directories = append(directories, filepath.Join(disk, "gateway"))
	}
	store = NewWithSpares(directories[:2], directories[2:])
	require.NoError(t, store.Write("authority", secret))
	return store, directories
}

func requireShareCount(t *testing.T, store *Store, expected int) {
	t.Helper()
	actual, err := store.Seal(false)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func copyDirectory(t *testing.T, directory string) string {
	copied := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(copied, os.DirFS(directory)))
	return copied
}

// readFromCopies reads name from copies of directories, so that the read repairs nothing.
func readFromCopies(t *testing.T, name string, directories ...string) ([]byte, error) {
	var copies []string
	for _, directory := range directories {
		copies = append(copies, copyDirectory(t, directory))
	}
	return New(copies...).Read(name)
}

func requireAnyTwoYield(t *testing.T, directories []string, name string, expected []byte) {
	t.Helper()
	for i, directory := range directories {
		_, err := readFromCopies(t, name, directory, directory)
		require.ErrorIs(t, err, ErrSealed)
		for _, other := range directories[:i] {
			actual, err := readFromCopies(t, name, directory, other)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestAnyTwoDisksYieldSealedFiles(t *testing.T) {
	store, directories := createSealedDisks(t, 4)
	require.NoError(t, store.Write(PublicName, []byte("public")))
	wholeCopy, err := os.Open(filepath.Join(directories[2], subdirectory, "authority"))
	require.NoError(t, err)
	defer wholeCopy.Close()

	requireShareCount(t, store, 4)
	requireAnyTwoYield(t, directories, "authority", secret)
	remnant, err := io.ReadAll(wholeCopy)
	require.NoError(t, err)
	require.Equal(t, make([]byte, headerSize+len(secret)+checksumSize), remnant)
	public, err := readFromCopies(t, PublicName, directories[0])
	require.NoError(t, err)
	require.Equal(t, "public", string(public))

	require.NoError(t, store.Write("later", []byte("first")))
	require.NoError(t, NewWithSpares(directories[:2], directories[2:]).Write("later", []byte("second")))
	requireAnyTwoYield(t, directories, "later", []byte("second"))
}

func TestDisksDiscardedAtDifferentTimesDoNotCombine(t *testing.T) {
	store, directories := createSealedDisks(t, 3)
	requireShareCount(t, store, 3)
	var discarded []string
	for _, directory := range directories {
		discarded = append(discarded, copyDirectory(t, directory))
		require.NoError(t, os.RemoveAll(directory))
		requireShareCount(t, NewWithSpares(directories[:2], directories[2:]), 3)
		requireAnyTwoYield(t, directories, "authority", secret)
	}
	_, err := readFromCopies(t, "authority", append(discarded, directories[0])...)
	require.ErrorIs(t, err, ErrSealed)
}

// A crash leaves each disk with the old record, or the new one, and with the shares of both keys.
func TestInterruptedKeyReplacementSurvivesOneLostDisk(t *testing.T) {
	for updatedDisks := range 1 << 3 {
		t.Run(fmt.Sprintf("%03b", updatedDisks), func(t *testing.T) {
			store, directories := createSealedDisks(t, 3)
			requireShareCount(t, store, 3)
			store.updateKey(true)
			next := store.key.sealRecord("authority", secret)
			next.generation = 1 << 62
			for i, directory := range store.directories {
				if updatedDisks>>i&1 == 1 {
					_, err := store.writeCopies([]string{directory}, "authority", next)
					require.NoError(t, err)
				}
			}
			requireAnyTwoYield(t, directories, "authority", secret)
			requireShareCount(t, NewWithSpares(directories[:2], directories[2:]), 3)
			requireAnyTwoYield(t, directories, "authority", secret)
			shares, _ := filepath.Glob(filepath.Join(directories[0], subdirectory, sharePrefix+"*"))
			require.Len(t, shares, 1)
		})
	}
}

func TestFewerThanThreeDisksKeepWholeCopies(t *testing.T) {
	store, directories := createSealedDisks(t, 3)
	requireWholeCopies := func(store *Store) {
		requireShareCount(t, store, 0)
		for _, directory := range directories[:2] {
			actual, err := readFromCopies(t, "authority", directory)
			require.NoError(t, err)
			require.Equal(t, secret, actual)
		}
	}
	requireWholeCopies(NewWithSpares(directories[:2], []string{filepath.Join(t.TempDir(), "unmounted")}))
	requireShareCount(t, store, 3)
	requireWholeCopies(New(directories[:2]...))
}

func TestSparesThatAreRemovedTogetherYieldNothing(t *testing.T) {
	for _, removeSpares := range []func(*Store, []string){
		(*Store).SetSpares,
		func(store *Store, kept []string) { store.SelectSpares = func([]string) []string { return kept } },
	} {
		store, directories := createSealedDisks(t, 5)
		requireShareCount(t, store, 5)
		removeSpares(store, directories[4:])
		requireShareCount(t, store, 3)
		_, err := readFromCopies(t, "authority", directories[2:4]...)
		require.ErrorIs(t, err, ErrSealed)
		requireAnyTwoYield(t, []string{directories[0], directories[1], directories[4]}, "authority", secret)
	}
}

func TestSparesThatAreRemovedBetweenStartsYieldNothing(t *testing.T) {
	store, directories := createSealedDisks(t, 5)
	requireShareCount(t, store, 5)
	requireShareCount(t, NewWithSpares(directories[:2], directories[4:]), 3)
	_, err := readFromCopies(t, "authority", directories[2:4]...)
	require.ErrorIs(t, err, ErrSealed)
	requireAnyTwoYield(t, []string{directories[0], directories[1], directories[4]}, "authority", secret)
}

func TestCopyOfTheStateLeavesTheOriginalShares(t *testing.T) {
	store, directories := createSealedDisks(t, 4)
	requireShareCount(t, store, 4)
	requireShareCount(t, New(copyDirectory(t, directories[0]), copyDirectory(t, directories[1])), 0)
	requireAnyTwoYield(t, directories, "authority", secret)
}

func TestSecretNameIsSealedOnlyWithTwoSpares(t *testing.T) {
	store, directories := createSealedDisks(t, 4)
	store.SecretName = "authority"
	requireShareCount(t, store, 4)
	requireAnyTwoYield(t, directories, "authority", secret)

	require.NoError(t, store.Write("progress", []byte("clear")))
	requireShareCount(t, store, 4)
	actual, err := readFromCopies(t, "progress", directories[2])
	require.NoError(t, err)
	require.Equal(t, "clear", string(actual))
	require.NoFileExists(t, filepath.Join(directories[3], subdirectory, "progress"))

	require.NoError(t, os.RemoveAll(filepath.Dir(directories[3])))
	requireShareCount(t, store, 0)
	actual, err = readFromCopies(t, "authority", directories[2])
	require.NoError(t, err)
	require.Equal(t, secret, actual)
}

func TestLimitOneDiskYieldsTheSecretNameUntilAFourthIsAdded(t *testing.T) {
	store, directories := createSealedDisks(t, 3)
	store.SecretName = "authority"
	requireShareCount(t, store, 0)
	for _, directory := range directories {
		actual, err := readFromCopies(t, "authority", directory)
		require.NoError(t, err)
		require.Equal(t, secret, actual)
	}

	disk := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(disk, "label"), nil, 0o600))
	directories = append(directories, filepath.Join(disk, "gateway"))
	store.SetSpares(directories[2:])
	requireShareCount(t, store, 4)
	requireAnyTwoYield(t, directories, "authority", secret)
}

func TestNewerRecordWithOneShareReplacesNoOther(t *testing.T) {
	store, directories := createSealedDisks(t, 4)
	requireShareCount(t, store, 4)
	images := []string{copyDirectory(t, directories[0]), copyDirectory(t, directories[1]), copyDirectory(t, directories[2])}
	_, err := store.Seal(true)
	require.NoError(t, err)

	// Neither record opens while only these two disks are mounted.
	partial := New(images[0], directories[3])
	_, err = partial.Read("authority")
	require.ErrorIs(t, err, ErrSealed)
	_, err = partial.Repair()
	require.NoError(t, err)
	requireAnyTwoYield(t, images, "authority", secret)

	all := append(images, directories[3])
	reverted := New(all...)
	_, err = reverted.Repair()
	require.NoError(t, err)
	actual, err := reverted.Read("authority")
	require.NoError(t, err)
	require.Equal(t, secret, actual)
	requireShareCount(t, reverted, 4)
	requireAnyTwoYield(t, all, "authority", secret)
}
