package regressions

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/server/store/disk"
)

// takeBackup returns the path of a new backup.
func (f fixture) takeBackup(flags ...any) string {
	path := filepath.Join(f.t.TempDir(), "backup")
	f.asAdmin(f.site).runCommand("core backup", append(flags, path)...)
	return path
}

func (f fixture) resetCores(sites ...string) {
	for _, site := range sites {
		f.killTargets(site + "-core")
	}
	for _, site := range sites {
		f.asAdmin(site).runCommand("core reset --config", f.getConfigPath(site, "core"))
	}
}

const restoreCommand = "core restore --config"

// restoreBackup follows the runbook past every refusal, while the replicas of the cores survive.
func (f fixture) restoreBackup(path string, absentSites ...string) {
	f.resetCores(f.listSites()...)
	f.startFromBackup(path, absentSites)
}

// restoreWithoutReplicas is restoreBackup after the loss of all later metadata.
func (f fixture) restoreWithoutReplicas(path string, absentSites ...string) {
	f.resetCores(f.listSites()...)
	for _, replica := range f.matchPaths(f.getSitePath("*", "*/core/raft.reset-*")) {
		f.requireNoError(os.RemoveAll(replica))
	}
	f.startFromBackup(path, absentSites, "--source-only") // The cores also have backups of their own.
}

func (f fixture) startFromBackup(path string, absentSites []string, flags ...any) {
	f.asAdmin(f.site).runCommand("core restore --allow-data-loss", append(flags, path, "--config", f.getConfigPath(f.site, "core"))...)
	for _, site := range f.listSites() {
		if !slices.Contains(absentSites, site) {
			f.startTargets(site + "-core")
		}
	}
	for _, site := range restoretest.ConfirmSites(f.t, f.Federation, absentSites...) {
		f.startTargets(site) // A case may have stopped an agent.
		f.asUser(site).retryCommand("restore confirm --keep-sharing")
	}
	f.waitForStatus("the stripes are confirmed", func(s status) bool {
		return s.Stripes.Unconfirmed == 0 && (s.DurableWritesReady || len(s.Sites) < 5)
	})
}

// runAcrossRestore has three events: a backup, the end of the retention period, and a restore with time for repairs.
func runAcrossRestore(t *testing.T, restore func(fixture, string, ...string), cases ...stagedCase) {
	runInVirtualTime(t, withShortRetention(newTopology(5, northOf4Sites)), func(f fixture) {
		var backupPath string
		runStagedCases(f, []func(){
			func() { backupPath = f.takeBackup() },
			func() { time.Sleep(retentionPeriod + 4*time.Second) },
			func() {
				restore(f, backupPath)
				time.Sleep(repairDuration)
			},
		}, append([]stagedCase{
			testRestoreKeepsNamedFile, testRestoreKeepsNarrowing, testRestoreReusesNoSnapshotID, testAuditHasReadThroughLaterProject,
			testRepairKeepsToRestoredPathRegion, testRepairKeepsToRestoredCollectionRegion, testRepairKeepsToRegionOfDuplicate,
		}, cases...)...)
	})
}

func TestRestoreWithReplicas(t *testing.T) { runAcrossRestore(t, fixture.restoreBackup) }

func TestRestoreWithoutReplicas(t *testing.T) {
	runAcrossRestore(t, fixture.restoreWithoutReplicas, testNarrowingWaitsForPreservedFragments,
		testRecoveredStripeWithLaterFileIsErased, testRecoveredStripeIsErased)
}

// Bug: restore_drops_named_file_from_project.
func testRestoreKeepsNamedFile(f fixture, awaitEvent func()) {
	f.publishFiles(files{"a": "first", "b": "unchanged"})
	f.runCommands("project create study", "project add study survey:a survey:b")
	awaitEvent()
	f.writeFiles(files{"a": "second"})
	f.runCommand("project update study")
	awaitEvent()
	awaitEvent()
	f.runCommand("project update study")
	require.Equal(f.t, []string{"a", "b"}, f.listItems())
}

