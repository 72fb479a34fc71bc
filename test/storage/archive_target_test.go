package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProjectGetsTheArchivedTargetsOfPresentLinks(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		require.NoError(t, os.Mkdir(filepath.Join(f.root, "view"), 0o755))
		for name, text := range map[string]string{"directory": "../runs/2025", "file": "../runs/2026/c.raw", "deleted": "../notes.txt"} {
			require.NoError(t, os.Symlink(text, filepath.Join(f.root, "view", name)))
		}
		f.runAsOwner("archive", "lab:runs")
		f.removeOriginals("runs")
		f.runAsOwner("protect", "lab:")
		f.removeOriginals("notes.txt")
		f.runAsOwner("project", "create", "paper")
		f.requireOwnerExit(1, "project", "add", "paper", "lab:view")
		result := f.runAsOwner("project", "add", "paper", "lab:view", "--links", "content")
		require.Contains(t, string(result.Stdout), "1 symbolic link without a target")
		f.runAsOwner("project", "update", "paper")
		delete(f.files, "notes.txt")
		delete(f.files, "runs.txt")
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "paper:"))
	})
}
