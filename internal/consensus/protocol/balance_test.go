package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

func TestLeadersDoNotFollowQueueingDelay(t *testing.T) {
	t.Parallel()
	options, queueDelays := makeOptions(7, 10, 0), make([]time.Duration, 8)
	options.GetDelay = func(from, to uint32) time.Duration { return 20*time.Millisecond + queueDelays[from] + queueDelays[to] }
	w := simulation.NewWorld(t, options)
	w.RunFor(20 * time.Second)
	clear(w.Counts)
	for range 26 {
		for i := range queueDelays {
			queueDelays[i] = time.Duration(w.Random.IntN(2)) * w.DrawDuration(150*time.Millisecond)
		}
		w.RunFor(30 * time.Second)
		require.LessOrEqual(t, slices.Max(getLeaderCounts(w, options)), 3)
	}
	require.Zero(t, w.Counts["leaders elected"])
}

func TestLeadersLeaveASiteWhoseRoutesHaveBecomeLonger(t *testing.T) {
	t.Parallel()
	options, distantID := makeOptions(5, 5, 0), uint32(0)
	options.GetDelay = func(from, to uint32) time.Duration {
		if from == distantID || to == distantID {
			return 100 * time.Millisecond
		}
		return 10 * time.Millisecond
	}
	w := simulation.NewWorld(t, options)
	w.RunFor(20 * time.Second)
	require.NotZero(t, getLeaderCounts(w, options)[0])
	distantID = 1
	w.RunFor(31 * time.Minute)
	require.Zero(t, getLeaderCounts(w, options)[0])
}

func TestNoSiteLeadsOverThreeOfTenGroups(t *testing.T) {
	t.Parallel()
	simulation.RunSeeds(t, 4, func(t *testing.T, seed uint64) *simulation.World {
		options := makeOptions(7, 10, 0)
		options.Seed = seed
		// Sites 1 and 2 are near to all others, which are far from each other.
		options.GetDelay = func(from, to uint32) time.Duration {
			if from <= 2 || to <= 2 {
				return 10 * time.Millisecond
			}
			return 75 * time.Millisecond
		}
		w := simulation.NewWorld(t, options)
		for _, lostIDs := range [][]uint32{nil, {5, 6, 7}} {
			w.IsolateSites(lostIDs...)
			w.RunFor(30 * time.Second)
			require.Equal(t, 3, slices.Max(getLeaderCounts(w, options)), "without sites %v", lostIDs)
			require.LessOrEqual(t, protocol.GetSiteID(w.GetStatus(1, 0).LeaderID), uint32(2), "the leader of access")
			clear(w.Counts)
			w.RunFor(30 * time.Second)
			require.Zero(t, w.Counts["leaders elected"])
		}
		return w
	})
}

// A voter of the release of version 4 would return such a group at once.
func TestNoPoorlyConnectedVoterIsGivenAGroupBeforeVersion5(t *testing.T) {
	t.Parallel()
	options := makeOptions(5, 10, 0)
	options.FederationVersion = version.V4
	options.GetDelay = func(from, to uint32) time.Duration {
		if from <= 3 && to <= 3 {
			return 2 * time.Millisecond
		}
		return 30 * time.Millisecond
	}
	w := simulation.NewWorld(t, options)
	w.RunFor(30 * time.Second)
	require.Equal(t, []int{0, 0}, getLeaderCounts(w, options)[3:])
	clear(w.Counts)
	w.RunFor(30 * time.Second)
	require.Zero(t, w.Counts["leaders elected"])
}