// Bug: restore_forgets_narrowing.
func testRestoreKeepsNarrowing(f fixture, awaitEvent func()) {
	f.publishFiles(files{"patients/a": "first"})
	awaitEvent()
	f.runCommand("protect survey:patients --region north")
	awaitEvent()
	awaitEvent()
	f.protectFiles(files{"patients/b": "second"})
	require.Equal(f.t, "north", f.getEntry("survey:patients/b").Region)
	f.requireNothingOutside(f.getLastStripe().ID)
}

// Bug: restore_reuses_snapshot_id.
func testRestoreReusesNoSnapshotID(f fixture, awaitEvent func()) {
	f.protectFiles(files{"a": "version 1"})
	awaitEvent()
	snapshotID := f.protectFiles(files{"a": "version 2"})
	awaitEvent()
	awaitEvent()
	require.Greater(f.t, f.protectFiles(files{"a": "version 3"}), snapshotID)
}

// Bug: audit_omits_reads_after_restore_by_path.
func testAuditHasReadThroughLaterProject(f fixture, awaitEvent func()) {
	f.publishFiles(files{"a": "a", "secret": "secret"})
	awaitEvent()
	f.runCommands("project create study", "project add study survey:", "grant study researcher@site03")
	f.asUser("site03").downloadProject()
	awaitEvent()
	awaitEvent()
	type record struct{ User, Action string }
	require.Contains(f.t, listRows[record](f, "audit survey:secret"), record{"researcher@site03", "fetch"})
}

// narrowAfterBackup runs narrow after the copy of "scratch" has expired, so that no later stripe replaces stripeID in full.
func (f fixture) narrowAfterBackup(stripeID uint64, awaitEvent, narrow func()) {
	f.t.Helper()
	awaitEvent()
	f.runCommand("unprotect survey:scratch")
	awaitEvent()
	narrow()
	f.requireNothingOutside(stripeID)
	awaitEvent()
	f.requireNothingOutside(stripeID)
}

// Bugs: restore_regenerates_narrowed_data_outside_region, restore_regenerates_path_outside_region_of_agent.
func testRepairKeepsToRestoredPathRegion(f fixture, awaitEvent func()) {
	stripeID := f.saveWideStripe(files{"patients/a": generateContent(200_000), "scratch": "scratch"})
	f.narrowAfterBackup(stripeID, awaitEvent, func() { f.runCommand("protect survey:patients --region north") })
	f.runCommand("protect survey:")
}

// Bug: restore_regenerates_outside_region_of_agent.
func testRepairKeepsToRestoredCollectionRegion(f fixture, awaitEvent func()) {
	stripeID := f.saveWideStripe(files{"patients": generateContent(200_000), "scratch": "scratch"})
	f.narrowAfterBackup(stripeID, awaitEvent, func() { f.publishFiles(nil, "--region", "north") })
}

// Bug: restore_regenerates_narrowed_duplicate_outside_region.
func testRepairKeepsToRegionOfDuplicate(f fixture, awaitEvent func()) {
	content := generateContent(200_000)
	stripeID := f.saveWideStripe(files{"original": content, "scratch": "scratch"})
	f.protectFiles(files{"patients/a": content})
	f.narrowAfterBackup(stripeID, awaitEvent, func() { f.runCommand("protect survey:patients --region north") })
}

// The collection follows the backup, and its agent restarts.
//
// Bug: region_confirmed_despite_preserved_fragments.
func testNarrowingWaitsForPreservedFragments(f fixture, awaitEvent func()) {
	f = f.asUser(partnerSite)
	awaitEvent()
	stripeID := f.saveWideStripe(files{"table": "content"})
	awaitEvent()
	f.killTargets(partnerSite + "-agent")
	awaitEvent()
	f.tryCommand("publish --name survey --region north --timeout 5s", f.getPath(""))
	require.NotEmpty(f.t, f.listFragmentFiles(outsideSite, stripeID))
	f.requireExit(exitUnavailable, "protect survey: --region north --timeout 5s")
}

