package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// drawSites returns between minCount and siteCount distinct sites.
func drawSites(w *simulation.World, minCount, siteCount int) (siteIDs []uint32) {
	for _, index := range w.Random.Perm(siteCount)[:minCount+w.Random.IntN(siteCount-minCount+1)] {
		siteIDs = append(siteIDs, uint32(index+1))
	}
	return siteIDs
}

// The faults follow an entry that changes the voters within milliseconds, while later entries are in
// flight. TestRandomFaults rarely reaches those states, and never starts from a sole voter.
func TestCrashesDuringVoterChanges(t *testing.T) {
	t.Parallel()
	const siteCount = 6
	counts := simulation.RunSeeds(t, 300, func(t *testing.T, seed uint64) *simulation.World {
		options := makeOptions(siteCount, 1, 2*time.Millisecond)
		options.Seed, options.VoterCount = seed, 1+int(seed%2)*2
		w := simulation.NewWorld(t, options)
		w.FaultRate = []float64{0, 0.03, 0.1}[seed/2%3]
		// One rollback is tolerated, except of a sole voter.
		rollsBack, minVoterCount := seed%4 == 1, 1
		if rollsBack {
			minVoterCount = 2
		}
		var leader uint32
		w.Filter = func(from uint32, send protocol.Send) bool {
			if leader == 0 && hasMembershipEntry(send) {
				leader = from
			}
			return true
		}
		runProposals := func() {
			for range w.Random.IntN(8) {
				proposeCommand(w, leader, 0)
				w.RunFor(w.DrawDuration(3 * time.Millisecond))
			}
		}
		for round := range 3 {
			leader = 0
			w.SetVoters(drawSites(w, minVoterCount, siteCount)...)
			for deadline := w.GetTime() + 10*time.Second; leader == 0 && w.GetTime() < deadline; {
				w.RunFor(500 * time.Microsecond)
			}
			if leader == 0 {
				continue
			}
			w.Counts["voter changes interrupted"]++
			crashedSites := getVoterSites(w, leader)
			if w.Random.IntN(2) == 0 {
				crashedSites = drawSites(w, 1, siteCount)
			}
			runProposals()
			w.BackUpDisk(leader)
			for _, siteID := range drawSites(w, 0, siteCount) {
				w.CutLink(leader, siteID)
			}
			runProposals()
			if rollsBack && round == 0 {
				w.RestoreDisk(leader)
				w.StartSite(leader)
			}
			restartSites(w, crashedSites...)
			w.HealLinks()
		}
		w.Finish()
		return w
	})
	require.GreaterOrEqual(t, counts["voter changes interrupted"], counts["schedules passed"])
}

// hideCommits keeps the sites from firstSiteID on from learning that any further entry is committed.
func hideCommits(w *simulation.World, firstSiteID uint32) {
	commitIndex := w.GetStatus(1, 0).CommitIndex
	w.Filter = func(_ uint32, send protocol.Send) bool {
		if send.SiteID >= firstSiteID {
			send.Envelope.Answers = nil
			for _, message := range send.Envelope.GetMessages() {
				message.Commit = min(message.GetCommit(), commitIndex)
			}
		}
		return true
	}
}

// runUntilNextCommit returns before site 1 has saved its new commit index, for most seeds.
func runUntilNextCommit(w *simulation.World) {
	commitIndex, deadline := w.GetStatus(1, 0).CommitIndex, w.GetTime()+5*time.Second
	for w.GetStatus(1, 0).CommitIndex == commitIndex {
		w.RunFor(10 * time.Microsecond)
		if w.GetTime() > deadline {
			w.Failf("site 1 committed no entry after index %d", commitIndex)
		}
	}
}

// The sole voter has synced a joint set, and crashes before it has synced a later entry.
func TestSoleVoterCrashesWhileItAddsVoters(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 3, 1)
	hideCommits(w, 2)
	w.SetVoters(1, 2, 3)
	runUntilNextCommit(w)
	proposeCommand(w, 1, 0)
	w.RunFor(10 * time.Microsecond)
	w.CrashSite(1)
	require.Positive(t, w.Counts["fault: unsynced log write lost"])
	w.RunFor(20 * time.Millisecond)
	w.Finish()
}

// The outgoing voters have applied a joint set and restart. The incoming ones have a later entry, which
// sets the floor, but have not learned that the set is committed.
func TestNewVotersLearnOfTheirPromotionFromRecoveryQueries(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 6, 3)
	w.DelayApplies(1, time.Minute) // the joint configuration stays
	hideCommits(w, 4)
	w.SetVoters(4, 5, 6)
	w.RunUntil("the joint configuration", 5*time.Second, func() bool { return len(getVoterSites(w, 2)) == 6 })
	w.RunFor(20 * time.Millisecond)
	w.BackUpDisk(1)
	w.CutLink(1, 2)
	w.CutLink(1, 3)
	proposeCommand(w, 1, 0)
	w.RunFor(20 * time.Millisecond)
	require.Equal(t, []uint32{1, 2, 3}, getVoterSites(w, 4))
	w.RestoreDisk(1)
	restartSites(w, 1, 2, 3)
	w.Finish()
}

// Site 1 returns to a disk on which it is the sole voter, with or without a pending joint set. The other
// sites hold a later, acknowledged entry, and have not learned that it is committed.
func TestRestoredSoleVoterDoesNotReplaceEntriesOfLearners(t *testing.T) {
	t.Parallel()
	for _, addsVoters := range []bool{false, true} {
		w := newWorldWithVoters(t, 3, 1)
		hideCommits(w, 2)
		if addsVoters {
			w.SetVoters(1, 2, 3)
			runUntilNextCommit(w)
		}
		w.BackUpDisk(1)
		w.RunUntil("a commit", time.Second, proposeCommand(w, 1, 0))
		w.RunFor(20 * time.Millisecond)
		w.RestoreDisk(1)
		w.Filter = nil
		w.StartSite(1)
		w.RunFor(30 * time.Second)
		require.True(t, w.GetStatus(1, 0).IsRecovering)
	}
}
