package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
)

type groupStatus struct {
	Leader       string
	AppliedIndex uint64 `json:"applied_index"`
}

// listGroups returns the Raft groups, after the leaders have been balanced.
func (f *federation) listGroups() []groupStatus {
	time.Sleep(30 * time.Second)
	var status struct{ Groups []groupStatus }
	require.NoError(f.t, f.runAdminCommand(owner, &status, "core", "status"))
	return status.Groups
}

// listSitesExcept returns the other sites of runInVirtualTime.
func listSitesExcept(excluded ...string) (sites []string) {
	for _, site := range sim.NewTopology(7).Sites {
		if !slices.Contains(excluded, site.Name) {
			sites = append(sites, site.Name)
		}
	}
	return sites
}

func (f *federation) killCores(sites ...string) {
	for _, site := range sites {
		require.NoError(f.t, f.KillTarget(f.t.Context(), site+"-core"))
	}
}

// resetCore stops and resets the core of site, and returns its replica.
func (f *federation) resetCore(site string) string {
	f.killCores(site)
	var reset struct {
		Roots []string `json:"moved_to"`
	}
	require.NoError(f.t, f.runAdminCommand(site, &reset, "core", "reset", "--config", f.getConfigPath(site, "core")))
	return reset.Roots[0]
}

// requireRefusedRestore requires that site restores source only with --allow-data-loss.
func (f *federation) requireRefusedRestore(site, source string, flags ...string) {
	refusal := f.RequireExit(f.t, 1, f.GetAdminProfile(site),
		append([]string{"core", "restore", source, "--config", f.getConfigPath(site, "core")}, flags...)...)
	require.Contains(f.t, string(refusal.Stderr), "--allow-data-loss")
}

func TestUncommittedCommandsOfADeposedLeaderHideNoRestriction(t *testing.T) {
	for _, source := range []string{"backup", "replica", "replica_without_survivor"} {
		t.Run(source, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *federation) {
				leader := f.listGroups()[raftgroup.Access].Leader
				others := listSitesExcept(leader)
				author, member := others[0], others[1]
				for _, name := range []string{"survey", "draft"} {
					f.RunAsUser(t, author, "publish", f.WriteFiles(t, name, map[string][]byte{"patients": {1}, "notes": {2}}), "--name", name)
				}
				f.RunAsUser(t, author, "project", "create", "study")
				f.RunAsUser(t, author, "project", "add", "study", "survey:", "draft:")
				f.RunAsUser(t, author, "grant", "study", sim.GetUser(leader), "--role", "manager")
				sourcePath := f.takeBackup()
				require.Equal(t, leader, f.listGroups()[raftgroup.Access].Leader)

				require.NoError(t, f.ReplacePartitions([]string{leader}))
				var commands sync.WaitGroup
				for number := range 8 {
					arguments := []string{"project", "create", fmt.Sprint("uncommitted", number)}
					if number == 0 {
						arguments = []string{"project", "remove", "study", "survey/notes"}
					}
					commands.Go(func() {
						_, err := f.RunCommand(t.Context(), f.GetUserProfile(leader), append(arguments, "--timeout", "2s")...)
						assert.Error(t, err)
					})
				}
				commands.Wait()
				f.RunAsUser(t, author, "project", "remove", "study", "survey/patients")
				f.RunAsUser(t, author, "unpublish", "draft")
				f.RunAsUser(t, author, "project", "create", "later")
				time.Sleep(time.Second)

				hasSurvivor := source != "replica_without_survivor"
				if replica := f.resetCore(leader); source != "backup" {
					sourcePath = replica
				}
				for _, site := range others[1:] {
					f.resetCore(site)
				}
				if !hasSurvivor {
					f.resetCore(author)
				}
				require.NoError(t, f.HealPartitions())
				time.Sleep(7 * time.Second)
				f.RunAsAdmin(t, leader, "core", "restore", sourcePath, "--config", f.getConfigPath(leader, "core"), "--allow-data-loss")
				if hasSurvivor {
					f.resetCore(author)
				}
				f.forEachSite(func(site string) error { return f.StartTarget(t.Context(), site+"-core") })
				restoretest.ConfirmEverything(t, f.Federation)

				f.RunAsUser(t, author, "grant", "study", sim.GetUser(member))
				f.RunAsUser(t, member, "ls", "study:")
				result, err := f.RunCommand(t.Context(), f.GetUserProfile(member), "cat", "study:draft/patients")
				require.Error(t, err)
				require.Empty(t, result.Stdout)
				if hasSurvivor {
					f.RunAsUser(t, member, "cat", "study:survey/notes")
					f.RequireExit(t, 3, f.GetUserProfile(member), "cat", "study:survey/patients")
				}
			})
		})
	}
}

func TestReplicaOfASiteThatWasAwayIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		const stale = "site02"
		f.saveCollection("earlier")
		f.RunAsAdmin(t, stale, "site", "away", stale, "--for", "48h")
		time.Sleep(10 * time.Second)
		require.NoError(t, f.KillTarget(t.Context(), stale))
		time.Sleep(15 * time.Second)
		f.saveCollection("later")

		f.killCores(listSitesExcept(stale)...)
		for _, role := range []string{"gateway", "store"} {
			require.NoError(t, f.StartTarget(t.Context(), stale+"-"+role))
		}
		f.requireRefusedRestore(stale, f.resetCore(stale))
	})
}

