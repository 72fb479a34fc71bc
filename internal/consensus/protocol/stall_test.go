package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

func TestLeaderWithAHungDiskHandsOverItsGroup(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(5, 3, 20*time.Millisecond))
	w.RunFor(10 * time.Second)
	leader := protocol.GetSiteID(w.GetStatus(1, 0).LeaderID)
	other := leader%5 + 1
	w.DelayWrites(leader, time.Minute)
	proposeCommand(w, other, 0)
	isLedElsewhere := func() bool {
		id := w.GetStatus(other, 0).LeaderID
		return id != 0 && protocol.GetSiteID(id) != leader
	}
	t.Log("the handover took", w.RunUntil("the handover", 4*time.Second, isLedElsewhere))
	for range 50 {
		w.RunFor(time.Second)
		require.True(t, isLedElsewhere())
	}
	w.Finish()
}

func TestStallOfEveryDiskCausesNoElection(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(5, 1, 20*time.Millisecond))
	w.RunFor(10 * time.Second)
	expectedTerm := w.GetStatus(1, 0).Term
	for site := range uint32(5) {
		w.DelayWrites(site+1, 8*time.Second)
	}
	proposeCommand(w, 1, 0)
	w.RunFor(15 * time.Second)
	require.Equal(t, expectedTerm, w.GetStatus(1, 0).Term)
	w.Finish()
}

func TestHungDisksAmongOtherFaultsBreakNoInvariant(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		options := makeOptions(5, 3, 20*time.Millisecond)
		options.Seed = seed
		w := simulation.NewWorld(t, options)
		w.RunFor(10 * time.Second)
		for range 20 {
			w.InjectFault()
			w.DelayWrites(w.DrawSite(), w.DrawDuration(6*time.Second))
			for range 10 {
				proposeCommand(w, w.DrawSite(), w.DrawGroup())
				w.RunFor(w.DrawDuration(400 * time.Millisecond))
			}
		}
		w.Finish()
	}
}

func TestLeaderWithoutALinkToTheAccessLeaderHandsOverItsGroup(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(5, 3, 20*time.Millisecond))
	w.RunFor(30 * time.Second)
	accessLeader, leader := protocol.GetSiteID(w.GetStatus(1, 0).LeaderID), protocol.GetSiteID(w.GetStatus(1, 1).LeaderID)
	require.NotEqual(t, accessLeader, leader)
	w.CutLink(accessLeader, leader)
	w.CutLink(leader, accessLeader)
	w.RunFor(30 * time.Second)
	expectedTerm := w.GetStatus(accessLeader, 1).Term
	for range 50 {
		w.RunFor(time.Second)
		require.False(t, w.GetStatus(leader, 1).IsLeader)
		require.NotZero(t, w.GetStatus(accessLeader, 1).LeaderID)
		require.Equal(t, expectedTerm, w.GetStatus(accessLeader, 1).Term)
	}
	w.Finish()
}

func TestPeersDoNotCountHungDisks(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(5, 1, 20*time.Millisecond))
	w.RunFor(10 * time.Second)
	getLastPeer := func() protocol.PeerStatus { return w.GetPeers(1)[3] }
	require.Equal(t, 2, getLastPeer().MirrorCount)
	w.DelayWrites(5, 40*time.Second)
	proposeCommand(w, 1, 0)
	w.RunUntil("the report of the stall", 4*time.Second, func() bool { return getLastPeer().MirrorCount == 0 })
	w.RunFor(30 * time.Second)
	require.InDelta(t, 30, getLastPeer().StallDuration.Seconds(), 2)
	w.RunUntil("the end of the stall", 15*time.Second, func() bool { return getLastPeer().MirrorCount == 2 })
	require.Zero(t, getLastPeer().StallDuration)
	w.Finish()
}
