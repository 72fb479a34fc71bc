package regressions

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
)

// laterSite joins after the backup.
const laterSite = "site06"

// All sites of the backup are in both regions, and laterSite only in valley.
func TestRestoreWithoutALaterSite(t *testing.T) {
	runInVirtualTime(t, newTopology(5, "north=12345"), func(f fixture) {
		var backupPath string
		runStagedCases(f, []func(){
			func() {
				backupPath = f.takeBackup()
				f.addSite(laterSite)
			},
			func() { f.restoreWithoutReplicas(backupPath, laterSite) },
		}, testAuditNamesSiteLostInRestore, testRestoreKeepsLaterOfEqualRegions)
	})
}

// Bug: audit_omits_reads_after_restore.
func testAuditNamesSiteLostInRestore(f fixture, awaitEvent func()) {
	f.shareFiles(files{"secret": "secret"})
	awaitEvent()
	f.runCommand("grant study", sim.GetUser(laterSite))
	f.asUser(laterSite).runCommand("cat study:survey/secret")
	awaitEvent()
	require.Contains(f.t, f.requireExit(exitUnavailable, "audit survey --timeout 5s"), laterSite)
}

// Bug: restore_without_later_site_widens_region.
func testRestoreKeepsLaterOfEqualRegions(f fixture, awaitEvent func()) {
	f.publishFiles(files{"a": "content"})
	awaitEvent()
	f.publishFiles(nil, "--region", "north")
	awaitEvent()
	f.runCommand("protect survey:")
	require.Equal(f.t, "north", f.getEntry("survey:a").Region)
}

// recoverStripeAtLaterSite restores a stripe of north with a group at laterSite, which is stopped and no member any more.
// No other site has room for that group.
func (f fixture) recoverStripeAtLaterSite() {
	f.protectFiles(files{"kept": generateContent(300_000), "released": generateContent(300_000)}, "--region", "north")
	f.asAdmin("site04").runCommand("site set site04 --pledge 0")
	backupPath := f.takeBackup()
	f.addSite(laterSite, "north")
	f.runCommand("unprotect survey:released")
	f.waitForDeletion("survey:released")
	f.runCommand("compact survey")
	f.removePath("")
	f.restoreWithoutReplicas(backupPath, laterSite)
	f.killTargets(laterSite)
	require.True(f.t, f.hasGroup(laterSite))
}

// readmitLaterSite admits laterSite with its disks, but outside north.
func (f fixture) readmitLaterSite() {
	joining, site := f.asAdmin(laterSite), f.getSite(laterSite)
	joining.profile = filepath.Join(f.t.TempDir(), "admin")
	f.requireNoError(os.RemoveAll(f.getSitePath(laterSite, "config")))
	flags := []any{
		"--token-file", f.writeTemporaryFile(f.asAdmin(f.site).runCommand("site invite", laterSite)),
		"--config-dir", f.getSitePath(laterSite, "config"), "--host", site.Host,
	}
	for _, disk := range site.Disks {
		flags = append(flags, map[string]string{sim.HoldsFragments: "--disk", sim.HoldsMetadata: "--metadata-disk"}[disk.Holds], disk.Path)
	}
	type admission struct {
		RequestID string `json:"request_id"`
		Admitted  bool
	}
	request := decodeOutput[admission](joining, "site join --region valley --pledge 1GB --allow-shared-device", flags...)
	for approvers := f.listSites()[1:]; !request.Admitted; approvers = approvers[1:] {
		request = decodeOutput[admission](f.asAdmin(approvers[0]), "site approve", request.RequestID)
	}
}

// The nodes of the admitted site never start, so its group is due for repair after the grace period.
//
// Bug: readmitted_site_blocks_repair_of_recovered_stripe.
func TestGroupOfAReadmittedSiteIsRebuilt(t *testing.T) {
	topology := withShortRetention(newTopology(5, northOf4Sites))
	topology.RepairGracePeriod = "20s"
	runInVirtualTime(t, topology, func(f fixture) {
		f.recoverStripeAtLaterSite()
		f.readmitLaterSite()
		f.asAdmin("site04").runCommand("site set site04 --pledge 1GB")
		f.waitUntil("the group is rebuilt", func() bool { return !f.hasGroup(laterSite) })
	})
}

// The stripe needs the group during the admission, because two of its other stores are down.
//
// Bug: needed_group_stays_outside_region.
func TestNeededGroupLeavesAReadmittedSite(t *testing.T) {
	runInVirtualTime(t, withShortRetention(newTopology(5, northOf4Sites)), func(f fixture) {
		f.recoverStripeAtLaterSite()
		f.killTargets("site02-store", "site03-store")
		f.waitForStatus("no stripe is readable", func(s status) bool { return s.Stripes.Unreadable == s.Stripes.Total })
		f.readmitLaterSite()
		f.startTargets(laterSite+"-core", laterSite+"-gateway", laterSite+"-store")
		time.Sleep(3 * time.Second)
		f.startTargets("site02-store", "site03-store")
		f.asAdmin("site04").runCommand("site set site04 --pledge 1GB")
		f.waitUntil("the site has no fragment", func() bool { return len(f.listFragmentFiles(laterSite, "*")) == 0 })
		f.runCommand("cat survey:kept --source durable")
	})
}