// recoverCompaction compacts two stripes of the backup and laterFiles into one, which the restore recovers. It then
// deletes one of that stripe's copies, and returns its ID.
func (f fixture) recoverCompaction(awaitEvent func(), laterFiles files) (stripeID uint64) {
	f.protectFiles(files{"kept": generateContent(300_000)})
	f.protectFiles(files{"released": generateContent(300_000)})
	awaitEvent()
	awaitEvent()
	f.protectFiles(laterFiles)
	f.runCommand("compact survey")
	stripeID = f.getLastStripe().ID
	awaitEvent()
	require.NotEmpty(f.t, f.listFragmentFiles("*", stripeID))
	f.runCommand("unprotect survey:released")
	f.waitForDeletion("survey:released")
	return stripeID
}

// It follows the release of the restore.
//
// Bug: recovered_stripe_is_never_erased.
func testRecoveredStripeIsErased(f fixture, awaitEvent func()) {
	stripeID := f.recoverCompaction(awaitEvent, nil)
	f.runCommand("compact survey --timeout 20s")
	require.Empty(f.t, f.listFragmentFiles("*", stripeID))
}

// Bug: recovered_stripe_with_later_file_is_not_erased.
func testRecoveredStripeWithLaterFileIsErased(f fixture, awaitEvent func()) {
	stripeID := f.recoverCompaction(awaitEvent, files{"later": generateContent(300_000)})
	require.Contains(f.t, f.requireExit(exitUnavailable, "compact survey --timeout 5s"), "stripe approve-release")
	restoreID := f.getStatus().Restore.ID
	for _, site := range f.listSites() {
		f.asAdmin(site).tryCommand("stripe approve-release", restoreID) // The last ones are not needed.
	}
	f.runCommand("compact survey --timeout 20s")
	require.Empty(f.t, f.listFragmentFiles("*", stripeID))
}

// The only stripe has lost every fragment, and the cores fail while the stores' rebuilds have created their files.
//
// Bugs: restore_counts_unfinished_fragments, restore_counts_abandoned_fragments.
func TestRestoreCountsNoUnfinishedFragment(t *testing.T) {
	topology := newTopology(5)
	topology.RoundTripMS = new(200.0)
	runInVirtualTime(t, topology, func(f fixture) {
		f.protectFiles(files{"a": generateContent(100_000)})
		f.removePath("")
		backupPath := f.takeBackup()
		for _, path := range f.listFragmentFiles("*", "*") {
			f.requireNoError(os.Remove(path))
		}
		fsck := f.asAdmin(f.site).startCommand("fsck")
		f.catchMoment("two stores rebuild", func() bool {
			return len(slices.DeleteFunc(f.listSites(), func(site string) bool { return len(f.listFragmentFiles(site, "*")) == 0 })) >= 2
		})
		f.pauseTargets(f.listNodes("core")...)
		fsck.interrupt()
		f.resetCores(f.listSites()...)
		requireRefusal := func() {
			refusal := f.asAdmin(f.site).requireExit(exitFailure, restoreCommand, f.getConfigPath(f.site, "core"), backupPath)
			require.Contains(f.t, refusal, "1 of its stripes have been deleted")
			require.NotEmpty(f.t, f.listFragmentFiles("*", "*"), "the rebuilds have ended")
		}
		requireRefusal()

		f.killTargets(f.listNodes("store")...)
		for _, path := range f.listFragmentFiles("*", "*") { // Earlier releases rebuilt under the final names.
			f.requireNoError(os.Rename(path, strings.TrimSuffix(path, disk.ReplacementSuffix)))
		}
		f.startTargets(f.listNodes("store")...)
		time.Sleep(8 * time.Second)
		requireRefusal()
	})
}
