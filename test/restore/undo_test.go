package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestSiteReturnsFromAMistakenRestore(t *testing.T) {
	t.Parallel()
	t.Run("unreachable sites", func(t *testing.T) { testMistakenRestore(t, false) })
	t.Run("lost sites", func(t *testing.T) { testMistakenRestore(t, true) })
}

// getRestoreID returns the first log index after the last restore.
func (f *federation) getRestoreID(site string) uint64 {
	var status struct {
		Restore struct {
			ID uint64 `json:"id,string"`
		}
	}
	simtest.WaitUntil(f.t, func() error {
		if err := f.runAdminCommand(site, &status, "status"); err != nil || status.Restore.ID != 0 {
			return err
		}
		return errors.New("status has no restore")
	})
	return status.Restore.ID
}

func testMistakenRestore(t *testing.T, declaresSitesLost bool) {
	t.Parallel()
	f, ctx := startFederation(t, 5, 2), t.Context()
	f.saveCollection("data")
	fragments := f.listFragments()
	fragmentPath := fragments[len(fragments)-1]
	site, _, _ := strings.Cut(strings.TrimPrefix(fragmentPath, filepath.Join(f.Directory, "sites")+"/"), "/")
	resetCore := func() {
		require.NoError(t, f.KillTarget(ctx, site+"-core"))
		f.RunAsAdmin(t, site, "core", "reset", "--config", f.getConfigPath(site, "core"))
	}
	waitForSuccess := func(profile string, arguments ...string) {
		simtest.WaitUntil(t, func() error {
			_, err := f.RunCommand(ctx, profile, append(arguments, "--timeout", "5s")...)
			return err
		})
	}
	backup := f.takeBackup()
	require.NoError(t, f.ReplacePartitions([]string{site}))
	resetCore()
	f.RunAsAdmin(t, site, "core", "restore", backup, "--config", f.getConfigPath(site, "core"),
		"--without-site", "site01,site02,site03,site04,site05", "--allow-data-loss")
	require.NoError(t, f.StartTarget(ctx, site+"-core"))
	waitForSuccess(f.GetAdminProfile(site), "restore", "confirm", "--config", f.getConfigPath(site, "gateway"))
	waitForSuccess(f.GetUserProfile(site), "project", "create", "mistaken")
	mistakenRestoreID := f.getRestoreID(site)
	mistakenAdmin := filepath.Join(t.TempDir(), "admin")
	require.NoError(t, os.Remove(fragmentPath))
	simtest.WaitUntil(t, func() error {
		// The check fails, but makes the store rebuild the fragment under the restored history.
		_, _ = f.RunCommand(ctx, f.GetAdminProfile(site), "fsck", "--site", site, "--timeout", "5s")
		_, err := os.Stat(fragmentPath)
		return err
	})
	waitForSuccess(mistakenAdmin, "site", "create-admin", "--config", f.getConfigPath(site, "gateway"))
	for _, other := range []string{"site01", "site02", "site03", "site04", "site05"} {
		if declaresSitesLost && other != site {
			f.RunAsAdmin(t, site, "site", "declare-lost", other)
		}
	}
	if declaresSitesLost {
		require.NoError(t, f.HealPartitions())
		simtest.WaitUntil(t, func() error {
			result, _ := f.RunCommand(ctx, mistakenAdmin, "status", "--json", "--timeout", "5s")
			if !strings.Contains(string(result.Stdout), "the cores of the lost sites site0") {
				return errors.New("status does not name the other history")
			}
			return nil
		})
	}

	resetCore()
	require.NoError(t, f.HealPartitions())
	require.NoError(t, f.StartTarget(ctx, site+"-core"))
	waitForSuccess(f.GetUserProfile(site), "ls")
	require.NoError(t, os.Remove(fragmentPath))
	waitForSuccess(f.GetAdminProfile(site), "fsck", "--site", site)
	require.FileExists(t, fragmentPath)

	waitForSuccess(filepath.Join(t.TempDir(), "admin"),
		"site", "create-admin", "--config", f.getConfigPath(site, "gateway"), "--revoke-others")
	simtest.WaitUntil(t, func() error {
		if result, _ := f.RunCommand(ctx, f.GetAdminProfile(site), "core", "status"); result.ExitCode != 3 {
			return errors.New("the core has not denied the revoked administrator")
		}
		return nil
	})
	f.RequireExit(t, 3, mistakenAdmin, "core", "status")
	if declaresSitesLost {
		return
	}

	// Another site's restore begins above the undone one, whose credentials would otherwise be valid in some runs.
	restorer := owner
	if site == owner {
		restorer = "site02"
	}
	backup = f.takeBackup()
	f.forEachSite(func(other string) error {
		if other == site {
			return nil
		}
		return f.KillTarget(ctx, other+"-core")
	})
	configPath := f.getConfigPath(restorer, "core")
	f.RunAsAdmin(t, restorer, "core", "reset", "--config", configPath)
	waitForSuccess(f.GetAdminProfile(restorer),
		"core", "restore", backup, "--config", configPath, "--allow-data-loss")
	require.NoError(t, f.StartTarget(ctx, restorer+"-core"))
	require.Greater(t, f.getRestoreID(restorer), mistakenRestoreID+1<<40)
}