// A repair moves a group to the owner's site and the restore forgets that, so that site's store keeps the files.
//
// Bug: second_store_takes_second_group.
func TestSecondStoreTakesNoSecondGroupAfterARestore(t *testing.T) {
	runInVirtualTime(t, newTopology(5), func(f fixture) {
		stripeID := f.saveWideStripe(files{"a": generateContent(100_000)})
		backupPath := f.takeBackup()
		f.declareStoreLost(outsideSite)
		f.waitUntil("the group has moved", func() bool { return f.hasGroup(ownerSite) })
		f.resetCores(f.listSites()...)
		f.asAdmin(f.site).runCommand(restoreCommand, f.getConfigPath(f.site, "core"), backupPath, "--allow-data-loss", "--source-only")
		f.killTargets(ownerSite + "-store")
		f.startTargets(append(f.listNodes("core"), outsideSite)...)
		restoretest.ConfirmEverything(f.t, f.Federation)
		f.waitForStatus("the stripe has its margin", func(s status) bool { return s.Stripes.ByMargin[2] == 1 })
		f.startTargets(ownerSite)
		f.waitForDurableWrites()
		require.False(f.t, f.hasGroup(ownerSite), "the kept group was adopted")

		f.asUser(partnerSite).withSuffix("later").protectFiles(files{"a": generateContent(2_000_000)}) // The first store becomes the fuller one.
		second := f.addStore(ownerSite)
		require.NotEmpty(f.t, f.listFragmentFiles(ownerSite, stripeID))
		f.declareStoreLost("site03")
		time.Sleep(repairDuration)
		f.requireOneGroup(stripeID, f.getSitePath(ownerSite), second.directory)
	})
}

// After the backup a store restarts and is cloned, and the administrator selects the clone.
//
// Bug: restore_undoes_node_select.
func TestRestoreKeepsTheSelectedCopyOfAStore(t *testing.T) {
	for name, restore := range map[string]func(fixture, string, ...string){
		"with replicas": fixture.restoreBackup, "without replicas": fixture.restoreWithoutReplicas,
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, newTopology(2), func(f fixture) {
				const store = ownerSite + "-store"
				getWarning := func() string { return f.getStatus().getWarning("duplicate_node") }
				isCloneSelected := func() bool {
					return strings.Contains(getWarning(), `store.toml" is refused`) &&
						f.countDisks(f.site, func(disk diskStatus) bool { return !strings.HasPrefix(disk.Path, f.GetCloneDirectory(store)) }) == 0
				}
				backupPath := f.takeBackup()
				f.killTargets(store)
				f.startTargets(store)
				time.Sleep(5 * time.Second)
				f.requireNoError(f.CloneNode(store), f.StartClone(store))
				f.waitUntil("the clone is refused", func() bool { return strings.Contains(getWarning(), `node.toml" is refused`) })
				f.asAdmin(f.site).runCommand(regexp.MustCompile(`node select store \w+ \w+`).FindString(getWarning()))
				f.waitUntil("the clone is selected", isCloneSelected)
				restore(f, backupPath)
				checkThroughout(20*time.Second, func() { require.NotContains(f.t, getWarning(), `node.toml" is refused`) })
				f.waitUntil("the clone is still selected", isCloneSelected)
			})
		})
	}
}

// Three of five sites are down during the restore, are declared lost, and then start again.
//
// Bug: lost_sites_hide_other_history.
func TestLostSitesDoNotRecoverTheirHistory(t *testing.T) {
	runInVirtualTime(t, newTopology(5), func(f fixture) {
		survivors, lostSites, member := f.listSites()[:2], f.listSites()[2:], f.asUser("site03")
		f.shareFiles(files{"a": "content"})
		f.runCommands("protect survey:", "grant study researcher@site03")
		time.Sleep(time.Second)
		f.killTargets(lostSites...)
		backupPath := f.takeBackup("--allow-stale")
		f.resetCores(survivors...)
		f.asAdmin(f.site).runCommand(restoreCommand, f.getConfigPath(f.site, "core"), backupPath,
			"--allow-data-loss", "--without-site", strings.Join(lostSites, ","))
		f.startTargets(survivors...)
		restoretest.ConfirmEverything(f.t, f.Federation, lostSites...)
		f.runCommand("revoke study researcher@site03")
		for _, site := range lostSites {
			f.declareSiteLost(site)
		}
		f.startTargets(lostSites...)
		time.Sleep(15 * time.Second)
		for _, site := range lostSites {
			require.NotZero(f.t, f.asAdmin(site).tryCommand("core recover --timeout 10s").ExitCode, site)
		}
		require.Empty(f.t, member.tryCommand("cat study:survey/a --timeout 10s").Stdout)
	})
}

// The spare with the mirror of a failed metadata disk is unmounted during the reset.
//
// Bug: reset_replica_returns_from_spare.
func TestResetSupersedesTheReplicaOnAnAbsentSpare(t *testing.T) {
	runInVirtualTime(t, newTopology(1), func(f fixture) {
		backupPath, admin := f.takeBackup(), f.asAdmin(f.site)
		listSpareLogs := func() []string { return f.matchPaths(f.getSitePath(f.site, "disk*/core/raft/log")) }
		f.moveAside(f.getSitePath(f.site, "metadata2"))
		f.waitUntil("a spare has the mirror", func() bool {
			return len(listSpareLogs()) > 0 && strings.Contains(admin.runCommand("core status --json"), `"mirror_count":2`)
		})
		f.killTargets(f.site + "-core")
		remountSpare := f.moveAside(strings.TrimSuffix(listSpareLogs()[0], "/core/raft/log"))
		f.resetCores(f.site)
		remountSpare()
		admin.runCommand(restoreCommand, f.getConfigPath(f.site, "core"), backupPath, "--allow-data-loss")
	})
}
