package regressions

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// In these federations the owner's site takes no group of a stripe in valley, so site05 gets one.
const (
	northOf4Sites = "north=1234"
	outsideSite   = "site05"
)

func TestNarrowings(t *testing.T) {
	runInVirtualTime(t, newTopology(5, northOf4Sites), testRepeatedNarrowingMovesRenamedFile, testRepublishAtNewRootKeepsRegions,
		testSavedPathBeneathLinkIsNarrowed, testRepeatedProtectMovesLinkTarget, testNarrowingWaitsForRemovedDisk)
}

// saveWideStripe protects contents in valley, and returns the ID of their stripe.
func (f fixture) saveWideStripe(contents files) uint64 {
	f.t.Helper()
	f.protectFiles(contents)
	stripeID := f.getLastStripe().ID
	require.NotEmpty(f.t, f.listFragmentFiles(outsideSite, stripeID))
	return stripeID
}

func (f fixture) requireNothingOutside(stripeID uint64) {
	f.t.Helper()
	require.Empty(f.t, f.listFragmentFiles(outsideSite, stripeID))
}

// Bug: repeated_narrowing_skips_moved_file.
func testRepeatedNarrowingMovesRenamedFile(f fixture) {
	f.publishFiles(files{"restricted/consent": "consent"})
	f.runCommand("protect survey:restricted --region north")
	stripeID := f.saveWideStripe(files{"inbox/patients": "patients", "inbox/notes": "notes"})
	f.requireNoError(os.Rename(f.getPath("inbox/patients"), f.getPath("restricted/patients")))
	f.runCommand("protect survey:restricted --region north")
	f.requireNothingOutside(stripeID)
}

// Bug: republish_at_new_root_skips_narrowing.
func testRepublishAtNewRootKeepsRegions(f fixture) {
	stripeID, firstRoot, secondRoot := f.saveWideStripe(files{"patients": "patients"}), f.getPath(""), f.getPath("")+"-moved"
	f.runCommand("unpublish survey")
	f.requireNoError(os.Rename(firstRoot, secondRoot))
	f.runCommand("publish --name survey --region north", secondRoot)
	f.requireNothingOutside(stripeID)
	f.runCommand("unpublish survey")
	f.requireNoError(os.Rename(secondRoot, firstRoot))
	f.requireExit(exitPlacement, "publish --name survey --region valley", firstRoot)
}

// Bug: saved_path_beneath_link_cannot_be_narrowed.
func testSavedPathBeneathLinkIsNarrowed(f fixture) {
	f.saveWideStripe(files{"data/patients/table": "first"})
	f.setLink("data", "run1")
	f.writeFiles(files{"run1/patients/table": "second"})
	f.requireExit(exitDenied, "protect survey:data/patients --region north")
	f.runCommand("protect survey:run1/patients --region north")
	require.Equal(f.t, "north", listRows[entry](f, "find survey: --snapshot 1")[0].Region)
}

// Bug: interrupted_protect_leaves_link_target_outside_region.
func testRepeatedProtectMovesLinkTarget(f fixture) {
	for index, target := range []string{"survey:patients", "study:"} {
		f := f.withSuffix(index)
		f.publishFiles(files{"patients/README": "restricted"})
		f.runCommand("protect survey:patients --region north")
		f.saveWideStripe(files{"objects/scan": "scan"})
		f.setLink("patients/scan", "../objects/scan")
		f.shareFiles(nil)
		f.pauseTargets("site03-store")
		f.requireExit(exitUnavailable, "protect --timeout 2s "+target)
		f.resumeTargets("site03-store")
		f.retryCommand("protect " + target)
		require.Equal(f.t, "north", f.getEntry("survey:objects/scan").Region)
	}
}

// detachDisk unmounts a disk of site with a fragment of the last stripe, and waits for that fragment's repair.
func (f fixture) detachDisk(site string) (detached fragment) {
	detached = f.getLastStripe().listFragments(site)[0]
	f.moveAside(f.getDiskPath(detached))
	f.waitUntil("the fragment is rebuilt", func() bool { return !slices.Contains(f.getLastStripe().Fragments, detached) })
	return detached
}

// Bug: narrowing_ignores_removed_disk.
func testNarrowingWaitsForRemovedDisk(f fixture) {
	f.saveWideStripe(files{"a": generateContent(100_000)})
	diskID := f.detachDisk(outsideSite).Disk
	f.asAdmin(outsideSite).retryCommand("disk remove", diskID)
	require.Contains(f.t, f.requireExit(exitUnavailable, "protect survey: --region north --timeout 10s"), "--erased")
}

// North is inside union, until site07 joins only north.
func TestSiteJoinsAnInnerRegion(t *testing.T) {
	runInVirtualTime(t, newTopology(6, "union=23456", "north=3456"), func(f fixture) {
		runStagedCases(f, []func(){
			func() { f.addSite("site07", "north") },
			func() { f.declareSiteLost("site06") },
		}, testForeignCopyIsInsideOuterRegion, testPublishDoesNotWidenAfterJoin, testRepairAvoidsLaterSite)
	})
}

// Bug: foreign_check_ignores_region_exclusions.
func testForeignCopyIsInsideOuterRegion(f fixture, awaitEvent func()) {
	f.shareFiles(files{"a": "content"})
	f.runCommands("protect survey:a --region north", "protect survey: --region union", "grant study researcher@site02 --role manager")
	awaitEvent()
	f.asUser(partnerSite).runCommand("protect study: --region union")
	awaitEvent()
}

// Bug: publish_widens_region_after_site_join.
func testPublishDoesNotWidenAfterJoin(f fixture, awaitEvent func()) {
	f.publishFiles(files{"a": "content"}, "--region", "union")
	f.runCommand("protect survey: --region north")
	awaitEvent()
	f.tryCommand("publish --name survey --region north", f.getPath("")) // A refusal is permitted too.
	for index := range 4 {
		f.writeFiles(files{fmt.Sprint(index): generateContent(100_000)})
		f.runCommand("protect survey:")
	}
	f.runCommand("compact survey")
	require.Empty(f.t, f.listFragmentFiles("site07", "*"))
	awaitEvent()
}

// Bug: later_site_receives_group_outside_region.
func testRepairAvoidsLaterSite(f fixture, awaitEvent func()) {
	f.publishFiles(files{"patients/north/a": "content"})
	f.runCommands("protect survey:patients/north --region north", "protect survey:patients --region union")
	awaitEvent()
	awaitEvent()
	checkThroughout(repairDuration, func() { require.Empty(f.t, f.listFragmentFiles("site07", "*")) })
}
