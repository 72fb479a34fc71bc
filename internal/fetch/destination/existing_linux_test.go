package destination

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/content"
)

func TestFilteredRecheckRemovesOwnEntriesOfTheOldVersion(t *testing.T) {
	directory := t.TempDir()
	newFileEntry("c/unrelated", "1").requireWritten(t, directory, Options{})
	tree := openTree(t, directory, Options{RecordsWrites: true})
	for _, listing := range [][]testEntry{
		{newFileEntry("c/d/old", "1"), newFileEntry("c/old/f", "1")}, {newFileEntry("c/d/new", "2")},
	} {
		tree = startTree(t, tree.Root)
		tree.treeOptions.IsFiltered = true
		_, err := tree.writeEntries(t, listing...)
		require.NoError(t, err)
		require.Empty(t, tree.leftovers)
	}
	require.Equal(t, []string{"d", "unrelated"}, listNames(t, filepath.Join(directory, "c")))
	require.Equal(t, []string{"new"}, listNames(t, filepath.Join(directory, "c/d")))
}

func TestOverwriteCorrectsAHardLinkedFileAndNotItsOtherName(t *testing.T) {
	directory, entry := t.TempDir(), newFileEntry("f", "1")
	entry.requireWritten(t, directory, Options{})
	require.NoError(t, os.Link(filepath.Join(directory, "f"), filepath.Join(directory, "other")))
	entry.mode = 0o600
	entry.requireWritten(t, directory, Options{Overwrite: true})
	require.Equal(t, fs.FileMode(0o644), getMode(t, directory, "other"))
}

func TestOutputDirectoryWithOtherEntriesKeepsItsOwnerBits(t *testing.T) {
	for expectedMode, rootMode := range map[fs.FileMode]uint32{0o755: 0o555, 0o555: 0o755} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "unrelated"), nil, 0o600))
		require.NoError(t, os.Chmod(directory, expectedMode))
		_, err := fetchEntries(t, directory, Options{}, newDirectoryEntry("", rootMode), newFileEntry("f", "1"))
		require.NoError(t, err)
		require.Equal(t, expectedMode, getMode(t, directory))
		require.NoError(t, os.Chmod(directory, 0o700))
	}
}

func TestLockFileIsRemovedAfterAnotherFetchHasFinishedTheDirectory(t *testing.T) {
	dropCapabilities(t)
	directory := t.TempDir()
	tree := openTree(t, directory, Options{})
	_, err := newDirectoryEntry("", 0o500).writeEntry(t, tree)
	require.NoError(t, err)
	unlock := tree.LockFiles(t.Context(), []byte("f"))
	require.NoError(t, os.Chmod(directory, 0o500))
	unlock()
	_, err = tree.writeEntries(t)
	require.NoError(t, err)
	require.Empty(t, listNames(t, directory))
	require.Equal(t, fs.FileMode(0o500), getMode(t, directory))
}

func TestBlocksThatEndInZerosAreResumed(t *testing.T) {
	directory, entry := t.TempDir(), testEntry{path: "f", mode: 0o644, data: newData(5 * content.BlockSize)}
	clear(entry.data[:content.BlockSize])
	clear(entry.data[2*content.BlockSize+1 : 3*content.BlockSize])
	interrupted, _ := entry.prepareFile(t, openTree(t, directory, Options{}))
	require.NoError(t, entry.writeBlock(interrupted, 0))
	require.NoError(t, entry.writeBlock(interrupted, 2))
	interrupted.Abandon()

	resumed, present := entry.prepareFile(t, openTree(t, directory, Options{}))
	require.Equal(t, []uint64{0, 2}, present)
	require.NoError(t, entry.completeFile(t, resumed, present...))
	entry.requirePresent(t, directory)
	require.Equal(t, []string{"f"}, listNames(t, directory))
}
