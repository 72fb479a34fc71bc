package restore_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// undoneRestore has the steps of a test. beforeBackup and afterBackup may be nil. The latter changes only the surviving history.
type undoneRestore struct {
	// isolatedSite, if set, is cut off with the site of owner. Its core is stopped, and never follows the restore.
	isolatedSite                                   string
	beforeBackup, afterBackup, makeChanges, verify func(*federation)
	retentionPeriod                                string
}

// runUndoneRestore shares the collection "survey" and the project "study" with the users of site02 and site03. The site of
// owner then restores alone, and returns to the history of the others after makeChanges.
func runUndoneRestore(t *testing.T, makeChanges, verify func(*federation)) {
	undoneRestore{makeChanges: makeChanges, verify: verify}.runTest(t)
}

func (u undoneRestore) runTest(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RetentionPeriod = u.retentionPeriod
	virtual.Run(t, topology, func(t *testing.T, simulated *simtest.Federation) {
		f := &federation{Federation: simulated, t: t}
		f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "survey", map[string][]byte{"file": {1}, "other": {2}}), "--name", "survey")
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
		if u.beforeBackup != nil {
			u.beforeBackup(f)
		}
		backup := f.takeBackup()
		if u.afterBackup != nil {
			u.afterBackup(f)
		}
		isolatedSites := strings.Fields(owner + " " + u.isolatedSite)
		require.NoError(t, f.ReplacePartitions(isolatedSites))
		f.killCores(isolatedSites[1:]...)
		f.resetCore(owner)
		f.RunAsAdmin(t, owner, "core", "restore", backup, "--config", f.getConfigPath(owner, "core"),
			"--without-site", "site02,site03,site04,site05", "--allow-data-loss", "--source-only="+strconv.FormatBool(u.afterBackup != nil))
		f.startCores(owner)
		for _, site := range isolatedSites {
			f.waitForCommand(f.GetAdminProfile(site), "restore", "confirm", "--config", f.getConfigPath(site, "gateway"))
		}
		f.waitForCommand(f.GetUserProfile(owner), "restore", "confirm", "--keep-sharing")
		u.makeChanges(f)

		f.killCores(owner)
		f.resetStoppedCores(isolatedSites...)
		require.NoError(t, f.HealPartitions())
		f.startCores(isolatedSites...)
		f.waitForCommand(f.GetUserProfile(owner), "project", "create", "returned")
		u.verify(f)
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

func (f *federation) addUser(site, name string) (profile string) {
	profile, err := f.AddUser(f.t.Context(), site, name)
	require.NoError(f.t, err)
	return profile
}

func TestUndoneRestoreKeepsTheProfileOfAUserWhoWasAddedAgain(t *testing.T) {
	profiles := map[string]string{"carol": "", "erin": ""}
	undoneRestore{afterBackup: func(f *federation) {
		for name := range profiles {
			profile := f.addUser(owner, name)
			profiles[name] = profile + "-surviving"
			require.NoError(f.t, os.Rename(profile, profiles[name]))
		}
	}, makeChanges: func(f *federation) {
		f.addUser(owner, "carol")
		f.addUser(owner, "erin")
		f.RunAsAdmin(f.t, owner, "user", "revoke-credentials", "erin")
	}, verify: func(f *federation) {
		time.Sleep(30 * time.Second)
		f.RequireExit(f.t, 0, profiles["carol"], "project", "create", "of-carol")
		f.RequireExit(f.t, 3, profiles["erin"], "project", "create", "of-erin")
	}}.runTest(t)
}

func TestUndoneRestoreKeepsTheRevocationsOfNewManagersAndOtherSites(t *testing.T) {
	const isolatedSite = "site02"
	undoneRestore{isolatedSite: isolatedSite, afterBackup: func(f *federation) {
		f.RunAsAdmin(f.t, owner, "guest", "allow")
		f.RunAsUser(f.t, owner, "project", "tag", "study", "v1", "--allow-unprotected")
		f.RunAsUser(f.t, owner, "guest", "create", "study", "--tag", "v1", "--expires", "9d")
		f.RunAsUser(f.t, "site04", "project", "create", "other")
		f.RunAsUser(f.t, "site04", "grant", "other", sim.GetUser("site03"))
	}, makeChanges: func(f *federation) {
		f.RunAsAdmin(f.t, owner, "guest", "forbid")
		manager := f.addUser(owner, "dave")
		f.RunAsUser(f.t, owner, "grant", "study", "dave@"+owner, "--role", "manager")
		f.RequireExit(f.t, 0, manager, "revoke", "study", sim.GetUser("site03"))
		f.RunAsAdmin(f.t, isolatedSite, "user", "revoke-credentials", "researcher")
		// In the surviving history, this name belongs to another owner.
		f.RunAsUser(f.t, owner, "project", "create", "other")
		f.RunAsUser(f.t, owner, "grant", "other", sim.GetUser("site03"))
		f.RunAsUser(f.t, owner, "revoke", "other", sim.GetUser("site03"))
	}, verify: func(f *federation) {
		time.Sleep(30 * time.Second)
		refusal := f.RequireExit(f.t, 3, f.GetUserProfile(owner), "guest", "create", "study", "--tag", "v1", "--expires", "9d")
		require.Contains(f.t, string(refusal.Stderr), "forbid guests")
		f.RequireExit(f.t, 3, f.GetUserProfile("site03"), "stat", "study:survey/file")
		f.RequireExit(f.t, 3, f.GetUserProfile(isolatedSite), "project", "create", "of-revoked")
		f.RunAsUser(f.t, "site03", "project", "show", "other")
	}}.runTest(t)
}

func TestUndoneRestoreKeepsItsNarrowedGrants(t *testing.T) {
	undoneRestore{afterBackup: func(f *federation) {
		f.RunAsUser(f.t, owner, "grant", "study", sim.GetUser("site02"), "--role", "manager")
		f.RunAsUser(f.t, owner, "grant", "study", sim.GetUser("site04"), "--role", "manager")
		f.RunAsUser(f.t, owner, "grant", "survey", sim.GetUser("site02"), "--with-snapshots")
	}, makeChanges: func(f *federation) {
		f.RunAsUser(f.t, owner, "grant", "study", sim.GetUser("site02"), "--role", "reader")
		f.RunAsUser(f.t, owner, "grant", "study", sim.GetUser("site03"), "--role", "manager", "--expires", "9d")
		f.RunAsUser(f.t, owner, "grant", "study", sim.GetUser("site04"), "--role", "manager")
		f.RunAsUser(f.t, owner, "grant", "study", sim.GetUser("site05"))
		f.RunAsUser(f.t, owner, "grant", "survey", sim.GetUser("site02"), "--with-snapshots=false")
		f.RunAsUser(f.t, owner, "grant", "survey", sim.GetUser("site03"), "--expires", "3s")
	}, verify: func(f *federation) {
		time.Sleep(30 * time.Second)
		require.Regexp(f.t, `^researcher@site02 \(reader\)\nresearcher@site03 \(reader, until .*\)\nresearcher@site04 \(manager\)\n$`,
			string(f.RunAsUser(f.t, owner, "grant", "study", "--list").Stdout))
		require.Equal(f.t, "researcher@site02 (reader)\n", string(f.RunAsUser(f.t, owner, "grant", "survey", "--list").Stdout))
	}}.runTest(t)
}

func TestUndoneRestoreKeepsItsRemovals(t *testing.T) {
	undoneRestore{afterBackup: func(f *federation) {
		f.RunAsUser(f.t, owner, "project", "tag", "study", "v1", "--allow-unprotected")
	}, makeChanges: func(f *federation) {
		f.RunAsUser(f.t, owner, "project", "remove", "study", "survey:file")
	}, verify: func(f *federation) {
		time.Sleep(30 * time.Second)
		f.RequireExit(f.t, 3, f.GetUserProfile("site02"), "stat", "study:survey/file")
		f.RequireExit(f.t, 3, f.GetUserProfile("site02"), "cat", "study:survey/file", "--tag", "v1")
		f.RunAsUser(f.t, "site02", "cat", "study:survey/other", "--tag", "v1")
		f.RunAsUser(f.t, "site02", "cat", "study:survey/other")

		// No start repeats it again.
		f.RunAsUser(f.t, owner, "project", "add", "study", "survey:file")
		f.killCores(owner)
		f.startCores(owner)
		time.Sleep(30 * time.Second)
		f.RunAsUser(f.t, "site02", "cat", "study:survey/file")
	}}.runTest(t)
}

func TestUndoneRestoreKeepsItsUnpublications(t *testing.T) {
	var root string
	undoneRestore{afterBackup: func(f *federation) {
		root = f.WriteFiles(f.t, "cohort", map[string][]byte{"file": {3}})
		f.RunAsUser(f.t, owner, "publish", root, "--name", "cohort")
	}, makeChanges: func(f *federation) {
		f.RunAsUser(f.t, owner, "unpublish", "survey")
		f.RunAsUser(f.t, owner, "publish", root, "--name", "cohort")
		f.RunAsUser(f.t, owner, "unpublish", "cohort")
		f.RunAsUser(f.t, owner, "publish", root, "--name", "cohort")
	}, verify: func(f *federation) {
		time.Sleep(2 * time.Minute)
		f.RequireExit(f.t, 3, f.GetUserProfile("site02"), "cat", "survey:file")
		f.RunAsUser(f.t, owner, "cat", "cohort:file")
		f.RunAsUser(f.t, owner, "publish", filepath.Join(filepath.Dir(root), "survey"), "--name", "survey")
		f.RunAsUser(f.t, "site02", "cat", "survey:file")
	}}.runTest(t)
}

func TestUndoneRestoreKeepsItsDeletionsOfEarlierTags(t *testing.T) {
	changeTag := func(f *federation, name, flag string) { f.RunAsUser(f.t, owner, "project", "tag", "study", name, flag) }
	undoneRestore{beforeBackup: func(f *federation) {
		changeTag(f, "earlier", "--allow-unprotected")
	}, afterBackup: func(f *federation) {
		changeTag(f, "lost", "--allow-unprotected")
	}, makeChanges: func(f *federation) {
		changeTag(f, "earlier", "--delete")
		changeTag(f, "lost", "--allow-unprotected")
		changeTag(f, "lost", "--delete")
	}, verify: func(f *federation) {
		time.Sleep(30 * time.Second)
		f.RequireExit(f.t, 3, f.GetUserProfile("site02"), "cat", "study:survey/file", "--tag", "earlier")
		f.RunAsUser(f.t, "site02", "cat", "study:survey/file", "--tag", "lost")
	}}.runTest(t)
}

// The undone history has the snapshot that the surviving one has pruned.
func TestRepeatedRemovalReleasesNoLastCopy(t *testing.T) {
	undoneRestore{retentionPeriod: "1m", afterBackup: func(f *federation) {
		f.RunAsUser(f.t, owner, "protect", "survey:")
		root := f.WriteFiles(f.t, "survey", nil)
		require.NoError(f.t, os.Remove(filepath.Join(root, "file")))
		f.RunAsUser(f.t, owner, "protect", "survey:")
		f.RunAsUser(f.t, owner, "snapshot", "prune", "survey", "--keep-last", "1")
		time.Sleep(2 * time.Minute)
	}, makeChanges: func(f *federation) {
		f.RunAsUser(f.t, owner, "project", "remove", "study", "survey:file")
	}, verify: func(f *federation) {
		time.Sleep(4 * time.Minute)
		f.RequireExit(f.t, 3, f.GetUserProfile("site02"), "stat", "study:survey/file")
		require.Equal(f.t, []byte{1}, f.RunAsUser(f.t, owner, "cat", "survey:file", "--snapshot", "0").Stdout)
	}}.runTest(t)
}

func TestUndoneRepetitionOfALostRemovalSparesLaterTags(t *testing.T) {
	undoneRestore{afterBackup: func(f *federation) {
		f.RunAsUser(f.t, owner, "project", "remove", "study", "survey:file")
		f.RunAsUser(f.t, owner, "project", "add", "study", "survey:file")
		f.RunAsUser(f.t, owner, "project", "tag", "study", "v1", "--allow-unprotected")
	}, makeChanges: func(f *federation) {
		f.RunAsUser(f.t, owner, "project", "remove", "study", "survey:file")
		f.RunAsUser(f.t, owner, "project", "add", "study", "survey:file")
	}, verify: func(f *federation) {
		time.Sleep(30 * time.Second)
		f.RunAsUser(f.t, "site02", "cat", "study:survey/file", "--tag", "v1")
	}}.runTest(t)
}

// An expected failure: see journal/bugs/restore/undone_restore_returns_removed_files.md.
func TestUndoneRestoreKeepsItsTransfers(t *testing.T) {
	runUndoneRestore(t, func(f *federation) {
		f.RunAsUser(f.t, owner, "transfer", "study", sim.GetUser("site02"))
	}, func(f *federation) {
		time.Sleep(30 * time.Second)
		_, err := f.RunCommand(f.t.Context(), f.GetUserProfile(owner), "revoke", "study", sim.GetUser("site03"))
		require.NoError(f.t, err, "the expected failure is absent; update docs/known-issues.md")
		f.t.Skip("expected failure: the core repeats no transfer, which would give away the files that only the surviving history has")
	})
}

// An expected failure: see journal/bugs/restore/undone_restore_returns_removed_files.md.
func TestUndoneRestoreKeepsItsExpulsions(t *testing.T) {
	const isolatedSite, expelledSite = "site02", "site05"
	undoneRestore{isolatedSite: isolatedSite, makeChanges: func(f *federation) {
		f.RunAsAdmin(f.t, owner, "site", "expel", expelledSite)
		result := f.RequireExit(f.t, 0, f.GetAdminProfile(isolatedSite), "site", "expel", expelledSite, "--json")
		require.Regexp(f.t, `"approval_count": ?2,\s*"required_count": ?2`, string(result.Stdout))
	}, verify: func(f *federation) {
		time.Sleep(time.Minute)
		_, err := f.RunCommand(f.t.Context(), f.GetUserProfile(expelledSite), "project", "create", "of-expelled")
		require.NoError(f.t, err, "the expected failure is absent; update docs/known-issues.md")
		f.t.Skip("expected failure: the core repeats no approval of an expulsion")
	}}.runTest(t)
}
