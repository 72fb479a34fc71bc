package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// revertTwoVoters commits entries at the voters 1 to 3 of 5 and at the learners 6 and 7. It then stops
// the voters 1 to 3, and reverts the disks of 1 and 2. It returns the learners' applied index.
func revertTwoVoters(t *testing.T, seed uint64) (*simulation.World, uint64) {
	options := makeOptions(7, 1, []time.Duration{2, 40, 150}[seed%3]*time.Millisecond)
	options.Seed, options.VoterCount = seed, 5
	w := simulation.NewWorld(t, options)
	w.RunFor(2 * time.Second)
	w.BackUpDisk(1)
	w.BackUpDisk(2)
	w.IsolateSites(4, 5)
	if seed%2 == 1 {
		// The entries get a term that the old disks do not know, and that the next leader has again.
		w.DeliverMessage(1, 3, &pb.RaftMessage{Type: int32(raftpb.MsgTimeoutNow), Term: w.GetStatus(1, 0).Term})
		w.RunUntil("another leader", 5*time.Second, func() bool { return w.GetStatus(3, 0).IsLeader })
	}
	for range 12 + w.Random.IntN(40) {
		w.RunUntil("a commit", 10*time.Second, proposeCommand(w, 3, 0))
	}
	w.RunFor(4 * time.Second)
	w.CrashSite(3)
	w.RestoreDisk(1)
	w.RestoreDisk(2)
	w.HealLinks()
	return w, w.GetAppliedIndex(6, 0)
}

func hasLeader(w *simulation.World) bool {
	return slices.ContainsFunc([]uint32{1, 2, 4, 5}, func(siteID uint32) bool { return w.GetStatus(siteID, 0).IsLeader })
}

func TestTwoRevertedVotersWaitForWhatLearnersHaveCommitted(t *testing.T) {
	t.Parallel()
	simulation.RunSeeds(t, 12, func(t *testing.T, seed uint64) *simulation.World {
		w, _ := revertTwoVoters(t, seed)
		// The voters' answers come late, and the learners' later still.
		w.IsolateSites(1)
		w.IsolateSites(2)
		w.StartSite(1)
		w.StartSite(2)
		w.RunFor(w.DrawDuration(10 * time.Second))
		w.HealLinks()
		w.IsolateSites(6, 7)
		w.RunFor(w.DrawDuration(1200 * time.Millisecond))
		w.HealLinks()
		w.RunFor(20 * time.Second)
		require.False(t, hasLeader(w))
		expected := &protocol.RecoveryStatus{SilentSiteIDs: []uint32{3}, AheadSiteIDs: []uint32{6, 7}}
		require.Equal(t, expected, w.GetStatus(1, 0).Recovery)
		w.Finish()
		return w
	})
}

func TestLearnerKeepsCommittedEntriesThatTheLeaderLacks(t *testing.T) {
	t.Parallel()
	simulation.RunSeeds(t, 24, func(t *testing.T, seed uint64) *simulation.World {
		w, appliedIndex := revertTwoVoters(t, seed)
		w.AllowsForks = true
		w.IsolateSites(6, 7)
		w.StartSite(1)
		w.StartSite(2)
		if seed%4 < 2 {
			w.HealLinks()
			w.TrustDisk(1)
			w.TrustDisk(2)
		}
		w.RunUntil("a leader", 20*time.Second, func() bool { return hasLeader(w) })
		for range w.Random.IntN(10) {
			w.RunUntil("a commit", 10*time.Second, proposeCommand(w, 4, 0))
		}
		w.HealLinks()
		w.RunUntil("a conflict", 20*time.Second, func() bool { return w.GetStatus(6, 0).Conflict.Index == appliedIndex })
		for range 100 { // The leader compacts its log.
			w.RunUntil("a commit", 10*time.Second, proposeCommand(w, 4, 0))
		}
		var readErr error
		w.WaitLinearizable(6, 0, func(_ kv.Reader, err error) { readErr = err })
		w.RunFor(10 * time.Second)
		require.Error(t, readErr)
		require.Equal(t, appliedIndex, w.GetAppliedIndex(6, 0))
		require.Equal(t, appliedIndex, w.GetStatus(6, 0).Conflict.Index)
		return w
	})
}

func TestSnapshotDoesNotReplaceCommittedEntriesThatTheLeaderLacks(t *testing.T) {
	t.Parallel()
	simulation.RunSeeds(t, 6, func(t *testing.T, seed uint64) *simulation.World {
		w, appliedIndex := revertTwoVoters(t, 2*seed) // With an even seed, no term has two leaders.
		w.AllowsForks = true
		w.IsolateSites(6, 7)
		w.StartSite(1)
		w.StartSite(2)
		w.RunUntil("a leader", 20*time.Second, func() bool { return hasLeader(w) })
		for range 300 { // The leader compacts its log beyond the learners' last entry.
			w.RunUntil("a commit", 10*time.Second, proposeCommand(w, 4, 0))
		}
		w.RunFor(10 * time.Second)
		w.HealLinks()
		w.RunFor(20 * time.Second)
		require.Equal(t, appliedIndex, w.GetAppliedIndex(6, 0))
		require.Equal(t, appliedIndex, w.GetStatus(6, 0).Conflict.Index)
		return w
	})
}
