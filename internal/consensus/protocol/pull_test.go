package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

const indexGroup = 2

// countEntries commits count index commands, and returns how many entries each site sent.
func countEntries(w *simulation.World, count int) map[uint32]int {
	sentCounts := map[uint32]int{}
	w.Filter = func(from uint32, send protocol.Send) bool {
		for _, message := range append(send.Envelope.GetRelays(), send.Envelope.GetMessages()...) {
			sentCounts[from] += len(message.GetEntries())
		}
		return true
	}
	for range count {
		w.RunUntil("a commit", 5*time.Second, proposeCommand(w, 14, indexGroup))
	}
	w.RunFor(time.Second)
	w.Filter = nil
	return sentCounts
}

func TestIndexEntriesLeaveTheLeaderOncePerVoter(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(14, 3, 40*time.Millisecond))
	w.RunFor(10 * time.Second)
	leader := protocol.GetSiteID(w.GetStatus(14, indexGroup).LeaderID)
	sentCounts, totalCount := countEntries(w, 100), 0
	for _, count := range sentCounts {
		totalCount += count
	}
	require.Equal(t, 6*100, sentCounts[leader])
	require.Equal(t, 13*100, totalCount)
	for siteID := uint32(1); siteID <= 14; siteID++ {
		require.Equal(t, w.GetAppliedIndex(leader, indexGroup), w.GetAppliedIndex(siteID, indexGroup))
	}
}

func TestLearnersLeaveFailedSourcesAndCanBePromoted(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(14, 3, 40*time.Millisecond))
	w.RunFor(10 * time.Second)
	leader, crashedCount := protocol.GetSiteID(w.GetStatus(14, indexGroup).LeaderID), 0
	for siteID, sentCounts := uint32(1), countEntries(w, 10); siteID <= 7; siteID++ {
		if siteID != leader && sentCounts[siteID] > 0 {
			w.CrashSite(siteID)
			crashedCount++
		}
	}
	require.Equal(t, 3, crashedCount)
	countEntries(w, 10)
	w.RunUntil("the learners to catch up", 3*time.Second, func() bool {
		for siteID := uint32(8); siteID <= 14; siteID++ {
			if w.GetAppliedIndex(siteID, indexGroup) != w.GetAppliedIndex(leader, indexGroup) {
				return false
			}
		}
		return true
	})
	w.SetVoters(8, 9, 10, 11, 12, 13, 14)
	w.Finish()
}

// A site whose shard lags by 400 ms forwards its lookups, which then take a round trip.
func TestLearnersDoNotLagWhenTheirSourcesAreKilled(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(14, 3, 40*time.Millisecond))
	w.RunFor(10 * time.Second)
	leader, killedCount := protocol.GetSiteID(w.GetStatus(14, indexGroup).LeaderID), 0
	for siteID := uint32(1); siteID <= 7 && killedCount < 3; siteID++ {
		if siteID == leader || countEntries(w, 1)[siteID] == 0 {
			continue
		}
		w.CrashSite(siteID)
		w.CloseLanes(siteID)
		killedCount++
		for range 60 {
			proposeCommand(w, 14, indexGroup)
			w.RunFor(50 * time.Millisecond)
			for learnerID := uint32(8); learnerID <= 14; learnerID++ {
				if behindSince := w.GetStatus(learnerID, indexGroup).BehindSince; behindSince != 0 {
					require.Less(t, w.GetTime()-behindSince, 200*time.Millisecond, "lag of site %d without site %d", learnerID, siteID)
				}
			}
		}
	}
	require.Equal(t, 3, killedCount)
	w.Finish()
}
