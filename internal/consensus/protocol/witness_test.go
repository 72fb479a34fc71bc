package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// No running core has the entries, so only the witnesses keep the voters from electing a leader without them.
func TestTwoRevertedVotersWaitForWhatAWitnessHasSeen(t *testing.T) {
	t.Parallel()
	simulation.RunSeeds(t, 12, func(t *testing.T, seed uint64) *simulation.World {
		w, index := revertTwoVoters(t, seed)
		w.IsolateSites(6, 7)
		w.StartSite(1)
		w.StartSite(2)
		w.RunFor(w.DrawDuration(1500 * time.Millisecond))
		for _, siteID := range []uint32{1, 2} {
			w.ReportCommitted(siteID, 0, w.GetStatus(6, 0).Term, index)
		}
		w.RunFor(20 * time.Second)
		require.False(t, hasLeader(w))
		require.True(t, w.GetStatus(1, 0).Recovery.IsBehindWitness)
		w.Finish()
		return w
	})
}

func TestWitnessOfAnotherHistoryDelaysNoRecovery(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 3, 3)
	restartSites(w, 1, 2, 3)
	for siteID := range uint32(3) {
		w.ReportCommitted(siteID+1, 0, 1<<52, 1<<40)
	}
	w.Finish()
}
