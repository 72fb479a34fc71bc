package storage

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArchiveAfterAnUndoWaitsForABackupWithTheHold(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		listBackups := func() []string {
			time.Sleep(5 * time.Second) // Three sites suffice for the command.
			paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", "*", "*", "core", "backups", "*"))
			require.NoError(t, err)
			return paths
		}
		f.writeFile("first", []byte("first"))
		f.runAsOwner("archive", "lab:first")
		f.runAsOwner("unprotect", "lab:first", "--archived")
		// The backups for another collection have the release.
		f.runAsOwner("publish", f.WriteFiles(t, "other", map[string][]byte{"file": []byte("file")}), "--name", "other")
		f.runAsOwner("archive", "other:")
		f.runAsOwner("unprotect", "lab:first", "--undo")
		earlier := listBackups()
		f.runAsOwner("archive", "lab:first")
		later := listBackups()
		require.NotEqual(t, earlier, later, "no backup has the hold")
		f.runAsOwner("archive", "lab:first")
		require.Equal(t, later, listBackups(), "a repeated archive needs no new backup")
	})
}
