package regressions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAbsences(t *testing.T) {
	topology := newTopology(6, "north=1234")
	topology.RepairGracePeriod = "10s"
	runInVirtualTime(t, topology, testRunningStoreIsNotDeclaredLost, testLaterBookingKeepsRunningAbsence,
		testUnrelatedLossPermitsAbsence)
}

func TestCancelledLeaves(t *testing.T) {
	runInVirtualTime(t, newTopology(6), testResumeCancelsLeaveBeforeWindow, testResumeCancelsLeaveDuringWindow,
		testLateLeaveDoesNotOverrideResume)
}

// saveStripe protects one file, and returns the administrator of the last site of its stripe.
func (f fixture) saveStripe() (holder fixture) {
	f.protectFiles(files{"a": generateContent(100_000)})
	sites := f.getLastStripe().listSites()
	return f.asAdmin(sites[len(sites)-1])
}

func (f fixture) requireSiteState(site, expected string, duration time.Duration) {
	f.t.Helper()
	checkThroughout(duration, func() { require.Equal(f.t, expected, f.getStatus().getSiteState(site)) })
}

// Bug: running_store_declared_lost_while_away.
func testRunningStoreIsNotDeclaredLost(f fixture) {
	holder := f.saveStripe()
	holder.runCommand("site away --for 1h", holder.site)
	require.NotZero(f.t, holder.tryCommand("node declare-lost store").ExitCode) // It waits for the store's timeout.
	holder.runCommand("site resume", holder.site)
}

// Bug: later_booking_ends_running_absence.
func testLaterBookingKeepsRunningAbsence(f fixture) {
	holder := f.saveStripe()
	holder.runCommand("site away --for 48h", holder.site)
	f.killTargets(holder.site)
	holder.requireExit(exitFailure, "site away --for 4h --start +30d", holder.site)
	f.requireSiteState(holder.site, "away", 30*time.Second)
	require.Zero(f.t, f.getStatus().Repair.RepairedGroupCount)
	f.startTargets(holder.site)
	holder.runCommand("site resume", holder.site)
}

// Two groups of a stripe in north have no target.
//
// Bug: unrepairable_group_blocks_every_absence.
func testUnrelatedLossPermitsAbsence(f fixture) {
	f.protectFiles(files{"a": "content"}, "--region", "north")
	f.addSite("site07") // It shares no stripe with the lost stores.
	f.killTargets("site03-store", "site04-store")
	f.declareStoreLost("site03")
	f.declareStoreLost("site04")
	f.asAdmin("site07").runCommand("site away site07 --for 1h --start +30d")
}

// departureDuration exceeds the time in which a site without fragments leaves.
const departureDuration = 20 * time.Second

// Bug: resume_does_not_cancel_leave.
func testResumeCancelsLeaveBeforeWindow(f fixture) {
	admin := f.asAdmin("site06")
	admin.runCommand("site away site06 --for 2h --start +30d")
	f.killTargets("site02-gateway") // The resharing waits for this holder, and the leave for the resharing.
	admin.requireExit(exitUnavailable, "site leave site06 --timeout 2s")
	require.Equal(f.t, "draining", f.getStatus().getSiteState("site06"))
	admin.runCommand("site resume site06")
	f.startTargets("site02-gateway")
	f.requireSiteState("site06", "up", departureDuration)
	admin.runCommand("site resume site06") // This cancels the window.
}

// Bug: timed_out_leave_overrides_resume.
func testLateLeaveDoesNotOverrideResume(f fixture) {
	leader, follower := f.chooseFollower(accessGroup)
	admin := f.asAdmin(follower.site)
	f.cutLink(admin.site, leader)
	admin.requireExit(exitUnavailable, "site leave --timeout 3s", admin.site)
	admin.runDuringOutage(func() { admin.runCommand("site resume", admin.site) })
	require.NotContains(f.t, []string{"draining", "lost"}, f.asUser(leader).getStatus().getSiteState(admin.site))
	f.waitForStatus("the site is up", func(s status) bool { return s.getSiteState(admin.site) == "up" })
}

// Bug: resume_during_absence_keeps_leave.
func testResumeCancelsLeaveDuringWindow(f fixture) {
	holder := f.saveStripe()
	holder.runCommand("site away --for 1h", holder.site)
	holder.requireExit(exitUnavailable, "site leave --timeout 2s", holder.site)
	holder.runCommand("site resume", holder.site)
	f.requireSiteState(holder.site, "up", departureDuration)
}

// The leave waits, because the federation needs five sites.
//
// Bug: resume_cannot_cancel_leave_of_declared_lost_site.
func TestResumeCancelsTheLeaveOfALostSite(t *testing.T) {
	runInVirtualTime(t, newTopology(5), func(f fixture) {
		holder := f.saveStripe()
		f.declareSiteLost(holder.site)
		holder.requireExit(exitUnavailable, "site leave --timeout 5s", holder.site)
		f.startTargets(holder.site)
		holder.runCommand("site resume", holder.site)
		f.waitForStatus("the site is up", func(s status) bool { return s.getSiteState(holder.site) == "up" })
	})
}
