//go:build linux

package scan

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// loseCache leaves the records that a reconciliation with the index gives.
func (f *fixture) loseCache() {
	former := f.cache
	f.cache = openDatabase(f.t.(*testing.T)).GetCollection(1)
	for path := range f.index {
		record, err := former.GetRecord(path)
		require.NoError(f.t, err)
		unexamined := statcache.NewRecord(record.ToFileVersion(path))
		require.NoError(f.t, f.cache.ApplyChanges([]statcache.Change{{Path: path, Record: &unexamined}}, nil))
	}
}

func TestDeletionAmongOriginalsNeedsNoConfirmationAfterLossOfTheCache(t *testing.T) {
	f := newFixture(t, "deleted", "kept")
	require.NoError(t, os.Remove(f.getPath("deleted")))
	f.loseCache()
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
}

func TestPartlyRestoredRootDeletesNothing(t *testing.T) {
	for name, interveneWhileEmpty := range map[string]func(*fixture){
		"unobserved": func(*fixture) {},
		"refused":    func(f *fixture) { require.ErrorIs(t, f.runScan(Job{}), errEmptyRoot) },
		"lost cache": (*fixture).loseCache,
	} {
		f := newFixture(t)
		for _, path := range []string{"a/first", "a/second", "b/third"} {
			f.writeFile(path, 1, 10)
		}
		require.NoError(t, f.runScan(Job{}))
		expected := f.listExpectedEntries()
		require.NoError(t, os.RemoveAll(f.getPath("a")))
		require.NoError(t, os.RemoveAll(f.getPath("b")))
		interveneWhileEmpty(f)
		time.Sleep(fineTick)

		f.writeFile("a/first", 1, 10)
		for range 2 {
			require.NoError(t, f.runScan(Job{}))
			require.Equal(t, expected, f.index, name)
			require.ElementsMatch(t, []string{"a/second", "b"}, f.failures, name)
		}

		f.writeFile("a/second", 1, 10)
		f.writeFile("b/third", 1, 10)
		require.NoError(t, f.runScan(Job{}))
		require.NoError(t, os.RemoveAll(f.getPath("b")))
		require.NoError(t, f.runScan(Job{}))
		require.Equal(t, f.listExpectedEntries(), f.index, name)
		require.Empty(t, f.failures, name)
	}
}

func TestRootWithOnlyUnindexedEntriesIsEmpty(t *testing.T) {
	f := newFixture(t, "file")
	require.NoError(t, os.Remove(f.getPath("file")))
	require.NoError(t, os.Mkdir(f.getPath("lost+found"), 0o700))
	f.writeFile(".fedstore-mirror/records", 1, 1)
	require.ErrorIs(t, f.runScan(Job{}), errEmptyRoot)
}

func TestDeletionAfterAChangeOfEveryCtimeNeedsNoConfirmation(t *testing.T) {
	f := newFixture(t, "deleted", "kept")
	require.NoError(t, os.Chmod(f.getPath("kept"), 0o600))
	require.NoError(t, os.Remove(f.getPath("deleted")))
	f.recordEndedSession("", time.Now())
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, f.listExpectedEntries(), f.index)
}

func TestRestoreThatHasBegunDeletesNothing(t *testing.T) {
	const partialPath = "runs/a/.fedstore-0123456789abcdef-0123456789abcdef.partial"
	for name, test := range map[string]struct {
		originalPaths []string
		restoredPath  string
	}{
		"directories":                  {},
		"partial file":                 {restoredPath: partialPath},
		"partial file among originals": {originalPaths: []string{"original"}, restoredPath: partialPath},
		"copy among originals":         {originalPaths: []string{"original"}, restoredPath: "runs/a/first"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.originalPaths...)
			for _, path := range []string{"runs/a/first", "runs/a/second", "runs/b/third"} {
				f.writeFile(path, 1, 10)
			}
			require.NoError(t, f.runScan(Job{}))
			expected := f.listExpectedEntries()
			require.NoError(t, os.RemoveAll(f.getPath("runs")))
			time.Sleep(fineTick)
			require.NoError(t, os.MkdirAll(f.getPath("runs/a"), 0o755))
			if test.restoredPath != "" {
				f.writeFile(test.restoredPath, 1, 10)
			}
			for range 2 {
				require.NoError(t, f.runScan(Job{}))
				require.Equal(t, expected, f.index)
				require.Subset(t, f.failures, []string{"runs/a/second", "runs/b"})
			}
		})
	}
}

func TestPartlyRefilledDirectoryDeletesNothing(t *testing.T) {
	for _, hasOriginal := range []bool{false, true} {
		f := newFixture(t, "original")
		paths := []string{"runs/1", "runs/2", "runs/3", "runs/4", "runs/5"}
		for _, path := range paths {
			f.writeFile(path, 1, 10)
		}
		require.NoError(t, f.runScan(Job{}))
		expected := f.listExpectedEntries()
		if hasOriginal {
			paths = paths[:4]
		}
		for _, path := range paths {
			require.NoError(t, os.Remove(f.getPath(path)))
		}
		time.Sleep(fineTick)
		for _, path := range paths[:minRefilledFileCount] {
			f.writeFile(path, 1, 10)
		}
		if hasOriginal {
			f.requireExactScan(Job{})
			continue
		}
		for range 2 {
			require.NoError(t, f.runScan(Job{}))
			require.Equal(t, expected, f.index)
			require.ElementsMatch(t, paths[minRefilledFileCount:], f.failures)
		}
		f.requireExactScan(Job{ConfirmDeletions: true})
	}
}

