package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
)

func (f *fixture) listBackups(site string) []string {
	paths, err := filepath.Glob(filepath.Join(f.Directory, "sites", site, "metadata*", "core", "backups", "*.backup"))
	require.NoError(f.t, err)
	return paths
}

func TestBackupsOfThreeSitesRestoreAnArchive(t *testing.T) {
	runFixture(t, newTopology(5), func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second) // Each site has then written its first backup.
		var sites, oldBackups, newBackups []string
		for number := 1; number <= 5; number++ {
			sites = append(sites, fmt.Sprint("site0", number))
			oldBackups = append(oldBackups, f.listBackups(sites[number-1])...)
		}
		f.runAsOwner("archive", "lab:runs")
		for _, site := range sites {
			paths := slices.DeleteFunc(f.listBackups(site), func(path string) bool { return slices.Contains(oldBackups, path) })
			newBackups = append(newBackups, paths[:min(len(paths), 1)]...)
		}
		require.GreaterOrEqual(t, len(newBackups), 3)
		f.removeOriginals("runs")
		f.runAsOwner("protect", "lab:")

		for _, site := range sites {
			require.NoError(t, f.KillTarget(t.Context(), site+"-core"))
			f.RunAsAdmin(t, site, "core", "reset", "--config", filepath.Join(f.Directory, "sites", site, "config", "core.toml"))
		}
		restoretest.RestoreBackup(t, f.Federation, restoretest.Request{
			Site: readerSite, BackupPath: newBackups[0], IsSourceOnly: true, DataLossCauses: []string{restoretest.CauseLaterMetadata},
		})
		for _, site := range sites {
			require.NoError(t, f.StartTarget(t.Context(), site+"-core"))
		}
		restoretest.ConfirmEverything(t, f.Federation)
		f.runAsOwner("protect", "lab:")
		f.runAsOwner("snapshot", "prune", "lab", "--keep-last", "1")
		time.Sleep(2 * retentionPeriod)
		f.requireOwnerExit(3, "unprotect", "lab:runs")
		require.Equal(t, f.files, f.fetchFiles(ownerSite, "lab:"))
		f.RunAsAdmin(t, ownerSite, "fsck")
	})
}
