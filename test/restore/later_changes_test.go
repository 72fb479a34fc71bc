package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// restoreWithReplicas restores the backup at path while every replica survives, and confirms everything.
func (f *federation) restoreWithReplicas(path string) {
	time.Sleep(3 * time.Second)
	f.restoreHistory(restoretest.Request{Site: owner, BackupPath: path})
	restoretest.ConfirmEverything(f.t, f.Federation)
}

type disk struct{ ID, Path, State string }

func (f *federation) listDisks(site string) []disk {
	return simtest.DecodeLines[disk](f.t, f.RunAsAdmin(f.t, site, "disk", "list", "--json"))
}

// findUsedDisk returns a disk that has a fragment, and its site, which is not in excludedSites.
func (f *federation) findUsedDisk(excludedSites ...string) (string, disk) {
	fragmentPaths := f.listFragments()
	for _, site := range listSitesExcept(excludedSites...) {
		for _, candidate := range f.listDisks(site) {
			if slices.ContainsFunc(fragmentPaths, func(path string) bool { return strings.HasPrefix(path, candidate.Path+"/") }) {
				return site, candidate
			}
		}
	}
	f.t.Fatalf("only the sites %q have fragments", excludedSites)
	return "", disk{}
}

func TestTargetsOfLinksThatWereDroppedAfterTheBackupLeaveTheProject(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		root := f.WriteFiles(t, "survey", map[string][]byte{"private/target": {1}, "shared/table": {2}, "raw/patients": {3}})
		for name, text := range map[string]string{"first": "../private/target", "second": "../private/target", "raw": "../raw"} {
			require.NoError(t, os.Symlink(text, filepath.Join(root, "shared", name)))
		}
		f.RunAsUser(t, owner, "publish", root, "--name", "survey")
		f.RunAsUser(t, owner, "project", "create", "study")
		f.RunAsUser(t, owner, "project", "add", "study", "survey:shared", "--links", "content")
		backup := f.takeBackup()
		for _, name := range []string{"first", "raw"} {
			require.NoError(t, os.Remove(filepath.Join(root, "shared", name)))
		}
		f.RunAsUser(t, owner, "project", "update", "study", "--links", "content")

		f.restoreWithReplicas(backup)
		f.WriteFiles(t, "survey", map[string][]byte{"raw/later": {4}})
		f.RunAsUser(t, owner, "project", "update", "study", "--links", "content")
		f.RunAsUser(t, owner, "grant", "study", sim.GetUser("site03"))
		f.requireReaders([]string{"site03"}, "study:survey/private/target")
		f.RunAsUser(t, owner, "project", "remove", "study", "survey/shared/second")
		for _, path := range []string{"private/target", "raw/patients", "raw/later"} {
			f.requireReaders(nil, "study:survey/"+path)
		}
	})
}

func TestPlansAndLimitsOfSitesThatFollowTheBackupAreRestored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		f.saveCollection("first")
		f.RunAsAdmin(t, "site04", "site", "away", "site04", "--for", "30d")
		backup := f.takeBackup()
		f.RunAsAdmin(t, "site04", "site", "resume", "site04")
		limited, removed := f.findUsedDisk(owner, "site04", "site05")
		f.RunAsAdmin(t, limited, "site", "set", limited, "--pledge", "700MiB", "--repair-mbit", "7")
		f.RunAsAdmin(t, limited, "disk", "remove", removed.ID)
		f.RunAsAdmin(t, "site05", "site", "away", "site05", "--for", "30d")

		f.restoreWithReplicas(backup)
		for _, name := range []string{"second", "third", "fourth"} {
			f.saveCollection(name)
		}
		f.waitUntilReadable("first")
		var status struct {
			Sites []struct {
				Name, State  string
				PledgedBytes int `json:"pledged_bytes"`
				RepairMbit   int `json:"repair_mbit"`
			}
		}
		require.NoError(t, f.runAdminCommand(owner, &status, "status"))
		states := map[string]string{}
		for _, site := range status.Sites {
			if states[site.Name] = site.State; site.Name == limited {
				require.Equal(t, []int{700 << 20, 7}, []int{site.PledgedBytes, site.RepairMbit})
			}
		}
		require.Equal(t, []string{"up", "up", "away"}, []string{states[limited], states["site04"], states["site05"]})
		for _, path := range f.listFragments() {
			require.False(t, strings.HasPrefix(path, removed.Path+"/"), "the removed disk has %s", path)
		}
	})
}

