package regressions

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// diskCheckDuration exceeds two of a node's checks of its state directories.
const diskCheckDuration = 12 * time.Second

var serverRoles = []string{"core", "gateway", "store"}

// requireRunningServers requires that no server of site exits after its start.
func (f fixture) requireRunningServers(site string) {
	f.t.Helper()
	f.asAdmin(site).runCommand("user add --timeout 1m survey-" + site)
	time.Sleep(2 * time.Second)
	for _, process := range f.getSite(site).Processes {
		require.NotZero(f.t, process.PID, "%s has exited: %s", process.Name, f.readLog(process.Name))
	}
}

func TestExchangedDisks(t *testing.T) {
	runOnProcesses(t, newTopology(3), testDiskOfOtherSiteIsUntouched, testKeysSurviveOnReplacedDisks)
}

// Bug: other_site_metadata_disk_is_overwritten.
func testDiskOfOtherSiteIsUntouched(f fixture) {
	const site, otherSite = "site02", "site03"
	time.Sleep(diskCheckDuration)
	f.killTargets(site, otherSite)
	mountPoint, foreignDisk := f.getSitePath(site, "metadata2"), f.getSitePath(otherSite, "metadata2")
	expected, remountOwnDisk := f.readFiles(foreignDisk), f.moveAside(mountPoint)
	f.requireNoError(os.Rename(foreignDisk, mountPoint))
	f.startTargets(site)
	time.Sleep(diskCheckDuration)
	f.killTargets(site)
	f.requireNoError(os.Rename(mountPoint, foreignDisk))
	require.True(f.t, maps.Equal(expected, f.readFiles(foreignDisk)), "the disk of %s was changed", otherSite)
	remountOwnDisk()
	f.startTargets(site, otherSite)
	f.requireRunningServers(site)
	f.requireRunningServers(otherSite)
}

// Bug: replaced_disks_leave_core_without_spare.
func testKeysSurviveOnReplacedDisks(f fixture) {
	const site = "site03"
	for _, disk := range f.listFragmentDisks(site) {
		f.asAdmin(site).runCommand("disk replace", disk.ID, disk.Path+"-new", "--config", f.getConfigPath(site, "store"))
		f.moveAside(disk.Path)
	}
	f.waitUntil("the new disks have the keys", func() bool {
		return !slices.ContainsFunc(serverRoles, func(role string) bool {
			return len(f.matchPaths(f.getSitePath(site, "*-new", role, "state/credentials"))) == 0
		})
	})
	time.Sleep(time.Second) // The other files of a state directory follow.
	f.killTargets(site)
	f.requireNoError(f.WipeDisk(site, "metadata1"), f.WipeDisk(site, "metadata2"))
	f.startTargets(site+"-core", site+"-gateway", site+"-store")
	time.Sleep(5 * time.Second)
	for _, process := range f.getSite(site).Processes {
		require.True(f.t, process.PID != 0 || process.Role == "agent", "%s has exited: %s", process.Name, f.readLog(process.Name))
	}
}

// A disk of another federation, with a backup at higher log indexes, appears in place of a running core's second one.
//
// Bugs: running_core_erases_foreign_replica, restore_names_backup_of_foreign_disk.
func TestDiskOfAnotherFederationIsIgnored(t *testing.T) {
	runOnProcesses(t, newTopology(2), func(f fixture) {
		other := newFixture(t, simtest.StartExecutable(t, newTopology(1), simtest.GetExecutable()))
		for index := range 100 {
			other.runCommand("project create", fmt.Sprint("project", index))
		}
		foreignDisk, mountPoint := other.getSitePath(ownerSite, "metadata2"), f.getSitePath(ownerSite, "metadata2")
		f.requireNoError(os.MkdirAll(filepath.Join(foreignDisk, "core/backups"), 0o700),
			os.Rename(other.takeBackup(), filepath.Join(foreignDisk, "core/backups/9-20260101T000000Z.backup")))
		other.killTargets(ownerSite)
		expected := f.readFiles(filepath.Join(foreignDisk, "core/raft"))
		require.NotEmpty(t, expected)

		f.moveAside(mountPoint)
		time.Sleep(diskCheckDuration)
		f.requireNoError(os.Rename(foreignDisk, mountPoint))
		f.resetCores(partnerSite)
		time.Sleep(diskCheckDuration)
		require.True(t, maps.Equal(expected, f.readFiles(filepath.Join(mountPoint, "core/raft"))), "the foreign replica was changed")
		f.asAdmin(partnerSite).runCommand(restoreCommand, f.getConfigPath(partnerSite, "core"), f.takeBackup("--allow-stale"))
	})
}
