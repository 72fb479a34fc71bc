package regressions

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/test/virtual"
)

// TestLateProposals has round trips that let a link stall between two log entries of one command.
func TestLateProposals(t *testing.T) {
	topology := newTopology(7)
	topology.RoundTripMS = new(100.0)
	runInVirtualTime(t, topology, testLateLinkKeepsLaterRelease, testLatePinKeepsLaterVersion, testLatePinKeepsRevert,
		testStalledPinKeepsRevert, testLateRemovalKeepsLaterItem, testCommittedAdditionIsNotReportedAsUnchanged)
}

func TestConcurrentCommands(t *testing.T) {
	runInVirtualTime(t, newTopology(5), testRetriedProtectKeepsLaterRelease, testUnrelatedReleaseDoesNotFailProtect,
		testUnpublishDoesNotFailOtherPublish)
}

// chooseFollower returns the leader of a Raft group, and a user of the site that leads none.
func (f fixture) chooseFollower(group int) (leader string, follower fixture) {
	leaders := f.waitForLeaders()
	return leaders[group], f.asUser(f.chooseSite(leaders...))
}

// startUntilFirstEntry returns when leader has applied the first entry of line in durability.
func (f fixture) startUntilFirstEntry(leader, line string) *backgroundCommand {
	time.Sleep(3 * time.Second)
	getIndex := func() uint64 { return f.listGroups(leader)[durabilityGroup].AppliedIndex }
	previousIndex := getIndex()
	command := f.startCommand(line)
	f.catchMoment("the command has committed an entry", func() bool { return getIndex() != previousIndex })
	return command
}

// runDuringOutage calls run while the site's core is stopped, and then delivers the proposals that its link has held.
func (f fixture) runDuringOutage(run func()) {
	f.killTargets(f.site + "-core")
	run()
	f.healLinks()
	f.startTargets(f.site)
}

// Bug: interrupted_project_protect_overrides_unprotect.
func testLateLinkKeepsLaterRelease(f fixture) {
	leader, f := f.chooseFollower(durabilityGroup)
	f.shareFiles(files{"a": "version 1"})
	f.runCommands("protect survey:", "unprotect survey:")
	abandoned := f.startUntilFirstEntry(leader, "protect study: --retain-until 2100-01-01")
	f.stallLink(f.site, leader)
	time.Sleep(3 * time.Second)
	f.killTargets(f.site + "-agent")
	abandoned.interrupt()
	f.runDuringOutage(func() { f.runCommand("unprotect survey:") })
	require.NotEmpty(f.t, f.getEntry("survey:a").DeleteAfter)
	f.runCommand("unprotect survey:")
}

// overtakeProjectProtect lets a protect of the project time out, and saves "version 2" before its pin arrives.
func (f fixture) overtakeProjectProtect(leader string, writeVersion2 func()) {
	abandoned := f.startUntilFirstEntry(leader, "protect study: --timeout 3s")
	f.stallLink(f.site, leader)
	abandoned.requireExit(exitUnavailable)
	f.runDuringOutage(func() {
		writeVersion2()
		f.runCommands("project update study", "protect study:")
	})
	f.requireOutput("version 2", "cat survey:a --snapshot 0")
}

// Bug: timed_out_project_protect_becomes_latest.
func testLatePinKeepsLaterVersion(f fixture) {
	leader, f := f.chooseFollower(durabilityGroup)
	f.shareFiles(files{"a": "version 1"})
	f.runCommand("protect survey:")
	f.overtakeProjectProtect(leader, func() { f.writeFiles(files{"a": "version 2"}) })
}

// editPinnedFile saves "version 2" with the project, which it then updates to "version 1".
func (f fixture) editPinnedFile() (revertEdit func()) {
	f.shareFiles(files{"a": "version 2"})
	f.runCommand("protect study:")
	backupPath := f.getPath("") + ".backup"
	f.requireNoError(os.Rename(f.getPath("a"), backupPath))
	f.writeFiles(files{"a": "version 1"})
	f.runCommand("project update study")
	return func() { f.requireNoError(os.Rename(backupPath, f.getPath("a"))) }
}

// Bug: timed_out_project_protect_overrides_revert.
func testLatePinKeepsRevert(f fixture) {
	leader, f := f.chooseFollower(durabilityGroup)
	revertEdit := f.editPinnedFile()
	f.runCommand("protect survey:")
	f.overtakeProjectProtect(leader, revertEdit)
}

// The first protect uses a third site's core, whose link to the leader stalls, and the second one its own.
//
// Bug: stalled_pin_overrides_later_protect.
func testStalledPinKeepsRevert(f fixture) {
	leader, f := f.chooseFollower(durabilityGroup)
	otherSites := slices.DeleteFunc(f.listSites(), func(site string) bool { return site == leader || site == f.site })
	revertEdit := f.editPinnedFile()
	defer f.stallAgentCalls(leader)()
	f.pauseTargets(f.site + "-core")
	f.runCommand("protect survey:") // The agent learns that its core is silent.
	time.Sleep(3 * time.Second)
	getAuditSizes := func() (sizes []int64) { // A core records a pin just before it proposes it.
		for _, site := range otherSites {
			var size int64
			for _, path := range f.matchPaths(f.getSitePath(site, "*/core/audit/*.audit")) {
				size += f.statFile(path).Size()
			}
			sizes = append(sizes, size)
		}
		return sizes
	}
	previousSizes := getAuditSizes()
	first := f.startCommand("protect study:")
	f.catchMoment("a core has recorded the pin", func() bool { return !slices.Equal(previousSizes, getAuditSizes()) })
	for index, size := range getAuditSizes() {
		if size != previousSizes[index] {
			f.stallLink(otherSites[index], leader)
		}
	}
	f.resumeTargets(f.site + "-core")
	revertEdit()
	f.runCommands("project update study", "protect study:")
	f.healLinks()
	first.waitForResult()
	f.requireOutput("version 2", "cat survey:a --snapshot 0")
}

