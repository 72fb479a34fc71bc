//go:build linux

package scan

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/dataset"
	"github.com/fedstore/fedstore/internal/server/agent/statcache"
)

// treeFileSize gives a file a block tree of one page.
const treeFileSize = 2*content.BlockSize + 1

// writeFile gives every file the same mtime, so that only the ctime shows a write.
func (f *fixture) writeFile(path string, value byte, size int) {
	require.NoError(f.t, os.MkdirAll(filepath.Dir(f.getPath(path)), 0o755))
	require.NoError(f.t, os.WriteFile(f.getPath(path), slices.Repeat([]byte{value}, size), 0o644))
	require.NoError(f.t, os.Chtimes(f.getPath(path), time.Unix(1, 0), time.Unix(1, 0)))
}

func (f *fixture) renamePath(oldPath, newPath string) {
	require.NoError(f.t, os.Rename(f.getPath(oldPath), f.getPath(newPath)))
}

func (f *fixture) loadTree(path string) []byte {
	page, err := f.cache.LoadPage(path, content.PageID{})
	require.NoError(f.t, err)
	return page
}

func (f *fixture) requireScan(job Job, expectedHashedBytes int, paths ...string) {
	require.NoError(f.t, f.runScan(job, paths...))
	require.EqualValues(f.t, expectedHashedBytes, f.counts.HashedBytes.Load())
}

func newTreeFixture(t *testing.T) *fixture {
	f := newFixture(t, "permanent")
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	if !root.HasPersistentInodes() {
		t.Skip("the temporary directory has no persistent inode numbers")
	}
	f.writeFile("a/file", 1, treeFileSize)
	f.writeFile("other/file", 2, treeFileSize)
	f.requireScan(Job{}, 2*treeFileSize)
	return f
}

func TestRenamedDirectoryKeepsItsHashesAndTrees(t *testing.T) {
	for _, scannedPaths := range [][]string{{""}, {"a", "b"}, {"b", "a"}} {
		f := newTreeFixture(t)
		tree := f.loadTree("a/file")
		require.NotEmpty(t, tree)
		f.renamePath("a", "b")
		for _, path := range scannedPaths {
			f.requireScan(Job{}, 0, path)
			require.NoError(t, f.cache.DeleteOrphans(t.Context(), time.Now().Add(-time.Hour)))
		}
		require.Equal(t, f.listExpectedEntries(), f.index)
		require.NoError(t, f.cache.DeleteOrphans(t.Context(), time.Now().Add(time.Hour)))
		require.Nil(t, f.loadTree("a/file"))
		require.Equal(t, tree, f.loadTree("b/file"))

		otherTree := f.loadTree("other/file")
		f.renamePath("b", "temporary")
		f.renamePath("other", "b")
		f.renamePath("temporary", "other")
		f.requireScan(Job{}, 0)
		require.Equal(t, f.listExpectedEntries(), f.index)
		require.Equal(t, [][]byte{tree, otherTree}, [][]byte{f.loadTree("other/file"), f.loadTree("b/file")})
	}
}

func TestOrphanExpires(t *testing.T) {
	f := newTreeFixture(t)
	outsidePath := filepath.Join(t.TempDir(), "a")
	require.NoError(t, os.Rename(f.getPath("a"), outsidePath))
	f.requireScan(Job{}, 0)
	require.NoError(t, f.cache.DeleteOrphans(t.Context(), time.Now().Add(time.Hour)))
	require.NoError(t, os.Rename(outsidePath, f.getPath("a")))
	f.requireScan(Job{}, treeFileSize)
}

func TestWriteWithTheSameSizeAndMtimeIsFoundAfterARename(t *testing.T) {
	f := newTreeFixture(t)
	f.writeFile("a/file", 3, treeFileSize)
	f.renamePath("a", "b")
	f.writeFile("other/file", 4, treeFileSize)
	f.renamePath("other/file", "other/renamed")
	f.requireScan(Job{}, 2*treeFileSize)
	require.Equal(t, f.listExpectedEntries(), f.index)
}