func TestReplicaThatWasCutFromTheDurabilityLeaderIsRefusedOrCurrent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		f.saveCollection("earlier")
		leader := f.listGroups()[raftgroup.Durability].Leader
		stale := listSitesExcept(owner, leader)[0]
		require.NoError(t, f.AddPartition(sim.Partition{Sites: []string{stale}, Others: []string{leader}, CutsRelays: true}))
		f.saveCollection("later")
		f.killCores(listSitesExcept()...)
		require.NoError(t, f.HealPartitions())

		result, err := f.RunCommand(t.Context(), f.GetAdminProfile(stale),
			"core", "restore", f.resetCore(stale), "--config", f.getConfigPath(stale, "core"))
		if err != nil {
			require.Contains(t, string(result.Stderr), "--allow-data-loss")
			return
		}
		// The leadership has moved, so the replica was current.
		for _, site := range listSitesExcept(stale) {
			f.resetCore(site)
		}
		f.forEachSite(func(site string) error { return f.StartTarget(t.Context(), site+"-core") })
		restoretest.ConfirmEverything(t, f.Federation)
		f.waitUntilReadable("later")
	})
}

func TestSurvivorsThatWereCutOffShareNothingByDefault(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		survivors := []string{"site03", "site04"}
		gone := listSitesExcept(survivors...)
		f.saveCollection("survey")
		f.createProject("study", "site03")
		time.Sleep(2 * time.Second)
		require.NoError(t, f.ReplacePartitions(survivors))
		time.Sleep(15 * time.Second)
		f.RunAsUser(t, owner, "project", "remove", "study", "survey/file")
		f.killCores(gone...)
		backup, restore := filepath.Join(t.TempDir(), "backup"), []string{"core", "restore", "--config", f.getConfigPath("site04", "core")}
		for _, site := range gone {
			require.NoError(t, f.KillTarget(t.Context(), site+"-gateway"))
			restore = append(restore, "--without-site", site)
		}
		f.RunAsAdmin(t, "site04", "core", "backup", backup, "--allow-stale")
		f.resetCore("site04")
		f.RunAsAdmin(t, "site04", append(restore, backup, "--allow-data-loss")...)
		f.resetCore("site03")
		for _, site := range survivors {
			require.NoError(t, f.StartTarget(t.Context(), site+"-core"))
		}
		require.NoError(t, f.HealPartitions())

		restoretest.ConfirmEverything(t, f.Federation, gone...)
		f.RunAsUser(t, "site03", "grant", "study", sim.GetUser("site04"))
		f.RequireExit(t, 3, f.GetUserProfile("site04"), "cat", "study:survey/file")
	})
}

func TestNewerBackupAfterAnOlderOneSharesNothingByDefault(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "survey", map[string][]byte{"public": {1}, "secret": {2}}), "--name", "survey")
		older := f.takeBackup()
		f.createProject("study", "site03")
		newer := f.takeBackup()
		f.RunAsUser(t, owner, "project", "remove", "study", "survey/secret")
		f.restoreWithoutReplicas(older)
		restoretest.ConfirmEverything(t, f.Federation)

		f.resetCores()
		f.requireRefusedRestore("site05", newer)
		f.RunAsAdmin(t, "site05", "core", "restore", newer, "--config", f.getConfigPath("site05", "core"), "--allow-data-loss")
		f.forEachSite(func(site string) error { return f.StartTarget(t.Context(), site+"-core") })
		restoretest.ConfirmSites(t, f.Federation)
		f.RunAsUser(t, "site03", "restore", "confirm", "--keep-sharing")
		restoretest.ConfirmDefaults(t, f.Federation, owner)
		f.requireReaders(nil, "study:survey/secret")
	})
}

func TestStaleShardOfTheChosenBackupIsTakenFromASurvivor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		root := f.WriteFiles(t, "survey", map[string][]byte{"a": {1}, "b": {2}})
		f.RunAsUser(t, owner, "publish", root, "--name", "survey")
		f.RunAsUser(t, owner, "protect", "survey:")
		f.RunAsUser(t, owner, "project", "create", "study")
		f.RunAsUser(t, owner, "project", "add", "study", "survey:a")
		earlier := f.takeBackup()
		f.RunAsUser(t, owner, "project", "add", "study", "survey:b")
		f.RunAsUser(t, owner, "project", "freeze", "study")
		spliced := f.spliceBackups(f.takeBackup(), earlier)

		const restorer = "site02"
		for _, site := range listSitesExcept(owner) {
			f.resetCore(site)
		}
		f.deleteResetReplicas(restorer)
		time.Sleep(7 * time.Second)
		f.RunAsAdmin(t, restorer, "core", "restore", spliced, "--config", f.getConfigPath(restorer, "core"))
		f.resetCore(owner)
		f.forEachSite(func(site string) error { return f.StartTarget(t.Context(), site+"-core") })
		restoretest.ConfirmEverything(t, f.Federation)
		outputDirectory := t.TempDir()
		f.RunAsUser(t, owner, "fetch", "study:", outputDirectory)
		for name, expected := range map[string][]byte{"a": {1}, "b": {2}} {
			content, err := os.ReadFile(filepath.Join(outputDirectory, "survey", name))
			require.NoError(t, err)
			require.Equal(t, expected, content)
		}
	})
}