// Bug: timed_out_removal_withdraws_from_later_tag.
func testLateRemovalKeepsLaterItem(f fixture) {
	for index, lines := range [][2]string{
		{"project tag study v1", "cat study:survey/a --tag v1"}, {"project add study survey:link --links content", "cat study:survey/a"},
	} {
		leader, f := f.withSuffix(index).chooseFollower(accessGroup)
		f.protectFiles(files{"a": "content"})
		f.setLink("link", "a")
		f.runCommands("project create study", "project add study survey:a")
		f.cutLink(f.site, leader)
		f.requireExit(exitUnavailable, "project remove study survey/a --timeout 1s")
		f.runDuringOutage(func() { f.runCommand(lines[0]) })
		f.requireOutput("content", lines[1])
	}
}

// Bug: committed_add_reports_nothing_changed.
func testCommittedAdditionIsNotReportedAsUnchanged(f fixture) {
	leader, f := f.chooseFollower(accessGroup)
	f.protectFiles(files{"a": "confidential"})
	f.runCommands("project create study", "grant study researcher@"+leader)
	f.stallLink(leader, f.site)
	addition := f.startCommand("project add study survey: --timeout 15s")
	f.catchMoment("the addition has committed", func() bool { return f.asUser(leader).tryCommand("stat study:survey/a").ExitCode == 0 })
	f.killTargets(f.site+"-agent", f.site+"-core")
	f.healLinks()
	require.NotContains(f.t, string(addition.waitForResult().Stderr), "nothing was changed")
	f.startTargets(f.site)
}

// The replies to the protect are lost, and its new connections stall until the unprotect has ended.
//
// Bug: retried_project_protect_undoes_unprotect.
func testRetriedProtectKeepsLaterRelease(f fixture) {
	f.shareFiles(files{"a": "confidential"})
	network, agentConnections := virtual.GetNetwork(f.Federation), make(chan *memnet.Connection, 1)
	hostContext := virtual.WithHostSetup(f.t.Context(), func(host *memnet.Host) {
		host.ObserveWrite = func(connection *memnet.Connection, _ int) {
			if connection.GetServer().Name != f.site+"-core" {
				select {
				case agentConnections <- connection:
				default:
				}
			}
		}
	})
	protect := f.startCommandInContext(hostContext, "protect study:")
	f.waitForReservation()
	client, _ := (<-agentConnections).GetClient()
	var connections []*memnet.Connection
	network.SetStalls(func(connection *memnet.Connection) bool {
		dialer, _ := connection.GetClient()
		if dialer == client && !slices.Contains(connections, connection) {
			connections = append(connections, connection)
		}
		return dialer == client
	})
	f.catchMoment("the file is saved", func() bool { return f.getEntry("survey:a").Durable })
	f.runCommand("unprotect survey:")
	client.SetPaused(true)
	network.SetStalls(nil)
	for _, connection := range connections {
		connection.SeverClient()
	}
	client.SetPaused(false)
	protect.requireExit(exitFailure)
	require.NotEmpty(f.t, f.getEntry("survey:a").DeleteAfter)
}

// Bug: unrelated_unprotect_fails_protect.
func testUnrelatedReleaseDoesNotFailProtect(f fixture) {
	f.writeFiles(files{"runs/small": "small", "common/calibration": "calibration", "scratch/old": "old"})
	f.setLink("runs/calibration", "../common/calibration")
	f.protectFiles(nil)
	f.writeFiles(files{"runs/new": "new"})
	f.pauseTargets(f.listNodes("store")...)
	protect := f.startCommand("protect survey:runs")
	f.waitForReservation()
	f.runCommand("unprotect survey:scratch")
	f.resumeTargets(f.listNodes("store")...)
	protect.requireExit(0)
}

// The scan of an update meets the unpublish, while the same agent publishes other collections at staggered times.
//
// Bug: unpublish_fails_publish_of_other_collection.
func testUnpublishDoesNotFailOtherPublish(f fixture) {
	f.shareFiles(files{"data": ""})
	for round := range 6 {
		f.publishFiles(nil)
		f.runCommand("project add study survey:")
		f.writeFiles(files{"data": generateContent(10)})
		f.pauseTargets(f.site + "-agent")
		commands := []*backgroundCommand{f.startCommand("project update study")}
		time.Sleep(100 * time.Millisecond)
		f.runCommand("unpublish survey")
		f.resumeTargets(f.site + "-agent")
		for index := range 4 {
			other := f.withSuffix(index)
			other.writeFiles(files{"data": generateContent(10)})
			commands = append(commands, other.startCommand("publish --name survey", other.getPath("")))
			time.Sleep(time.Duration(round) * time.Millisecond)
		}
		for _, command := range commands {
			command.requireExit(0)
		}
	}
}
