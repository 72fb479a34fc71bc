package regressions

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// waitUntilStale exceeds the 15 s after which the site's replica of group serves no lookup, and requires that it still lags.
func (f fixture) waitUntilStale(group int, leader string) {
	f.t.Helper()
	time.Sleep(17 * time.Second)
	require.Less(f.t, f.listGroups(f.site)[group].AppliedIndex, f.listGroups(leader)[group].AppliedIndex)
}

func TestOneBrokenLink(t *testing.T) {
	runInVirtualTime(t, newTopology(5), testLookupShowsOwnProtect, testStaleAccessListsCurrentItems,
		testStaleShardReportsNoAbsence, testStaleCoreRefusesThirdAbsence, testStatusOfStaleCore)
}

// Bug: lookup_misses_own_protect.
func testLookupShowsOwnProtect(f fixture) {
	leader, f := f.chooseFollower(shardGroup)
	defer f.stallAgentCalls(f.site)() // The agent changes to another core before the cut.
	f.protectFiles(files{"table": "first", "original": "second version"})
	f.cutLink(f.site, leader)
	f.removePath("original")
	f.writeFiles(files{"table": "second version", "added": "first"}) // An upload would last until the replica is stale.
	f.runCommand("protect survey:")
	require.Equal(f.t, []entry{
		{Path: "added", State: "current", Region: "valley", Size: 5, Durable: true},
		{Path: "table", State: "current", Region: "valley", Size: 14, Durable: true},
	}, listRows[entry](f, "ls survey:"))
	f.healLinks()
}

// The earlier version of a project loses its items after a delay, so a stale replica must stop listing it before.
//
// Bug: stale_access_lists_pruned_items.
func testStaleAccessListsCurrentItems(f fixture) {
	leader, reader := f.chooseFollower(accessGroup)
	f = f.asUser(leader)
	f.shareFiles(files{"a": "first", "b": "first"})
	f.runCommand("grant study", sim.GetUser(reader.site))
	require.Equal(f.t, []string{"a", "b"}, reader.listItems())
	f.cutLink(reader.site, leader)
	f.writeFiles(files{"a": "second"})
	f.runCommand("project update study")
	reader.waitUntilStale(accessGroup, leader)
	items := listRows[entry](reader, "ls -r study:")
	require.Len(f.t, items, 2)
	require.Equal(f.t, len("second"), items[0].Size)
	f.healLinks()
}

// Bug: stale_shard_reports_absent_path.
func testStaleShardReportsNoAbsence(f fixture) {
	leader, f := f.chooseFollower(shardGroup)
	f.publishFiles(files{"a": "first"})
	second := f
	second.profile = f.profile + "-second"
	second.runCommand("login --token-file", f.writeTemporaryFile(f.asAdmin(f.site).runCommand("user add researcher --existing")))
	f.cutLink(f.site, leader)
	f.publishFiles(files{"b": "second"})
	f.waitUntilStale(shardGroup, leader)
	result := second.tryCommand("stat survey:b --timeout 20s")
	require.Contains(f.t, []int{0, exitUnavailable}, result.ExitCode, "%s", result.Stderr)
	f.healLinks()
}

// Bug: stale_core_accepts_third_absence.
func testStaleCoreRefusesThirdAbsence(f fixture) {
	leader, follower := f.chooseFollower(durabilityGroup)
	f = f.asUser(leader) // The owner's site takes no group.
	f.protectFiles(files{"a": "content"})
	holders := slices.DeleteFunc(f.getLastStripe().listSites(), func(site string) bool { return site == follower.site })
	f.cutLink(follower.site, leader)
	f.killTargets(holders[1]+"-store", holders[2]+"-store")
	f.waitForStatus("a stripe has no margin", func(s status) bool { return s.Stripes.ByMargin[0] > 0 })
	follower.waitUntilStale(durabilityGroup, leader)
	require.Contains(f.t, f.asAdmin(follower.site).requireExit(exitFailure, "site away --for 48h", follower.site), holders[1])
	f.startTargets(holders...)
	f.healLinks()
	f.waitForDurableWrites()
}

// Bugs: one_broken_link_makes_status_deny_majority, one_broken_link_hides_site_warnings.
func testStatusOfStaleCore(f fixture) {
	leader, f := f.chooseFollower(durabilityGroup)
	expectedCount := f.getStatus().Stripes.Total + 1
	f.cutLink(f.site, leader)
	f.protectFiles(files{"a": "content"})
	require.NotContains(f.t, f.asAdmin(f.site).runCommand("status"), "cannot reach a majority")
	require.True(f.t, f.getStatus().DurableWritesReady)
	require.Equal(f.t, expectedCount, f.getStatus().Stripes.Total)

	f.waitUntilStale(durabilityGroup, leader)
	f.killTargets(f.site + "-gateway")
	f.requireNoError(f.WipeDisk(f.site, f.listFragmentDisks(f.site)[0].ID))
	for _, site := range []string{f.site, f.chooseSite(f.site, leader)} {
		f.pollUntil(time.Second, 30*time.Second, "the status at "+site+" names the disk and the gateway", func() bool {
			current := f.asUser(site).getStatus()
			return current.getWarning("disk_failed") != "" && current.getWarning("node_down") != ""
		})
	}
}
