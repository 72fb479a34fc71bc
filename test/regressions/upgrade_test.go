package regressions

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// startRelease runs nodes and commands with the release that introduced federationVersion.
func startRelease(t *testing.T, federationVersion int) fixture {
	t.Parallel()
	executable := simtest.GetReleasedExecutable(t, federationVersion)
	simtest.AcquireSlot(t)
	return newFixture(t, simtest.StartExecutable(t, withShortRetention(newTopology(5, northOf4Sites)), executable))
}

// upgradeSites restarts all nodes with the binary under test, which also runs the later commands.
func (f fixture) upgradeSites() {
	f.killTargets(f.listSites()...)
	f.Federation.Federation = f.WithExecutable(simtest.GetExecutable())
	f.startTargets(f.listSites()...)
	f.waitForStatus("this version is active", func(s status) bool { return s.FederationVersion == version.Supported })
	f.waitForDurableWrites()
}

// Only the last case stores outside north.
func TestStateOfVersion1(t *testing.T) {
	f := startRelease(t, 1)
	runStagedCases(f, []func(){f.upgradeSites}, testProjectProtectKeepsLatestVersion, testSnapshotOfReplacedDirectory,
		testSnapshotDoesNotRevertToOlderCopy, testQueuedDeletionsOutlastUpgrade)
}

// Bug: project_protect_makes_old_version_latest.
func testProjectProtectKeepsLatestVersion(f fixture, awaitUpgrade func()) {
	expected := files{"table": "version 2, corrected"}
	f.protectFiles(files{"table": "version 1"}, "--region", "north")
	f.shareFiles(nil)
	f.protectFiles(expected)
	awaitUpgrade()
	f.runCommand("protect study:")
	// The scan at the agent's start may still run, and would index a deletion.
	f.requireNoError(os.Rename(f.getPath(""), f.getPath("")+"-moved"))
	require.Equal(f.t, expected, f.fetchFiles("fetch survey: --source durable"))
	require.Equal(f.t, expected, f.fetchFiles("fetch survey: --snapshot 0"))
}

// Bug: snapshot_has_file_and_directory_at_one_path.
func testSnapshotOfReplacedDirectory(f fixture, awaitUpgrade func()) {
	f.protectFiles(files{"results/part": "obsolete", "notes": "notes"}, "--region", "north")
	f.removePath("results")
	f.protectFiles(files{"results": "current"})
	awaitUpgrade()
	f.runCommand("protect survey:notes")
	require.Equal(f.t, files{"results": "current", "notes": "notes"}, f.fetchFiles("fetch survey: --snapshot 1"))
}

// Bug: snapshot_reverts_to_older_base_copy.
func testSnapshotDoesNotRevertToOlderCopy(f fixture, awaitUpgrade func()) {
	f.protectFiles(files{"table": "version 1", "notes": "notes"}, "--region", "north")
	f.shareFiles(nil)
	f.runCommand("project freeze study")
	f.protectFiles(files{"table": "version 2"})
	awaitUpgrade()
	f.runCommand("protect survey:notes")
	f.requireOutput("version 2", "cat survey:table --snapshot 1")
	f.requireExit(exitDenied, "unprotect survey:table") // It releases only the second version.
	f.waitForDeletion("survey:table")
	f.requireExit(exitDenied, "cat survey:table --snapshot 1")
}

// Version 1 deletes the only stripe of a store while that is down, and one disk of that store stays unmounted.
//
// Bugs: upgrade_fails_disks_with_pending_deletions, narrowing_ignores_deletions_queued_by_version_1.
func testQueuedDeletionsOutlastUpgrade(f fixture, awaitUpgrade func()) {
	stripeID := f.saveWideStripe(files{"a": generateContent(2_000_000)})
	paths := f.listFragmentFiles(outsideSite, stripeID)
	f.killTargets(outsideSite + "-store")
	f.runCommand("unprotect survey:")
	f.waitUntil("the other stores have deleted", func() bool { return len(f.listFragmentFiles("*", stripeID)) == len(paths) })
	mountPoint := filepath.Join(paths[0], "../../..")
	remountDisk := f.moveAside(mountPoint)
	f.requireNoError(os.Mkdir(mountPoint, 0o700))
	awaitUpgrade()
	time.Sleep(5 * time.Second) // The leader summarizes the stripes of version 1.
	require.Contains(f.t, f.requireExit(exitUnavailable, "protect survey: --region north --timeout 10s"), outsideSite)

	remountDisk()
	f.waitUntil("the store has deleted, and has no failed disk", func() bool {
		return len(f.listFragmentFiles("*", stripeID)) == 0 &&
			f.countDisks(outsideSite, func(disk diskStatus) bool { return disk.State != "up" }) == 0
	})
}

func TestStateOfVersion2(t *testing.T) {
	f := startRelease(t, 2)
	runStagedCases(f, []func(){f.upgradeSites}, testProjectLinkKeepsItsRegion, testRestoreOfVersion2ReusesNoSnapshotID)
}

// Bug: upgrade_drops_region_of_project_link.
func testProjectLinkKeepsItsRegion(f fixture, awaitUpgrade func()) {
	f.publishFiles(files{"waves/1/patients": "first wave"})
	f.setLink("current", "waves/1")
	f.runCommands("project create study", "project add study survey:current --links content", "protect study: --region north")
	awaitUpgrade()
	f.writeFiles(files{"waves/2/patients": "second wave"})
	f.setLink("current", "waves/2")
	f.runCommand("protect survey:current")
	require.Equal(f.t, "north", f.getEntry("survey:waves/2/patients").Region)
}

// A protect is retrying while the restored cores start.
//
// Bug: restore_of_earlier_version_reuses_snapshot_id.
func testRestoreOfVersion2ReusesNoSnapshotID(f fixture, awaitUpgrade func()) {
	f.protectFiles(files{"a": "first"})
	backupPath := f.takeBackup()
	awaitUpgrade()
	snapshotID := f.protectFiles(files{"a": "second"})
	f.writeFiles(files{"a": "third"})
	f.killTargets(f.listNodes("core")...)
	protect := f.startCommand("protect survey:")
	f.restoreWithoutReplicas(backupPath)
	protect.waitForResult() // It is refused if it precedes the confirmation.
	require.Greater(f.t, f.protectFiles(nil), snapshotID)
	f.requireExit(exitDenied, "cat survey:a --snapshot", snapshotID)
}
