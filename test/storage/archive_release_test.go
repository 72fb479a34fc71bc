package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndoArchivesAgainAfterAProtect(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		f.runAsOwner("archive", "lab:runs")
		f.runAsOwner("project", "create", "paper")
		f.runAsOwner("project", "add", "paper", "lab:runs/2025")
		f.removeOriginals("runs/2025")
		f.runAsOwner("unprotect", "lab:runs", "--archived")
		f.runAsOwner("protect", "lab:")   // It cancels the release of runs/2026,
		f.runAsOwner("protect", "paper:") // and this that of runs/2025.
		f.runAsOwner("unprotect", "lab:runs", "--undo")
		require.EqualValues(t, 3, f.queryLines("du", "lab:")[0].ArchivedFileCount)
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:"))
		f.RunAsAdmin(t, ownerSite, "fsck")
	})
}
