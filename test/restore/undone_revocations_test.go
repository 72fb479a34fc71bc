package restore_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// runUndoneRestore shares the collection "survey" and the project "study" with the users of site02 and site03. The site of
// owner then restores alone, and returns to the history of the others after makeChanges.
func runUndoneRestore(t *testing.T, makeChanges, verify func(*federation)) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, simulated *simtest.Federation) {
		f := &federation{Federation: simulated, t: t}
		f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "survey", map[string][]byte{"file": {1}}), "--name", "survey")
		f.RunAsUser(t, owner, "project", "create", "study")
		f.RunAsUser(t, owner, "project", "add", "study", "survey:")
		for _, site := range []string{"site02", "site03"} {
			f.RunAsUser(t, owner, "grant", "survey", sim.GetUser(site))
			f.RunAsUser(t, owner, "grant", "study", sim.GetUser(site))
		}
		for _, name := range []string{"revoked", "disabled", "unchanged"} {
			_, err := f.AddUser(t.Context(), owner, name)
			require.NoError(t, err)
		}
		backup := f.takeBackup()
		require.NoError(t, f.ReplacePartitions([]string{owner}))
		f.resetCore(owner)
		f.RunAsAdmin(t, owner, "core", "restore", backup, "--config", f.getConfigPath(owner, "core"),
			"--without-site", "site02,site03,site04,site05", "--allow-data-loss")
		f.startCores(owner)
		f.waitForCommand(f.GetAdminProfile(owner), "restore", "confirm", "--config", f.getConfigPath(owner, "gateway"))
		f.waitForCommand(f.GetUserProfile(owner), "restore", "confirm", "--keep-sharing")
		makeChanges(f)

		f.killCores(owner)
		f.resetStoppedCores(owner)
		require.NoError(t, f.HealPartitions())
		f.startCores(owner)
		f.waitForCommand(f.GetUserProfile(owner), "project", "create", "returned")
		verify(f)
	})
}

func TestUndoneRestoreKeepsItsRevocations(t *testing.T) {
	runUndoneRestore(t, func(f *federation) {
		f.RunAsUser(f.t, owner, "revoke", "survey", sim.GetUser("site02"))
		f.RunAsUser(f.t, owner, "project", "delete", "study")
		f.RunAsAdmin(f.t, owner, "user", "revoke-credentials", "revoked")
		f.RunAsAdmin(f.t, owner, "user", "disable", "disabled")
	}, func(f *federation) {
		runAs := func(name string) int {
			result, _ := f.RunCommand(f.t.Context(), filepath.Join(f.Directory, "profiles", owner+"-user-"+name), "project", "create", name)
			return result.ExitCode
		}
		simtest.WaitUntil(f.t, func() error {
			if runAs("disabled") != 3 {
				return errors.New("the disabled user is not refused")
			}
			return nil
		})
		require.Equal(f.t, 3, runAs("revoked"))
		require.Zero(f.t, runAs("unchanged"))
		f.RequireExit(f.t, 3, f.GetUserProfile("site02"), "cat", "survey:file")
		f.RequireExit(f.t, 3, f.GetUserProfile("site03"), "cat", "study:survey/file")
		f.waitForCommand(f.GetUserProfile("site03"), "cat", "survey:file")

		// No start repeats them again.
		f.RunAsUser(f.t, owner, "grant", "survey", sim.GetUser("site02"))
		f.RunAsAdmin(f.t, owner, "user", "enable", "disabled", "--keep-credentials")
		f.killCores(owner)
		f.startCores(owner)
		time.Sleep(30 * time.Second)
		f.waitForCommand(f.GetUserProfile("site02"), "cat", "survey:file")
		require.Zero(f.t, runAs("disabled"))
	})
}

// An expected failure: see journal/bugs/restore/undone_restore_revives_revoked_access.md.
func TestUndoneRestoreKeepsItsRemovals(t *testing.T) {
	runUndoneRestore(t, func(f *federation) {
		f.RunAsUser(f.t, owner, "project", "remove", "study", "survey:file")
	}, func(f *federation) {
		time.Sleep(30 * time.Second)
		_, err := f.RunCommand(f.t.Context(), f.GetUserProfile("site02"), "stat", "study:survey/file")
		require.NoError(f.t, err, "the expected failure is absent; update docs/known-issues.md")
		f.t.Skip("expected failure: the core does not repeat a removal, which could release the last copy of a file")
	})
}
