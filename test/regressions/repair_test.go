package regressions

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/format/erasure"
)

// repairDuration exceeds the time in which the repair of a small stripe begins and ends.
const repairDuration = 15 * time.Second

func TestStoreDisks(t *testing.T) {
	runInVirtualTime(t, newTopology(5), testDamagedGroupDoesNotMarkStoreDown, testDiskOfStoppedStoreIsAdded,
		testMovedDisksAreServedPromptly)
}

func (f fixture) readLog(process string) string {
	log, err := os.ReadFile(filepath.Join(f.Directory, "logs", process+".log"))
	f.requireNoError(err)
	return string(log)
}

// A probe reads the first group after a random stripe ID, so a site that got its groups late is mostly asked for its first.
//
// Bug: one_damaged_group_marks_store_down.
func testDamagedGroupDoesNotMarkStoreDown(f fixture) {
	const site = "site05"
	writeStripes := func(stripeCount int) {
		for range stripeCount {
			f.protectFiles(files{"a": generateContent(1000)})
		}
	}
	f.asAdmin(site).runCommand("site set site05 --pledge 0")
	writeStripes(40)
	f.asAdmin(site).runCommand("site set site05 --pledge 100GiB")
	writeStripes(1)
	paths := f.listFragmentFiles(site, f.getLastStripe().ID)
	require.NotEmpty(f.t, paths)
	writeStripes(1)
	require.True(f.t, f.hasGroup(site))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		f.requireNoError(err)
		data[200] ^= 3
		f.requireNoError(os.WriteFile(path, data[:len(data)-1], 0o600))
	}
	checkThroughout(40*time.Second, func() { require.LessOrEqual(f.t, f.getStatus().Stripes.Degraded, 1) })
}

// Bug: disk_add_ignores_new_disk_of_stopped_store.
func testDiskOfStoppedStoreIsAdded(f fixture) {
	admin, exchanged := f.asAdmin("site03"), f.listFragmentDisks("site03")[3]
	waitForState := func(state string) {
		f.waitUntil("the disk is "+state, func() bool {
			return f.countDisks(admin.site, func(disk diskStatus) bool { return disk.Path == exchanged.Path && disk.State == state }) > 0
		})
	}
	f.killTargets("site03-store")
	f.requireNoError(f.WipeDisk(admin.site, exchanged.ID))
	waitForState("offline")
	admin.requireExit(exitUnavailable, "disk add --timeout 3s", exchanged.Path, "--config", f.getConfigPath(admin.site, "store"))
	f.startTargets("site03-store")
	waitForState("up")
}

// The new store starts before the old one is marked as down.
//
// Bug: moved_disks_wait_for_reconciliation.
func testMovedDisksAreServedPromptly(f fixture) {
	site := f.saveStripe().site
	var paths []string
	for _, disk := range f.listFragmentDisks(site) {
		paths = append(paths, disk.Path)
	}
	f.killTargets(site + "-store")
	f.addStore(site, paths...)
	f.pollUntil(time.Second, 45*time.Second, "the former store has no disk", func() bool {
		return f.countDisks(site, func(disk diskStatus) bool { return disk.Store != "second" }) == 0
	})
}

// The stripe has no margin while one of its sites loses a disk, and a second disk is absent during that repair.
//
// Bug: brief_disk_absence_marks_copy_lost.
func TestBriefDiskAbsenceLosesNoCopy(t *testing.T) {
	runInVirtualTime(t, newTopology(6), func(f fixture) {
		content := generateContent(100_000)
		f.protectFiles(files{"a": content})
		f.runCommand("unpublish survey")
		saved := f.getLastStripe()
		sites := saved.listSites()
		fragments, lostSites := saved.listFragments(sites[1]), sites[2:]
		f.killTargets(lostSites[0]+"-store", lostSites[1]+"-store")
		f.waitForStatus("the stripe has no margin", func(s status) bool { return s.Stripes.ByMargin[0] == 1 })
		f.requireNoError(f.WipeDisk(sites[1], fragments[0].Disk))
		f.pollUntil(time.Millisecond, 10*time.Second, "the disk has failed", func() bool {
			return strings.Contains(f.readLog(sites[1]+"-store"), "disk failed")
		})
		moveBack := f.moveAside(filepath.Join(f.getDiskPath(fragments[1]), "fragments"))
		time.Sleep(3 * time.Second)
		moveBack()
		time.Sleep(8 * time.Second)
		f.declareStoreLost(lostSites[0])
		f.declareStoreLost(lostSites[1])
		f.waitForStatus("the stripe is repaired", func(s status) bool { return s.Stripes.ByMargin[2] == 1 })
		require.True(f.t, content == f.runCommand("cat survey:a --snapshot 1"), "the content differs")
	})
}

// requireOneGroup requires that the fragment files in the disks of directories are of at most one group of a stripe.
func (f fixture) requireOneGroup(stripeID uint64, directories ...string) {
	f.t.Helper()
	groupIndexes := map[int]bool{}
	for _, directory := range directories {
		for _, path := range f.matchPaths(directory, "*", "fragments", "*", fmt.Sprint(stripeID)) {
			data, _ := os.ReadFile(path) // The store may be deleting it.
			if header, err := erasure.ParseHeader(data); err == nil {
				groupIndexes[header.GroupIndex] = true
			}
		}
	}
	require.LessOrEqual(f.t, len(groupIndexes), 1, "the groups are %v", groupIndexes)
}