func TestSecondRestoreKeepsTheDiskRemovalOfItsBackup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		f.saveCollection("data")
		earlier := f.takeBackup()
		site, removed := f.findUsedDisk(owner)
		require.NoError(t, f.KillTarget(t.Context(), site+"-store"))
		f.RequireExit(t, 4, f.GetAdminProfile(site), "disk", "remove", removed.ID, "--timeout", "3s")
		later := f.takeBackup()
		require.NoError(t, f.StartTarget(t.Context(), site+"-store"))

		for _, backup := range []string{earlier, later} {
			f.restoreWithoutReplicas(backup)
			restoretest.ConfirmEverything(t, f.Federation)
			time.Sleep(10 * time.Second)
		}
		for _, listed := range f.listDisks(site) {
			if listed.ID == removed.ID {
				require.Contains(t, []string{"evacuating", "removed"}, listed.State)
			}
		}
	})
}

func TestCopyThatCommitsAfterTheBackupIsRestored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *federation) {
		content := simtest.GenerateBytes(1, 4<<20)
		root := f.WriteFiles(t, "data", map[string][]byte{"file": content})
		f.RunAsUser(t, owner, "publish", root, "--name", "data")
		f.RunAsUser(t, owner, "project", "create", "study")
		f.RunAsUser(t, owner, "project", "add", "study", "data:")
		require.NoError(t, f.SetLinkRate(owner, 5))
		protected := make(chan error, 1)
		go func() { protected <- f.RunJSON(t.Context(), f.GetUserProfile(owner), &struct{}{}, "protect", "study:") }()
		var status struct{ Stripes struct{ Reserved int } }
		for ; status.Stripes.Reserved == 0; time.Sleep(100 * time.Millisecond) {
			require.Empty(t, protected)
			require.NoError(t, f.runAdminCommand("site02", &status, "status"))
		}
		backup := f.takeBackup()
		require.Empty(t, protected, "the backup must precede the commit")
		require.NoError(t, <-protected)
		require.NoError(t, os.RemoveAll(root))

		f.restoreWithReplicas(backup)
		require.Equal(t, content, f.RunAsUser(t, owner, "cat", "study:data/file").Stdout)
	})
}

func TestRestoreKeepsANarrowingToARegionWithTheSameSites(t *testing.T) {
	t.Parallel()
	topology := sim.NewTopology(5)
	topology.RoundTripMS = new(2.0)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount, topology.Sites[i].Regions = new(2), []string{"valley", "north"}
	}
	f := &federation{Federation: simtest.Start(t, topology), t: t}
	f.RunAsUser(t, owner, "publish", f.WriteFiles(t, "survey", map[string][]byte{"patients/a": {1}}), "--name", "survey")
	f.RunAsUser(t, owner, "protect", "survey:", "--region", "valley")
	backup := f.takeBackup()
	f.RunAsUser(t, owner, "protect", "survey:patients", "--region", "north")

	f.restoreWithReplicas(backup)
	f.RunAsAdmin(t, owner, "sim", "add-site", "--dir", f.Directory, "site06", "--region", "valley")
	// The command waits for a move, for which site06 is the only free site.
	_, _ = f.RunCommand(t.Context(), f.GetAdminProfile("site05"), "site", "set", "site05", "--pledge", "0", "--timeout", "15s")
	time.Sleep(25 * time.Second)
	for _, path := range f.listFragments() {
		require.NotContains(t, path, "/site06/")
	}
}