func TestInodeOfAnotherFileSystemIsNotReused(t *testing.T) {
	f := newTreeFixture(t)
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	f.writeFile("new", 3, 10)
	stat, err := root.GetStat("new")
	require.NoError(t, err)
	record := &statcache.Record{Stat: stat, IsTrusted: true, IsInspected: true}
	require.NoError(t, f.cache.StoreInodes([]statcache.Change{{Path: "mount/file", Record: record, Device: 1}}))
	f.requireScan(Job{}, 10)
}

func TestCommandHashesAChangedCtimeAfterNewFiles(t *testing.T) {
	f := newTreeFixture(t)
	f.writeFile("a/file", 3, treeFileSize)
	f.writeFile("z/deep/new", 4, 10)
	var hashedBytes []uint64
	f.observeSubmission = func() { hashedBytes = append(hashedBytes, f.counts.HashedBytes.Load()) }
	f.requireScan(Job{}, treeFileSize+10)
	require.Equal(t, []uint64{10, treeFileSize + 10}, hashedBytes)
	require.Equal(t, f.listExpectedEntries(), f.index)
	require.EqualValues(t, 4, f.counts.FileCount.Load())
}

func TestBackgroundScansLeaveAChangedCtimeToTheVerification(t *testing.T) {
	f := newTreeFixture(t)
	f.writeFile("a/file", 3, treeFileSize)
	require.NoError(t, os.Link(f.getPath("other/file"), f.getPath("link")))
	f.writeFile("new", 4, 10)
	deferredPaths := []string{"a/file", "link", "other/file"}
	for _, test := range []struct {
		mode        Mode
		hashedBytes int
	}{{ModeIndex, 10}, {ModeDetect, 0}} {
		f.requireScan(Job{Mode: test.mode, ReportDeferral: func() {}}, test.hashedBytes)
		paths, err := f.cache.GetDeferredPaths(true).TakePaths("", 100)
		require.NoError(t, err)
		require.Equal(t, deferredPaths, paths)
	}
	f.requireScan(Job{Mode: ModeVerify}, 2*treeFileSize, "a/file", "other/file")
	f.requireScan(Job{ReportDeferral: func() { t.Error("a verified file is deferred") }}, 0)
	require.Equal(t, f.listExpectedEntries(), f.index)
}

// A file that is all holes looks like one on tape.
func TestOnlyACommandRecallsAFileWithAChangedCtime(t *testing.T) {
	f := newFixture(t, "permanent")
	require.NoError(t, errors.Join(os.WriteFile(f.getPath("tape"), nil, 0o644), os.Truncate(f.getPath("tape"), 1<<20)))
	f.requireScan(Job{}, 1<<20)
	require.NoError(t, os.Chown(f.getPath("tape"), os.Getuid(), -1))
	f.requireScan(Job{Mode: ModeVerify}, 0, "tape")
	f.requireScan(Job{}, 1<<20)
}

func TestRecordOfThePreviousReleaseIsDeferredOnlyWithWholeSeconds(t *testing.T) {
	for ctime, expected := range map[time.Duration]bool{time.Second: true, time.Second + 1: false} {
		stat := dataset.Stat{Size: 1, CtimeNanos: int64(ctime)}
		old := &statcache.Record{Stat: stat, IsTrusted: true}
		require.Equal(t, expected, (&scanner{isDeferring: true}).canDefer("file", old, stat, nil))
	}
}

// A rolling buffer gives each new file the inode of a deleted one, which must not keep its deletions open.
func TestFileWithTheInodeOfAnEarlierOneIsNotRenamed(t *testing.T) {
	f := newFixture(t, "new")
	root, err := dataset.OpenRoot([]string{"/"}, f.root)
	require.NoError(t, err)
	defer root.Close()
	stat, err := root.GetStat("new")
	require.NoError(t, err)
	e, entry := examiner{directory: root}, &statcache.PathRecord{Path: "old", Record: statcache.Record{Stat: stat}}
	require.True(t, e.isRenamed("new", stat, entry))
	entry.Size++
	entry.CtimeNanos = root.GetBirthTime("new").UnixNano() - 1
	require.False(t, e.isRenamed("new", stat, entry))
}