// strandFragment makes outsideSite lose its group to the owner's site, and returns an old disk while that site is away.
// So the store keeps a fragment whose deletion is queued.
func (f fixture) strandFragment() (stripeID uint64) {
	stripeID = f.saveWideStripe(files{"a": generateContent(2_000_000)})
	fragments := f.getLastStripe().listFragments(outsideSite)
	remountDisk := f.moveAside(f.getDiskPath(fragments[0]))
	f.moveAside(f.getDiskPath(fragments[1]))
	f.waitUntil("the group has moved", func() bool { return f.hasGroup(ownerSite) && len(f.listFragmentFiles(outsideSite, stripeID)) == 0 })
	f.asAdmin(outsideSite).retryCommand("disk remove --erased", fragments[1].Disk)
	f.asAdmin(ownerSite).runCommand("site away site01 --for 1h")
	time.Sleep(3 * time.Second)
	remountDisk()
	f.waitUntil("the disk has returned", func() bool {
		return f.countDisks(outsideSite, func(disk diskStatus) bool { return disk.State == "up" }) == 3
	})
	time.Sleep(10 * time.Second)
	require.Len(f.t, f.listFragmentFiles(outsideSite, stripeID), 1)
	return stripeID
}

// The store that keeps the fragment is stopped, so that no reconciliation can delete it before the narrowing ends.
//
// Bug: kept_fragment_escapes_narrowing.
func TestNarrowingWaitsForAKeptFragment(t *testing.T) {
	runInVirtualTime(t, newTopology(5, northOf4Sites), func(f fixture) {
		stripeID := f.strandFragment()
		f.killTargets(outsideSite + "-store")
		f.asAdmin(ownerSite).runCommand("site resume site01")
		f.waitForStatus("the stripe has its margin", func(s status) bool { return s.DurableWritesReady && s.Stripes.ByMargin[2] == 1 })
		require.Contains(f.t, f.requireExit(exitUnavailable, "protect survey: --region north --timeout 10s"), outsideSite)
		f.startTargets(outsideSite)
		f.runCommand("protect survey: --region north")
		f.requireNothingOutside(stripeID)
	})
}

// Bug: kept_fragment_shares_site_with_second_group.
func TestSiteWithAKeptFragmentTakesNoSecondGroup(t *testing.T) {
	runInVirtualTime(t, newTopology(5), func(f fixture) {
		stripeID := f.strandFragment()
		second := f.addStore(outsideSite)
		f.declareStoreLost(partnerSite)
		time.Sleep(repairDuration)
		f.requireOneGroup(stripeID, f.getSitePath(outsideSite), second.directory)
	})
}

// The site with the removed disk is the only target for the group of a second lost site.
//
// Bug: detached_disk_keeps_second_group.
func TestSiteWithARemovedDiskTakesNoSecondGroup(t *testing.T) {
	runInVirtualTime(t, newTopology(5), func(f fixture) {
		f.saveWideStripe(files{"a": generateContent(100_000)})
		detached, admin := f.detachDisk(outsideSite), f.asAdmin(outsideSite)
		admin.retryCommand("disk remove", detached.Disk)
		f.declareSiteLost(outsideSite)
		f.waitUntil("the group has moved", func() bool { return !f.hasGroup(outsideSite) })
		f.startTargets(outsideSite)
		admin.retryCommand("site resume", outsideSite)
		f.declareSiteLost(partnerSite)
		f.waitUntil("the second group has moved", func() bool { return !f.hasGroup(partnerSite) })
		require.Equal(f.t, detached.Group, f.getLastStripe().listFragments(outsideSite)[0].Group)
	})
}

// The agent lacks 40% of the originals, so it reads them from partners whose repair budgets are 2 Mbit/s.
//
// Bugs: regeneration_exceeds_source_budget, paced_reads_time_out_regeneration.
func TestRegenerationKeepsToTheBudgetsOfItsSources(t *testing.T) {
	runInVirtualTime(t, newTopology(5), func(f fixture) {
		const budgetMbit = 2
		for stripeIndex := range 3 {
			contents := files{}
			for index := range 10 {
				contents[fmt.Sprint(stripeIndex, "/", index)] = generateContent(1_000_000)
			}
			f.protectFiles(contents)
		}
		for _, path := range f.matchPaths(f.getPath("*/[1368]")) {
			f.requireNoError(os.Remove(path))
		}
		f.publishFiles(nil)
		lostSite := f.getLastStripe().listSites()[0]
		sources := f.getLastStripe().listSites()[1:]
		for _, site := range sources {
			f.asAdmin(site).runCommand("site set", site, "--repair-mbit", budgetMbit)
		}
		f.killTargets(lostSite + "-store")
		f.waitForStatus("the stripes are degraded", func(s status) bool { return s.Stripes.Degraded > 0 })
		startTraffic, startTime := f.Backend.GetTraffic(), time.Now()
		f.declareStoreLost(lostSite)
		f.waitForStatus("the stripes are repaired", func(s status) bool {
			seconds := time.Since(startTime).Seconds() + 2 // A budget permits a burst.
			for _, site := range sources {
				sentBytes := f.Backend.GetTraffic()[site].SentBytes - startTraffic[site].SentBytes
				require.Less(f.t, float64(sentBytes)*8/1e6/seconds, 1.5*budgetMbit, "Mbit/s of %s", site)
			}
			return s.Stripes.Degraded == 0
		})
		require.NotContains(f.t, f.readLog("site01-agent"), "cannot regenerate")
	})
}