func TestNewDirectoryInPlaceOfTheOnlyOneNeedsNoConfirmation(t *testing.T) {
	f := newFixture(t, "run1/result")
	time.Sleep(fineTick)
	require.NoError(t, os.Mkdir(f.getPath("run2"), 0o755))
	require.NoError(t, os.RemoveAll(f.getPath("run1")))
	f.requireExactScan(Job{})
}

func TestDrainedOrRegeneratedDirectoryNeedsNoConfirmation(t *testing.T) {
	f := newFixture(t, "output/first", "output/second")
	require.NoError(t, os.RemoveAll(f.getPath("output")))
	time.Sleep(fineTick)
	f.writeFile("output/first", 1, 10)
	f.requireExactScan(Job{})
	require.NoError(t, os.Remove(f.getPath("output/first")))
	f.requireExactScan(Job{})
}

func TestPartialFileAmongOriginalsWithholdsNoDeletion(t *testing.T) {
	paths := []string{"kept", "deleted/kept"}
	for i := range maxProbedFileCount + 1 {
		paths = append(paths, fmt.Sprint("deleted/", i))
	}
	f := newFixture(t, paths...)
	for _, path := range paths[2:] {
		require.NoError(t, os.Remove(f.getPath(path)))
	}
	f.writeFile(".fedstore-0123456789abcdef-0123456789abcdef.partial", 1, 10)
	require.NoError(t, f.runScan(Job{}))
	require.Empty(t, f.failures)
	require.Equal(t, 2, len(f.index))
}

func TestPartialRestoreOfAnotherToolDeletesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		directory       string
		originalPaths   []string
		absentCount     int
		isTruncated     bool
		isRecreated     bool
		expectsDeletion bool
	}{
		"whole seconds":                {directory: "raw/", originalPaths: []string{"README"}, isTruncated: true},
		"whole seconds, new directory": {directory: "raw/", originalPaths: []string{"README"}, isTruncated: true, isRecreated: true},
		"hidden file":                  {directory: "raw/", originalPaths: []string{"README", "raw/.gitkeep"}},
		"hidden directory in the root": {originalPaths: []string{".git/HEAD", ".git/config"}},
		"last files":                   {directory: "raw/", originalPaths: []string{"README"}, absentCount: maxProbedFileCount},
		"visible original":             {directory: ".raw/", originalPaths: []string{".raw/.gitkeep", ".raw/z"}, expectsDeletion: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.originalPaths...)
			var paths []string
			for i := range test.absentCount + 1 + minRefilledFileCount {
				paths = append(paths, fmt.Sprintf("%sf%04d", test.directory, i))
				f.writeFile(paths[i], 1, 10)
				if test.isTruncated {
					require.NoError(t, os.Chtimes(f.getPath(paths[i]), time.Time{}, time.Unix(1, 5e8)))
				}
			}
			require.NoError(t, f.runScan(Job{}))
			for _, path := range paths {
				require.NoError(t, os.Remove(f.getPath(path)))
			}
			if test.isRecreated {
				require.NoError(t, os.Remove(f.getPath(test.directory)))
			}
			time.Sleep(fineTick)
			for _, path := range paths[test.absentCount+1:] {
				f.writeFile(path, 1, 10)
			}
			if test.expectsDeletion {
				f.requireExactScan(Job{})
				return
			}
			for range 2 {
				require.NoError(t, f.runScan(Job{}))
				require.Equal(t, len(paths)+len(test.originalPaths), len(f.index))
				require.NotEmpty(t, f.failures)
			}
			f.requireExactScan(Job{ConfirmDeletions: true})
		})
	}
}

func TestDeletionBesideAHiddenFileAndOneCopyNeedsNoConfirmation(t *testing.T) {
	f := newFixture(t, ".gitkeep", "copied", "deleted")
	require.NoError(t, os.Rename(f.getPath("copied"), f.getPath("deleted")))
	time.Sleep(fineTick)
	stat, err := os.Stat(f.getPath("deleted"))
	require.NoError(t, err)
	f.writeFile("copied", 1, int(stat.Size()))
	require.NoError(t, os.Remove(f.getPath("deleted")))
	f.requireExactScan(Job{})
}

func TestDirectoriesWithEqualMtimesThatAreRenamedOverEachOtherNeedNoConfirmation(t *testing.T) {
	f := newFixture(t, "n/a", "e/a")
	stat, err := os.Stat(f.getPath("n/a"))
	require.NoError(t, err)
	time.Sleep(fineTick)
	require.NoError(t, os.Chtimes(f.getPath("e/a"), time.Time{}, stat.ModTime()))
	f.requireExactScan(Job{})
	require.NoError(t, os.Rename(f.getPath("e"), f.getPath("previous")))
	require.NoError(t, os.Rename(f.getPath("n"), f.getPath("e")))
	f.requireExactScan(Job{})
}
