package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// Each envelope and each sync wakes a process, which is most of the CPU time of a small command.
func TestSteadyIndexLoadTakesFewEnvelopesAndSyncs(t *testing.T) {
	t.Parallel()
	const commandsPerSecond, seconds = 200, 12
	options := makeOptions(14, 10, 0)
	options.GetDelay = func(from, to uint32) time.Duration { return time.Duration(5+(from*to*7+from+to)%26) * time.Millisecond }
	w := simulation.NewWorld(t, options)
	w.RunFor(12 * time.Second)
	clear(w.Counts)
	var latencies []time.Duration
	for range commandsPerSecond * seconds {
		startedAt := w.GetTime()
		w.Propose(w.DrawSite(), indexGroup+w.Random.Uint32N(8), nil, make([]byte, 1300), func(_ *pb.RaftResult, err error) {
			require.NoError(t, err)
			latencies = append(latencies, w.GetTime()-startedAt)
		})
		w.RunFor(w.DrawDuration(2 * time.Second / commandsPerSecond))
	}
	slices.Sort(latencies)
	t.Logf("%d envelopes/s, %d syncs/s, commit p50 %v, p99 %v", w.Counts["envelopes"]/seconds, w.Counts["log syncs"]/seconds, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	// Plain Raft takes 4 envelopes and 1 sync per command and replica.
	require.Less(t, w.Counts["envelopes"], 8*len(latencies))
	require.Less(t, w.Counts["log syncs"], 3*len(latencies)/2)
	w.Finish()
}

func TestOnlySmallIndexCommandsOfSeveralSitesWaitForAnAppend(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(3, 3, 2*time.Millisecond))
	w.RunFor(5 * time.Second)
	measureCommits := func(group uint32, siteCount uint32, sizeBytes int) (longest time.Duration) {
		for i := range uint32(20) {
			isDone := false
			w.Propose(1+i%siteCount, group, nil, make([]byte, sizeBytes), func(_ *pb.RaftResult, err error) { isDone = err == nil })
			longest = max(longest, w.RunUntil("a commit", 250*time.Millisecond, func() bool { return isDone }))
		}
		return longest
	}
	const undelayed = 25 * time.Millisecond
	require.Less(t, measureCommits(indexGroup, 1, 100), undelayed)
	require.Greater(t, measureCommits(indexGroup, 3, 100), undelayed)
	require.Less(t, measureCommits(indexGroup, 3, 5000), undelayed)
	require.Less(t, measureCommits(0, 3, 100), undelayed)
}

func TestLeaderOnAnUndeclaredLowBandwidthLinkHandsOverARescan(t *testing.T) {
	t.Parallel()
	options := makeOptions(7, 3, 40*time.Millisecond)
	options.RetainedLogBytes = 32 << 20
	w := simulation.NewWorld(t, options)
	w.RunFor(10 * time.Second)
	leader := protocol.GetSiteID(w.GetStatus(1, indexGroup).LeaderID)
	publisher, batch, remainingCount := leader%7+1, make([]byte, 128<<10), 200
	var proposeBatch func(*pb.RaftResult, error)
	proposeBatch = func(_ *pb.RaftResult, err error) {
		require.NoError(t, err)
		if remainingCount--; remainingCount >= 0 {
			w.Propose(publisher, indexGroup, nil, batch, proposeBatch)
		}
	}
	w.LimitEntryRate(leader, 2_500_000)
	for range 16 {
		proposeBatch(nil, nil)
	}
	// The low-bandwidth link would need 63 s.
	t.Log("the rescan took", w.RunUntil("the rescan", 15*time.Second, func() bool { return remainingCount < 0 }))
	w.RunFor(20 * time.Second)
	require.Zero(t, getLeaderCounts(w, options)[leader-1])
}
