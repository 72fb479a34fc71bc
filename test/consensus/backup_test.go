package consensus

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// runOffline runs a core command on the configuration of site.
func runOffline(t *testing.T, federation *simtest.Federation, expectedCode int, site string, arguments ...string) sim.CommandResult {
	configuration := filepath.Join(federation.Directory, "sites", site, "config", "core.toml")
	return federation.RequireExit(t, expectedCode, federation.GetAdminProfile(site), append(append([]string{"core"}, arguments...), "--config", configuration, "--json")...)
}

// listFragments returns the paths of the large files on all fragment disks.
func listFragments(t *testing.T, federation *simtest.Federation) (paths []string) {
	for _, site := range getSites(t, federation) {
		for _, disk := range site.Disks {
			require.NoError(t, filepath.WalkDir(disk.Path, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() || disk.Holds != sim.HoldsFragments || strings.HasPrefix(path, filepath.Join(disk.Path, "core")) {
					return err
				}
				if info, err := entry.Info(); err == nil && info.Size() > 32<<10 {
					paths = append(paths, path)
				}
				return nil
			}))
		}
	}
	return paths
}

func TestRestoreSuspendsGrantsAndKeepsLaterFragments(t *testing.T) {
	t.Parallel()
	const restorer, reader, unresetSite = "site02", "site03", "site05"
	federation := simtest.Start(t, sim.NewTopology(5))
	source := saveCollection(t, federation, "data", 1)
	createProject(t, federation)
	federation.RunAsUser(t, origin, "grant", "study", sim.GetUser(reader))
	backup := filepath.Join(t.TempDir(), "backup")
	federation.RequireExit(t, 3, federation.GetUserProfile(restorer), "core", "backup", backup)
	federation.RunAsAdmin(t, restorer, "core", "backup", backup)
	federation.RequireExit(t, 2, federation.GetAdminProfile(restorer), "core", "backup", backup)

	// The backup misses a revocation, a durable copy, a site, and the resharing of the key for it.
	federation.RunAsUser(t, origin, "revoke", "study", sim.GetUser(reader))
	savedCount := len(listFragments(t, federation))
	saveCollection(t, federation, "later", 2)
	fragments := listFragments(t, federation)
	require.Greater(t, len(fragments), savedCount)
	require.NoError(t, federation.AddSite(t.Context(), sim.SiteTopology{Name: "site06"}))
	simtest.WaitUntil(t, func() error {
		if health, err := federation.GetHealth(t.Context(), origin); err != nil {
			return err
		} else if len(health.KeyHolders) != 6 {
			return fmt.Errorf("the key holders are %q", health.KeyHolders)
		}
		return nil
	})

	require.Contains(t, string(runOffline(t, federation, 1, restorer, "reset").Stderr), "another core is using it")
	require.NoError(t, federation.KillTarget(t.Context(), restorer+"-core"))
	require.Contains(t, string(runOffline(t, federation, 1, restorer, "restore", backup).Stderr), "still has a majority")

	require.NoError(t, federation.DestroyTarget(t.Context(), "site06"))
	for _, site := range getSites(t, federation) {
		require.NoError(t, federation.KillTarget(t.Context(), site.Name))
	}
	require.Contains(t, string(runOffline(t, federation, 1, restorer, "restore", backup).Stderr), "already hold metadata")
	for _, site := range getSites(t, federation) {
		if site.Name != unresetSite {
			runOffline(t, federation, 0, site.Name, "reset")
		}
	}
	require.Contains(t, string(runOffline(t, federation, 1, restorer, "restore", backup).Stderr), "--without-site site0")
	restoretest.RestoreBackup(t, federation, restoretest.Request{
		Site: restorer, BackupPath: backup, GoneSites: []string{"site01", "site03", "site04", "site05", "site06"},
		IsSourceOnly: true, DataLossCauses: []string{restoretest.CauseLaterMetadata, restoretest.CauseSilentStores},
	})
	for _, site := range getSites(t, federation) {
		require.NoError(t, federation.StartTarget(t.Context(), site.Name))
	}

	federation.RequireExit(t, 3, federation.GetUserProfile(reader), "fetch", "study:", t.TempDir())
	restoretest.ConfirmSites(t, federation, unresetSite)
	federation.RequireExit(t, 3, federation.GetUserProfile(reader), "fetch", "study:", t.TempDir())
	restoretest.ConfirmDefaults(t, federation, origin)
	federation.RequireExit(t, 3, federation.GetUserProfile(reader), "fetch", "study:", t.TempDir())
	refusal := federation.RequireExit(t, 3, federation.GetUserProfile(origin), "grant", "study", sim.GetUser(reader))
	require.Contains(t, string(refusal.Stderr), "restore confirm")
	federation.RunAsUser(t, origin, "revoke", "study", sim.GetUser(reader))
	restoretest.ConfirmEverything(t, federation, unresetSite)
	federation.RequireExit(t, 3, federation.GetUserProfile(reader), "fetch", "study:", t.TempDir())
	federation.RunAsUser(t, origin, "grant", "study", sim.GetUser(reader))
	requireRestorable(t, federation, reader, source)

	// The site that was not reset still has the history after the backup.
	status, err := getReplicaStatus(t, federation, unresetSite)
	require.NoError(t, err)
	require.Less(t, status.Groups[0].AppliedIndex, uint64(1<<40))
	federation.RunAsAdmin(t, unresetSite, "core", "backup", backup+".stale", "--allow-stale")
	require.NoError(t, federation.KillTarget(t.Context(), unresetSite+"-core"))
	runOffline(t, federation, 0, unresetSite, "reset")
	require.NoError(t, federation.StartTarget(t.Context(), unresetSite+"-core"))
	waitForEqualReplicas(t, federation)

	saveCollection(t, federation, "again", 3)
	simtest.WaitUntil(t, func() error {
		var check struct {
			PreservedCount int `json:"preserved_count"`
		}
		if err := federation.RunJSON(t.Context(), federation.GetAdminProfile(restorer), &check, "fsck"); err != nil {
			return err
		} else if expected := len(fragments) - savedCount; check.PreservedCount != expected {
			return fmt.Errorf("fsck reports %d preserved fragments, expected %d", check.PreservedCount, expected)
		}
		return nil
	})
	require.Subset(t, listFragments(t, federation), fragments)
}
