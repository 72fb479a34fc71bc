package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// restoreDisk restarts s from backup.
func (w *world) restoreDisk(s *site, backup *disk) {
	s.disk = backup
	w.startCore(s)
}

// Site 1 leads five voters. Site 2 acknowledges an entry, loses it, and recovers from sites 3 to 5,
// which lack it. If site 1 then counted site 2 together with site 3, the entry would be committed
// on two disks only, and sites 2, 4 and 5 would overwrite it.
func TestAcknowledgementOfAnEarlierBootDoesNotCount(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5, 5, 1, makeFixedDelay(2*time.Millisecond))
	leader, restored := w.getSite(1), w.getSite(2)
	require.True(t, leader.core.statuses[0].IsLeader)
	backup := restored.disk.clone()
	w.isolateSites(1, 2)
	isAcknowledged := w.proposeCommand(leader.core, 0)
	w.runFor(20 * time.Millisecond)

	clear(w.cuts)
	w.isolateSites(1)
	w.restoreDisk(restored, backup)
	w.runUntil("the recovery of site 2", 400*time.Millisecond, func() bool { return !restored.core.statuses[0].IsRecovering })

	clear(w.cuts)
	w.isolateSites(1, 3)
	w.runFor(5 * time.Second)
	require.False(t, isAcknowledged())
	w.checkFinalStates()
}

// Sites 1 and 2 commit an entry. Site 2 loses it, and must not elect site 3, which never had it.
func TestRestoredVoterDoesNotElectAnIncompleteLog(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3, 1, makeFixedDelay(2*time.Millisecond))
	backup := w.getSite(2).disk.clone()
	w.isolateSites(3)
	w.runUntil("a commit", time.Second, w.proposeCommand(w.getSite(1).core, 0))

	// Site 1 answers the queries of site 2, and nothing else.
	clear(w.cuts)
	w.filter = func(from uint32, send protocol.Send) bool {
		return from != 1 && send.SiteID != 1 || len(send.Envelope.GetMessages()) == 0
	}
	w.restoreDisk(w.getSite(2), backup)
	w.runFor(10 * time.Second)
	require.Equal(t, []int{0, 0}, getLeaderCounts(w)[1:])
	w.checkFinalStates()
}

func TestRestoredLearnerCatchesUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 3, 1, makeFixedDelay(20*time.Millisecond))
	backup := w.getSite(4).disk.clone()
	w.runUntil("a commit", time.Second, w.proposeCommand(w.getSite(1).core, 0))
	w.runFor(time.Second)
	w.getSite(4).clockOffset = -time.Hour
	w.restoreDisk(w.getSite(4), backup)
	w.checkFinalStates()
}

func TestCleanRestartOfAFollowerCausesNoElection(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 7, 7, 1, makeFixedDelay(40*time.Millisecond))
	termCount := len(w.leaders)
	for _, s := range w.sites[1:] {
		w.runUntil("a commit", time.Second, w.proposeCommand(s.core, 0))
		s.core = nil
		w.runFor(200 * time.Millisecond)
		w.startCore(s)
		w.runUntil("recovery", time.Second, w.hasConverged)
	}
	require.Equal(t, termCount, len(w.leaders))
}

func TestFiveSurvivorsOfSevenRestartTogether(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 7, 7, 2, makeFixedDelay(40*time.Millisecond))
	w.proposeCommand(w.getSite(1).core, 0)
	w.runFor(30 * time.Millisecond)
	w.getSite(1).core, w.getSite(2).core = nil, nil
	for _, s := range w.sites[2:] {
		w.startCore(s)
	}
	w.runUntil("a commit", 3*time.Second, w.proposeCommand(w.getSite(7).core, 0))
	w.checkFinalStates()
}
