package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// Site 1 leads five voters. Site 2 acknowledges an entry, loses it, and recovers from sites 3 to 5,
// which lack it. If site 1 then counted site 2 together with site 3, the entry would be committed
// on two disks only, and sites 2, 4 and 5 would overwrite it.
func TestAcknowledgementOfAnEarlierBootDoesNotCount(t *testing.T) {
	t.Parallel()
	options := makeOptions(5, 1, 2*time.Millisecond)
	w := simulation.NewWorld(t, options)
	require.True(t, w.GetStatus(1, 0).IsLeader)
	w.BackUpDisk(2)
	w.IsolateSites(1, 2)
	isAcknowledged := proposeCommand(w, 1, 0)
	w.RunFor(20 * time.Millisecond)

	w.HealLinks()
	w.IsolateSites(1)
	w.RestoreDisk(2)
	w.StartSite(2)
	w.RunUntil("the recovery of site 2", 400*time.Millisecond, func() bool { return !w.GetStatus(2, 0).IsRecovering })

	w.HealLinks()
	w.IsolateSites(1, 3)
	w.RunFor(5 * time.Second)
	require.False(t, isAcknowledged())
	w.Finish()
}

// Sites 1 and 2 commit an entry. Site 2 loses it, and must not elect site 3, which never had it.
func TestRestoredVoterDoesNotElectAnIncompleteLog(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(3, 1, 2*time.Millisecond))
	w.BackUpDisk(2)
	w.IsolateSites(3)
	w.RunUntil("a commit", time.Second, proposeCommand(w, 1, 0))

	// Site 1 answers the queries of site 2, and nothing else.
	w.HealLinks()
	w.Filter = func(from uint32, send protocol.Send) bool {
		return from != 1 && send.SiteID != 1 || len(send.Envelope.GetMessages()) == 0
	}
	w.RestoreDisk(2)
	w.StartSite(2)
	w.RunFor(10 * time.Second)
	require.False(t, w.GetStatus(2, 0).IsLeader || w.GetStatus(3, 0).IsLeader)
	w.Finish()
}

func TestRestoredLearnerCatchesUp(t *testing.T) {
	t.Parallel()
	options := makeOptions(4, 1, 20*time.Millisecond)
	options.VoterCount = 3
	w := simulation.NewWorld(t, options)
	w.BackUpDisk(4)
	w.RunUntil("a commit", time.Second, proposeCommand(w, 1, 0))
	w.RunFor(time.Second)
	w.SetClockOffset(4, -time.Hour)
	w.RestoreDisk(4)
	w.Finish()
}

func TestCleanRestartOfAFollowerCausesNoElection(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(7, 1, 40*time.Millisecond))
	for siteID := uint32(2); siteID <= 7; siteID++ {
		w.RunUntil("a commit", time.Second, proposeCommand(w, siteID, 0))
		w.CrashSite(siteID)
		w.RunFor(200 * time.Millisecond)
		w.StartSite(siteID)
		w.RunUntil("recovery", time.Second, w.HasConverged)
	}
	require.Zero(t, w.Counts["leaders elected"])
}

func TestFiveOfSevenVotersRestartTogether(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(7, 2, 40*time.Millisecond))
	proposeCommand(w, 1, 0)
	w.RunFor(30 * time.Millisecond)
	for siteID := uint32(1); siteID <= 7; siteID++ {
		w.CrashSite(siteID)
		if siteID > 2 {
			w.StartSite(siteID)
		}
	}
	w.RunUntil("a commit", 3*time.Second, proposeCommand(w, 7, 0))
	w.Finish()
}

// Site 1 has an entry of its own that was never committed, and acknowledged the one that replaced
// it. Back on the old disk, it must not take the leader's commit index to cover the wrong entry.
func TestRestoredFollowerDoesNotCommitAReplacedEntry(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(5, 1, 2*time.Millisecond))
	w.IsolateSites(1)
	proposeCommand(w, 1, 0)
	w.RunFor(20 * time.Millisecond)
	w.BackUpDisk(1)
	w.CrashSite(1)
	w.RunUntil("a commit", 5*time.Second, proposeCommand(w, 2, 0))
	w.EndFaults()
	w.RunFor(time.Second)

	w.RestoreDisk(1)
	w.Filter = func(_ uint32, send protocol.Send) bool { return send.SiteID != 1 || send.Lane == protocol.ControlLane }
	w.StartSite(1)
	w.RunFor(2 * time.Second)
	w.Finish()
}

// The world's first backup of site 1 is from before its first start.
func TestFounderOnItsFirstDiskWaitsForTheOtherSites(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(3, 1, 2*time.Millisecond))
	w.RunUntil("a commit", time.Second, proposeCommand(w, 1, 0))
	w.IsolateSites(1)
	w.RestoreDisk(1)
	w.StartSite(1)
	isAcknowledged := proposeCommand(w, 1, 0)
	w.RunFor(30 * time.Second)
	require.False(t, isAcknowledged())
	require.True(t, w.GetStatus(1, 0).IsRecovering)
	w.Finish()
}

func TestSoleVoterResumesOnlyWithEveryCommittedEntry(t *testing.T) {
	t.Parallel()
	options := makeOptions(2, 1, 2*time.Millisecond)
	options.VoterCount = 1
	w := simulation.NewWorld(t, options)
	w.BackUpDisk(1)
	w.CrashSite(1)
	w.StartSite(1)
	w.RunUntil("a commit", 5*time.Second, proposeCommand(w, 1, 0))
	w.RunFor(time.Second)

	w.RestoreDisk(1)
	w.StartSite(1)
	w.RunFor(30 * time.Second)
	require.True(t, w.GetStatus(1, 0).IsRecovering)
}
