package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// `rm -r current/` deletes the files behind the link.
func TestArchiveRefusesALinkToADirectoryAsItsPath(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		for name, text := range map[string]string{"internal": "2025", "external": t.TempDir(), "file": "2026/c.raw"} {
			require.NoError(t, os.Symlink(text, filepath.Join(f.root, "runs", name)))
		}
		for _, target := range []string{"lab:runs/internal/", "lab:runs/external"} {
			require.Contains(t, string(f.requireOwnerExit(1, "archive", target).Stderr), "symbolic link to a directory")
			f.runAsOwner("protect", target, "--dry-run")
		}
		f.runAsOwner("archive", "lab:runs/file")
		require.EqualValues(t, 6, f.queryLines("archive", "lab:runs")[0].FileCount)
	})
}
