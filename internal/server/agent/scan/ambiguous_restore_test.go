//go:build linux

package scan

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These are expected failures: see journal/bugs/scanning/restore_by_tar_or_beside_hidden_file_is_taken_for_deletions.md.

var refilledPaths = []string{"raw/1", "raw/2", "raw/3", "raw/4"}

// newEmptiedFixture has scanned refilledPaths and originalPaths, and then deleted refilledPaths.
func newEmptiedFixture(t *testing.T, originalPaths ...string) *fixture {
	f := newFixture(t, originalPaths...)
	for _, path := range refilledPaths {
		f.writeFile(path, 1, 10)
	}
	require.NoError(t, f.runScan(Job{}))
	for _, path := range refilledPaths {
		require.NoError(t, os.Remove(f.getPath(path)))
	}
	waitForKernelTick()
	return f
}

func TestRestoreThatResemblesNewOutputDeletesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		originalPath  string
		restoredCount int
		keepsMtimes   bool
	}{
		"within its first file": {"README", 0, true},
		"two files":             {"README", minRefilledFileCount - 1, true},
		"without mtimes":        {"README", minRefilledFileCount, false},
		"beside an original":    {"raw/README", minRefilledFileCount, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEmptiedFixture(t, test.originalPath)
			for _, path := range refilledPaths[:test.restoredCount] {
				if f.writeFile(path, 1, 10); !test.keepsMtimes {
					require.NoError(t, os.Chtimes(f.getPath(path), time.Time{}, time.Now()))
				}
			}
			require.NoError(t, f.runScan(Job{}))
			require.NotContains(t, f.index, "raw/4", "the expected failure is absent; update docs/known-issues.md")
			t.Skip("expected failure: the scan deletes the files that the restore has yet to write")
		})
	}
}

func TestDeletionAfterARewriteOfAllFilesWithTheirMtimesNeedsNoConfirmation(t *testing.T) {
	f := newEmptiedFixture(t, "README")
	for _, path := range refilledPaths { // As gzip and gunzip do.
		f.writeFile(path, 1, 10)
	}
	require.NoError(t, os.Remove(f.getPath("raw/4")))
	require.NoError(t, f.runScan(Job{}))
	require.Equal(t, []string{"raw/4"}, f.failures, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the directory equals an unfinished restore")
}
