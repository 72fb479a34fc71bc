package destination

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func newDirectoryEntry(path string, mode uint32) testEntry {
	return testEntry{path: path, entryType: pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY, mode: mode}
}

func newFileEntry(path, text string) testEntry {
	return testEntry{path: path, mode: 0o644, data: []byte(text)}
}

func getMode(t *testing.T, elements ...string) fs.FileMode {
	info, err := os.Lstat(filepath.Join(elements...))
	require.NoError(t, err)
	return info.Mode() &^ fs.ModeDir
}

func TestOnlyTheVerifiedInodeGetsTheFinalName(t *testing.T) {
	directory, entry := t.TempDir(), entries["large"]
	entry.path = "f"
	testEntry{path: "f", mode: 0o644}.requireWritten(t, directory, Options{})
	first, _ := entry.prepareFile(t, openTree(t, directory, Options{Overwrite: true}))
	second, _ := entry.prepareFile(t, openTree(t, directory, Options{Overwrite: true}))
	require.NoError(t, entry.writeBlock(first, 0))
	// Without working locks, a third fetch removes the shared file, and the second creates it again.
	require.NoError(t, os.Remove(filepath.Join(directory, entry.getSharedName())))
	require.NoError(t, entry.writeBlock(second, 2))

	require.ErrorIs(t, entry.completeFile(t, first, 0), ErrContended)
	testEntry{path: "f", mode: 0o644}.requirePresent(t, directory)
	require.NoError(t, entry.completeFile(t, second, 2))
	entry.requirePresent(t, directory)
	require.Equal(t, []string{"f"}, listNames(t, directory))
}

func TestPrepareWaitsForTheWriterOfTheSameVersion(t *testing.T) {
	for _, isWriterStopped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			directory, entry := t.TempDir(), entries["large"]
			firstTree := openTree(t, directory, Options{})
			first, _ := entry.prepareFile(t, firstTree)
			require.NoError(t, entry.writeBlock(first, 0))
			results := make(chan int)
			go func() {
				writtenCount, err := fetchEntries(t, directory, Options{}, entry)
				if err != nil {
					t.Error(err)
				}
				results <- writtenCount
			}()
			time.Sleep(time.Second)
			if isWriterStopped {
				require.Equal(t, 1, <-results)
				require.ErrorIs(t, entry.completeFile(t, first, 0), ErrContended)
			} else {
				require.NoError(t, entry.completeFile(t, first, 0))
				require.Zero(t, <-results)
			}
			require.NoError(t, firstTree.Root.Close())
			entry.requirePresent(t, directory)
			require.Equal(t, []string{"entry"}, listNames(t, filepath.Join(directory, "a/b")))
		})
	}
}

// dropCapabilities makes the test's goroutine subject to file modes, also as root. Its thread ends with it.
func dropCapabilities(t *testing.T) {
	runtime.LockOSThread()
	var data [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &data[0]))
}

func TestDirectoriesGetModeAndTimeAfterTheirEntries(t *testing.T) {
	dropCapabilities(t)
	directory := filepath.Join(t.TempDir(), "output")
	listing := []testEntry{
		newDirectoryEntry("", 0o550), newDirectoryEntry("a", 0o500), newDirectoryEntry("a.b", 0o777),
		newFileEntry("a.b/f", "1"), newDirectoryEntry("a/c", 0o555), newFileEntry("a/c/f", "2"), newFileEntry("b", "3"),
	}
	t.Cleanup(func() {
		for _, path := range []string{"", "a", "a/c"} {
			require.NoError(t, os.Chmod(filepath.Join(directory, path), 0o700))
		}
	})
	requireFetched := func(options Options, expectedCount int) {
		writtenCount, err := fetchEntries(t, directory, options, listing...)
		require.NoError(t, err)
		require.Equal(t, expectedCount, writtenCount)
		for _, entry := range listing {
			entry.requirePresent(t, directory)
		}
	}

	// An interrupted fetch has given no other user more access than the source does.
	tree := openTree(t, directory, Options{})
	for _, entry := range listing[:6] {
		_, err := entry.writeEntry(t, tree)
		require.NoError(t, err)
	}
	require.Equal(t, fs.FileMode(0o750), getMode(t, directory))
	require.Equal(t, fs.FileMode(0o700), getMode(t, directory, "a"))

	requireFetched(Options{}, 1)
	requireFetched(Options{}, 0)
	listing[5].data = []byte("changed")
	listing = append(listing, newFileEntry("c", "4"))
	requireFetched(Options{Overwrite: true}, 2)
}

