package regressions

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

func TestRestartedCores(t *testing.T) {
	runInVirtualTime(t, newTopology(3), testAuditReportsRollbackAfterRead, testRecoverReportsItsGroups)
}

// Bug: audit_omits_last_second_after_rollback.
func testAuditReportsRollbackAfterRead(f fixture) {
	f = f.asUser("site03")
	f.publishFiles(files{"a": "a", "secret": "s"})
	f.runCommand("cat survey:a")
	imageDirectory := f.t.TempDir()
	changeMetadataDisks := func(changeDisk func(sim.Disk, string) error) {
		for _, disk := range f.getSite(f.site).Disks {
			if disk.Holds == sim.HoldsMetadata {
				f.requireNoError(changeDisk(disk, filepath.Join(imageDirectory, disk.ID)))
			}
		}
	}
	changeMetadataDisks(sim.Disk.SaveImage)
	time.Sleep(2 * time.Second)
	f.runCommand("cat survey:secret")
	f.killTargets(f.site)
	changeMetadataDisks(sim.Disk.RevertToImage)
	f.startTargets(f.site)
	f.runCommand("cat survey:a")
	f.requireExit(exitCorrupt, "audit survey")
}

// Bug: recover_reports_no_change_after_recovery.
func testRecoverReportsItsGroups(f fixture) {
	f = f.asAdmin(partnerSite)
	f.killTargets(f.listNodes("core")...)
	f.startTargets(f.site + "-core")
	result := decodeOutput[struct {
		Groups []any `json:"recovered_groups"`
	}](f, "core recover")
	time.Sleep(time.Second)
	var expected []any
	for _, group := range f.listGroups(f.site) {
		require.True(f.t, group.Voting && !group.Recovering, "%+v", group)
		expected = append(expected, group.Group)
	}
	require.ElementsMatch(f.t, expected, result.Groups)
}

// Bug: moved_core_error_names_no_remedy.
func TestErrorOfAMovedCoreNamesTheRemedy(t *testing.T) {
	runInVirtualTime(t, newTopology(1), func(f fixture) {
		address, err := f.MoveNode(f.t.Context(), ownerSite, "core", "7500")
		f.requireNoError(err)
		f.asAdmin(ownerSite).runCommand("site set site01 --core-address", address)
		require.Contains(f.t, f.requireExit(exitUnavailable, "ls --timeout 10s"), "FEDSTORE_CORE_ADDRESSES")
	})
}

// The profile knows only the three cores that move, and not the one that has joined since.
//
// Bug: stale_profile_cannot_record_core_address.
func TestStaleProfileRecordsACoreAddress(t *testing.T) {
	runInVirtualTime(t, newTopology(3), func(f fixture) {
		admin, movedSites := f.asAdmin(partnerSite), f.listSites()
		idleProfile, imageDirectory := sim.Disk{Path: admin.profile}, filepath.Join(f.t.TempDir(), "profile")
		f.requireNoError(idleProfile.SaveImage(imageDirectory))
		movedCores := f.listNodes("core")
		f.addSite("site04")
		f.requireNoError(idleProfile.RevertToImage(imageDirectory))
		f.killTargets(movedCores...)
		for _, site := range movedSites {
			_, err := f.MoveNode(f.t.Context(), site, "core", "7500")
			f.requireNoError(err)
		}
		admin.runCommand("site set site02 --timeout 30s --core-address", f.getSite(partnerSite).Host+":7500")
	})
}
