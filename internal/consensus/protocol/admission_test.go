package protocol_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// startFederation returns 14 sites whose uplinks have bytesPerSecond.
func startFederation(t *testing.T, seed uint64, bytesPerSecond int) *simulation.World {
	options := makeOptions(14, 2, 40*time.Millisecond)
	options.Seed, options.RetainedLogBytes = seed, 32<<20
	w := simulation.NewWorld(t, options)
	w.RunFor(10 * time.Second)
	for siteID := range uint32(14) {
		w.LimitEntryRate(siteID+1, bytesPerSecond)
	}
	return w
}

// proposeBulkCommands has each of the first siteCount sites propose commandCount commands of sizeBytes, each followed by
// a small one. It returns whether all have succeeded so far.
func proposeBulkCommands(w *simulation.World, siteCount uint32, commandCount, sizeBytes int) (isAcknowledged func() bool) {
	var conditions []func() bool
	for siteID := range siteCount {
		for range commandCount {
			hasSucceeded, body := false, binary.BigEndian.AppendUint64(make([]byte, sizeBytes), w.Random.Uint64())
			w.Propose(siteID+1, raftgroup.Durability, nil, body, func(_ *pb.RaftResult, err error) { hasSucceeded = err == nil })
			conditions = append(conditions, func() bool { return hasSucceeded }, proposeCommand(w, siteID+1, raftgroup.Durability))
		}
	}
	return requireAll(conditions)
}

func TestSmallCommandsOvertakeTheBulkCommandsOfOtherSites(t *testing.T) {
	t.Parallel()
	w := startFederation(t, 1, 4_000_000)
	isAcknowledged := proposeBulkCommands(w, 13, 4, 100_000)
	for !isAcknowledged() {
		// One bulk entry takes 0.33 s to reach all replicas, and all take 17 s.
		w.RunUntil("a small command", 1500*time.Millisecond, proposeCommand(w, 14, raftgroup.Durability))
	}
	w.Finish()
}

func TestLearnersPullOnlyWhileTheLeaderIsBacklogged(t *testing.T) {
	t.Parallel()
	w := startFederation(t, 1, 4_000_000)
	// The leader alone would need 34 s for 13 copies, and needs 16 s for 6.
	w.RunUntil("the bulk commands", 24*time.Second, proposeBulkCommands(w, 13, 8, 100_000))
	w.RunFor(10 * time.Second)
	relayCount := w.Counts["relays"]
	w.RunUntil("a small command", 200*time.Millisecond, proposeCommand(w, 14, raftgroup.Durability))
	w.Finish()
	require.Equal(t, relayCount, w.Counts["relays"])
}

func TestAdmissionDoesNotLimitFastLinks(t *testing.T) {
	t.Parallel()
	w := startFederation(t, 1, 1_250_000_000)
	// A commit takes two round trips.
	w.RunUntil("the commands of one site", 120*time.Millisecond, proposeBulkCommands(w, 1, 2, 450_000))
	w.RunFor(5 * time.Second)
	// One in each round trip would take 4.2 s.
	w.RunUntil("the commands of all sites", 700*time.Millisecond, proposeBulkCommands(w, 13, 8, 100_000))
	require.Zero(t, w.Counts["relays"])
}

func TestAdmissionWindowGrowsWithSlowSyncs(t *testing.T) {
	t.Parallel()
	w := startFederation(t, 1, 1_250_000_000)
	w.SyncDelay = 700 * time.Millisecond
	// A window of half a second's bytes needs 10 s.
	w.RunUntil("the commands of all sites", 6*time.Second, proposeBulkCommands(w, 13, 8, 20_000))
	w.Finish()
}

func TestBulkCommandsSurviveTheLossOfTheirLeader(t *testing.T) {
	t.Parallel()
	w := startFederation(t, 1, 4_000_000)
	leader := protocol.GetSiteID(w.GetStatus(14, raftgroup.Durability).LeaderID)
	isAcknowledged := proposeBulkCommands(w, 13, 4, 100_000)
	w.RunFor(4 * time.Second)
	w.IsolateSites(leader)
	w.RunFor(3 * time.Second)
	w.EndFaults()
	w.RunUntil("the bulk commands", 20*time.Second, isAcknowledged)
	w.Finish()
}

func TestRandomFaultsDuringBulkCommands(t *testing.T) {
	t.Parallel()
	simulation.RunSeeds(t, 4, func(t *testing.T, seed uint64) *simulation.World {
		w := startFederation(t, seed, 1_000_000)
		w.FaultRate = 0.002
		proposeBulkCommands(w, 13, 6, 20_000)
		for range 30 {
			w.InjectFault()
			proposeBulkCommands(w, w.DrawSite(), 1, 20_000)
			w.RunFor(w.DrawDuration(2 * time.Second))
		}
		w.EndFaults()
		w.RunFor(time.Minute) // The links need that long for the entries.
		w.Finish()
		return w
	})
}