func TestExistingDirectoriesNeverWidenAccess(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o755))
	for name, mode := range map[string]fs.FileMode{"narrow": 0o700, "wide": 0o775 | fs.ModeSetgid} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o700))
		require.NoError(t, os.Chmod(filepath.Join(directory, name), mode))
	}
	tree := openTree(t, directory, Options{})
	for _, entry := range []testEntry{
		newDirectoryEntry("", 0o750), newFileEntry("f", ""), newDirectoryEntry("narrow", 0o755),
		newDirectoryEntry("wide", 0o710), newFileEntry("wide/f", ""),
	} {
		_, err := entry.writeEntry(t, tree)
		require.NoError(t, err)
	}
	require.Equal(t, 0o710|fs.ModeSetgid, getMode(t, directory, "wide"))
	_, err := tree.writeEntries(t)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o700), getMode(t, directory, "narrow"))
	// The output directory has other uses, so the root's restriction applies to its entries.
	require.Equal(t, fs.FileMode(0o755), getMode(t, directory))
	require.Equal(t, fs.FileMode(0o640), getMode(t, directory, "f"))
}

func TestOverwriteReplacesOnlyASubtreeWithoutFiles(t *testing.T) {
	directory := t.TempDir()
	subtree := []testEntry{newDirectoryEntry("x", 0o755), newDirectoryEntry("x/d", 0o555), newFileEntry("x/d/f", "1")}
	for _, listing := range [][]testEntry{subtree[:2], {newFileEntry("x", "2")}, subtree} {
		_, err := fetchEntries(t, directory, Options{Overwrite: true}, listing...)
		require.NoError(t, err)
		for _, entry := range listing {
			entry.requirePresent(t, directory)
		}
	}
	for _, overwrite := range []bool{false, true} {
		_, err := fetchEntries(t, directory, Options{Overwrite: overwrite}, newFileEntry("x", "3"))
		require.ErrorContains(t, err, `holds "x/d/f"`)
		require.NotContains(t, err.Error(), "--overwrite")
		subtree[2].requirePresent(t, directory)
	}
	require.NoError(t, os.Chmod(filepath.Join(directory, "x/d"), 0o755))
	require.NoError(t, os.Remove(filepath.Join(directory, "x/d/f")))
	_, err := fetchEntries(t, directory, Options{}, newFileEntry("x", "3"))
	require.ErrorContains(t, err, "--overwrite replaces it")
	require.DirExists(t, filepath.Join(directory, "x/d"))
}

func TestStalePartialFilesAreRemoved(t *testing.T) {
	directory := t.TempDir()
	tree := openTree(t, directory, Options{})
	var lockedName string
	for _, path := range []string{"changed", "deleted", "locked"} {
		entry := entries["large"]
		entry.path = path
		file, _ := entry.prepareFile(t, tree)
		require.NoError(t, entry.writeBlock(file, 0))
		if lockedName = entry.getSharedName(); path != "locked" {
			file.Abandon()
		} else {
			defer file.Abandon()
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, ".fedstore-0123456789abcdef01234567.partial"), nil, 0o600))
	newFileEntry("changed", "new").requireWritten(t, directory, Options{})
	require.Equal(t, []string{lockedName, "changed"}, listNames(t, directory))
}

func TestNextVersionRemovesOnlyUnmodifiedOwnEntries(t *testing.T) {
	directory := t.TempDir()
	newFileEntry("c/present", "1").requireWritten(t, directory, Options{})
	tree := openTree(t, directory, Options{RecordsWrites: true})
	_, err := tree.writeEntries(t,
		newFileEntry("c/changed", "1"), newFileEntry("c/file", "1"), newFileEntry("c/modified/f", "1"),
		newFileEntry("c/present", "1"),
		newFileEntry("c/removed/f", "1"), newFileEntry("c/subtree/f", "1"), newFileEntry("other/f", "1"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "c/modified/f"), []byte("2"), 0o600))

	tree = startTree(t, tree.Root)
	listing := []testEntry{newFileEntry("c/changed", "2"), newFileEntry("c/file/f", "2"), newFileEntry("c/subtree", "2")}
	_, err = tree.writeEntries(t, listing...)
	require.NoError(t, err)
	for _, entry := range listing {
		entry.requirePresent(t, directory)
	}
	require.ElementsMatch(t, []string{"c/modified/f", "c/present"}, tree.leftovers)
	require.Equal(t, []string{"c"}, listNames(t, directory))
	require.Equal(t, []string{"changed", "file", "modified", "present", "subtree"},
		listNames(t, filepath.Join(directory, "c")))
}

func FuzzParseTemporaryName(f *testing.F) {
	f.Add(uint64(1), uint64(2), "x")
	f.Fuzz(func(t *testing.T, nameHash, id uint64, affix string) {
		name := formatTemporaryName(nameHash, id, partialSuffix)
		actual, isTemporary := parseTemporaryName(name)
		require.True(t, isTemporary)
		require.Equal(t, nameHash, actual)
		for _, other := range []string{affix + name, name + affix} {
			_, isTemporary = parseTemporaryName(other)
			require.Equal(t, affix == "", isTemporary)
		}
	})
}
