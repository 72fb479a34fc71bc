package destination

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

func TestRepeatedFetchVerifiesFilesThatTheirOwnerCannotRead(t *testing.T) {
	dropCapabilities(t)
	for _, mode := range []uint32{0o000, 0o200, 0o044} {
		directory, entry := t.TempDir(), testEntry{path: "f", mode: mode, data: []byte("first")}
		for _, expectedCount := range []int{1, 0} {
			writtenCount, err := fetchEntries(t, directory, Options{}, entry)
			require.NoError(t, err)
			require.Equal(t, expectedCount, writtenCount)
		}
		entry.data = []byte("other")
		_, err := fetchEntries(t, directory, Options{}, entry)
		require.Equal(t, errcode.Conflict, errcode.Get(err))
		require.Equal(t, fs.FileMode(mode), getMode(t, directory, "f"))
	}
}

func TestMirrorChangesTheModeOfAFileThatItsOwnerCannotRead(t *testing.T) {
	dropCapabilities(t)
	directory, entry := t.TempDir(), newTextEntry("f", "text")
	for _, entry.mode = range []uint32{0o000, 0o200, 0o600} {
		require.NoError(t, refreshMirror(t, directory, entry))
		require.Equal(t, fs.FileMode(entry.mode), getMode(t, directory, "f"))
	}
	entry.requirePresent(t, directory)
}

func TestMirrorDeletesInDirectoriesThatTheirOwnerCannotRead(t *testing.T) {
	for _, mode := range []uint32{0o000, 0o070, 0o111, 0o300, 0o400} {
		t.Run(fmt.Sprintf("%04o", mode), func(t *testing.T) {
			dropCapabilities(t)
			directory := t.TempDir()
			listing := []testEntry{
				newDirectoryEntry("a", mode), newTextEntry("a/0", "kept"), newDirectoryEntry("a/b", mode), newTextEntry("a/b/f", "deleted"),
				newTextEntry("a/g", "deleted too"),
			}
			require.NoError(t, refreshMirror(t, directory, listing...))
			for _, remaining := range [][]testEntry{listing[:2], nil} {
				tree := openTree(t, directory, mirrorOptions)
				_, err := tree.writeEntries(t, remaining...)
				require.NoError(t, err)
				require.NoError(t, tree.RemoveUnlisted(func(path []byte) { t.Errorf("%s was kept", path) }))
				require.NoError(t, tree.Root.Close())
				require.Empty(t, tree.failures)
				if remaining != nil {
					parentPath := filepath.Join(directory, "a")
					require.Equal(t, fs.FileMode(mode), getMode(t, parentPath))
					require.NoError(t, os.Chmod(parentPath, 0o700))
					require.Equal(t, []string{"0"}, listNames(t, parentPath))
					require.NoError(t, os.Chmod(parentPath, fs.FileMode(mode)))
				}
			}
			require.NoDirExists(t, filepath.Join(directory, "a"))
		})
	}
}

// An expected failure: see journal/bugs/fetch/repeated_fetch_fails_on_unreadable_entries.md.
func TestMirrorPlanInspectsADirectoryThatItsOwnerCannotRead(t *testing.T) {
	dropCapabilities(t)
	directory, entry := t.TempDir(), newTextEntry("a/f", "text")
	require.NoError(t, refreshMirror(t, directory, newDirectoryEntry("a", 0o000), entry))
	defer func() { require.NoError(t, os.Chmod(filepath.Join(directory, "a"), 0o700)) }()
	plan, err := OpenMirrorPlan(directory, *mirrorOptions.MirroredSource, &watchdog.Clock{})
	require.NoError(t, err)
	defer plan.Close()
	_, err = plan.InspectEntry(t.Context(), entry.path, entry.getVersion(), false)
	require.ErrorIs(t, err, fs.ErrPermission, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: a dry run changes no mode, so it cannot open the directory")
}
