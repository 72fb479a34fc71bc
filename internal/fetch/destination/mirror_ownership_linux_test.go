package destination

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch/mirrorstate"
)

var mirrorOptions = Options{MirroredSource: &mirrorstate.Source{Name: "study", ProjectID: 1}}

func newTextEntry(path, text string) testEntry {
	return testEntry{path, pb.EntryType_ENTRY_TYPE_FILE, 0o600, []byte(text)}
}

// refreshMirror is a whole run, which deletes unless an entry fails.
func refreshMirror(t *testing.T, directory string, entries ...testEntry) error {
	tree := openTree(t, directory, mirrorOptions)
	_, err := tree.writeEntries(t, entries...)
	if err == nil {
		err = tree.RemoveUnlisted(func([]byte) {})
	}
	require.NoError(t, tree.Root.Close())
	return err
}

// killMirror closes tree, and leaves directory with the state that a kill would: what the process had not written is lost.
func killMirror(t *testing.T, tree *testTree, directory string) {
	stateDirectory, image := filepath.Join(directory, mirrorDirectoryName), t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(stateDirectory)))
	require.NoError(t, tree.Root.Close())
	require.NoError(t, os.RemoveAll(stateDirectory))
	require.NoError(t, os.CopyFS(stateDirectory, os.DirFS(image)))
}

func TestKilledMirrorOwnsTheFilesThatItWrote(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, refreshMirror(t, directory, newTextEntry("replaced", "first")))
	tree := openTree(t, directory, mirrorOptions)
	_, err := tree.writeEntries(t, newTextEntry("replaced", "interrupted"))
	require.NoError(t, err)
	killMirror(t, tree, directory)
	require.NoError(t, refreshMirror(t, directory, newTextEntry("replaced", "last")))

	tree = openTree(t, directory, mirrorOptions)
	_, err = tree.writeEntries(t, newTextEntry("added", "interrupted"))
	require.NoError(t, err)
	killMirror(t, tree, directory)
	require.NoError(t, refreshMirror(t, directory))
	require.Equal(t, []string{mirrorDirectoryName}, listNames(t, directory))
}

func TestMirrorOwnsNoEntryThatItOnlyPrepared(t *testing.T) {
	file, link := newTextEntry("file", "text"), testEntry{"link", pb.EntryType_ENTRY_TYPE_SYMLINK, 0o777, []byte("file")}
	for _, isKilled := range []bool{false, true} {
		directory := t.TempDir()
		tree := openTree(t, directory, mirrorOptions)
		file.prepareFile(t, tree)
		link.prepareFile(t, tree)
		require.NoError(t, tree.Mirror.Sync())
		if isKilled {
			killMirror(t, tree, directory)
			require.NoError(t, os.WriteFile(filepath.Join(directory, file.path), file.data, 0o600))
			_, err := fetchEntries(t, directory, Options{}, link)
			require.NoError(t, err)
		} else {
			require.NoError(t, tree.Root.Close())
			require.NoError(t, os.WriteFile(filepath.Join(directory, file.path), file.data, 0o600))
			require.NoError(t, os.Symlink("file", filepath.Join(directory, link.path)))
		}
		require.NoError(t, refreshMirror(t, directory))
		require.Equal(t, []string{mirrorDirectoryName, "file", "link"}, listNames(t, directory))
	}
}

func TestMirrorKeepsAnEditThatLeavesTheStamp(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, refreshMirror(t, directory, newTextEntry("changed", "first"), newTextEntry("dropped", "first")))
	// The records get the stamps of the edited files, as a write through a mapping on tmpfs leaves them.
	tree := openTree(t, directory, mirrorOptions)
	for _, name := range []string{"changed", "dropped"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("edits"), 0o600))
		info, err := os.Lstat(filepath.Join(directory, name))
		require.NoError(t, err)
		record := tree.Mirror.state.GetRecord(name)
		record.Stamp = getStamp(info)
		tree.Mirror.state.SetRecord(record)
	}
	require.NoError(t, tree.Root.Close())

	require.Error(t, refreshMirror(t, directory, newTextEntry("changed", "second")))
	require.ErrorContains(t, refreshMirror(t, directory, newTextEntry("changed", "second")), "other content")
	require.NoError(t, refreshMirror(t, directory))
	for _, name := range []string{"changed", "dropped"} {
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, "edits", string(actual))
	}
}

func TestMirrorRevertsTheModeThatAKilledRunHasSet(t *testing.T) {
	directory, restricted := t.TempDir(), newTextEntry("file", "text")
	open := restricted
	open.mode = 0o644
	requireMode := func(expected os.FileMode) {
		t.Helper()
		require.NoError(t, refreshMirror(t, directory, restricted))
		info, err := os.Lstat(filepath.Join(directory, "file"))
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm())
	}
	requireMode(0o600)
	tree := openTree(t, directory, mirrorOptions)
	_, err := tree.writeEntries(t, open)
	require.NoError(t, err)
	killMirror(t, tree, directory)
	requireMode(0o600)

	// A mode that the reader has set stays.
	require.NoError(t, os.Chmod(filepath.Join(directory, "file"), 0o400))
	requireMode(0o400)
}

func TestMirrorRespectsALockThatAnotherMachineHolds(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, refreshMirror(t, directory))
	// A network file system shows only the lock of a regular file.
	file, err := os.OpenFile(filepath.Join(directory, mirrorDirectoryName, lockName), os.O_RDWR|os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer file.Close()
	require.Equal(t, lockAcquired, tryLock(file, exclusiveLock))
	_, err = Open(directory, Options{MirroredSource: mirrorOptions.MirroredSource, Progress: &watchdog.Clock{}})
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
}

func TestRunMarkerAdmitsOneRun(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	for range 2 {
		remove, err := createRunMarker(root)
		require.NoError(t, err)
		_, err = createRunMarker(root)
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
		remove()
	}
}

func TestSpellingCheckerAcceptsOnlyStoredNames(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, refreshMirror(t, directory, newTextEntry("data/a", "a"), newTextEntry("other/b", "b")))
	tree := openTree(t, directory, mirrorOptions)
	defer tree.Root.Close()
	checker := spellingChecker{top: tree.top}
	for entryPath, expected := range map[string]bool{"data/a": true, "Data/a": false, "data/A": false, "other/b": true, "other/a": false} {
		actual, err := checker.isStoredPath(entryPath)
		require.NoError(t, err)
		require.Equal(t, expected, actual, entryPath)
	}
}
