package peerhealth

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPenaltyLastsUntilItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peer Peer
		require.Nil(t, peer.GetPenalty())
		peer.SetPenalty(Failed, time.Hour, nil)
		peer.SetPenalty(Slow, time.Second, io.EOF)
		time.Sleep(time.Second - 1)
		require.Equal(t, Slow, peer.GetSeverity())
		require.Equal(t, io.EOF, peer.GetPenalty().Cause)
		time.Sleep(time.Nanosecond)
		require.Equal(t, Healthy, peer.GetSeverity())
	})
}

func TestExtendPenaltyKeepsTheLatestExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peer Peer
		for _, duration := range []time.Duration{time.Second, time.Hour, time.Minute} {
			peer.ExtendPenalty(Failed, duration, nil)
		}
		time.Sleep(time.Hour - 1)
		require.Equal(t, Failed, peer.GetSeverity())
		peer.ClearPenalty()
		require.Equal(t, Healthy, peer.GetSeverity())
	})
}

func TestAnswerCountsOnlyWithinTheDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peer Peer
		require.False(t, peer.HasAnsweredWithin(math.MaxInt64))
		peer.RecordAnswer()
		time.Sleep(time.Second)
		require.True(t, peer.HasAnsweredWithin(time.Second+1))
		require.False(t, peer.HasAnsweredWithin(time.Second))
	})
}

func TestListPenalizedBeginsWithTheWorstPeer(t *testing.T) {
	var table Table
	for key, severity := range map[string]Severity{"a": 1.5, "b": Failed, "c": 4, "d": 4} {
		table.GetPeer(key).SetPenalty(severity, time.Hour, nil)
	}
	table.GetPeer("expired").SetPenalty(Failed, 0, nil)
	table.GetPeer("healthy").AddLoad(1)
	require.Equal(t, []string{"b", "c", "d", "a"}, table.ListPenalized())
}

// The model of a rank is a decimal number, whose digits are its fields and then the candidate's index.
func TestOrderMatchesModel(t *testing.T) {
	random, severities := rand.New(rand.NewPCG(1, 2)), []Severity{Healthy, Slow, Failed, Unreachable}
	for range 1000 {
		var ranks []Rank
		var indexes, expected []int
		for index := range 1 + random.IntN(10) {
			level, load, flag := random.IntN(len(severities)), random.IntN(2), random.IntN(2)
			ranks = append(ranks, Rank{severities[level], int64(load), flag == 1})
			indexes, expected = append(indexes, index), append(expected, 1000*level+100*load+10*flag+index)
		}
		slices.Sort(expected)
		for i := range expected {
			expected[i] %= 10
		}
		require.Equal(t, expected, SortCandidates(ranks, func(rank Rank) Rank { return rank }))
		best, _ := ClaimBest(&Table{}, indexes, 1, func(index int) (*Peer, Rank) { return &Peer{}, ranks[index] })
		require.Equal(t, expected[0], best)
	}
}

func TestConcurrentClaimsSpreadEvenlyOverHealthyPeers(t *testing.T) {
	var table Table
	peers := []*Peer{table.GetPeer("failed"), table.GetPeer("a"), table.GetPeer("b")}
	peers[0].SetPenalty(Failed, time.Hour, nil)
	var claims sync.WaitGroup
	releases := make([]func(), 200)
	for i := range releases {
		claims.Go(func() {
			_, releases[i] = ClaimBest(&table, peers, 3, func(peer *Peer) (*Peer, Rank) { return peer, peer.GetRank() })
		})
	}
	claims.Wait()
	getLoads := func() []int64 { return []int64{peers[0].load.Load(), peers[1].load.Load(), peers[2].load.Load()} }
	require.Equal(t, []int64{0, 300, 300}, getLoads())
	for _, release := range releases {
		release()
	}
	require.Equal(t, []int64{0, 0, 0}, getLoads())
}

func TestHedgeDelayFollowsTheLatency(t *testing.T) {
	var latency Latency
	require.Equal(t, time.Second, latency.GetHedgeDelay())
	latency.RecordSample(100 * time.Millisecond)
	require.Equal(t, 550*time.Millisecond, latency.GetHedgeDelay())
	latency.RecordSample(900 * time.Millisecond)
	require.Equal(t, 850*time.Millisecond, latency.GetHedgeDelay())
}

func TestRemainingTimeSaturates(t *testing.T) {
	require.Equal(t, 3*time.Second, EstimateRemainingTime(time.Second, 100, 300))
	require.EqualValues(t, int64(math.MaxInt64), EstimateRemainingTime(time.Minute, 1, 1<<30))
}
