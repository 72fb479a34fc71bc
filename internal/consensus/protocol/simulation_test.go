package protocol_test

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// storeCommand is a state machine that stores each command under its log index and returns it.
func storeCommand(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	return entry.Command, tx.Set(binary.BigEndian.AppendUint64(nil, entry.Index), entry.Command)
}

func makeOptions(siteCount, groupCount int, roundTrip time.Duration) simulation.Options {
	return simulation.Options{
		Seed: 1, SiteCount: siteCount, Machines: slices.Repeat([]kv.ApplyFunc{storeCommand}, groupCount),
		GetDelay: func(_, _ uint32) time.Duration { return roundTrip / 2 },
	}
}

// proposeCommand proposes a unique command, and returns whether it has succeeded so far.
func proposeCommand(w *simulation.World, siteID, group uint32) (isAcknowledged func() bool) {
	hasSucceeded := false
	w.Propose(siteID, group, nil, binary.BigEndian.AppendUint64(nil, w.Random.Uint64()), func(_ *pb.RaftResult, err error) { hasSucceeded = err == nil })
	return func() bool { return hasSucceeded }
}

func requireAll(conditions []func() bool) func() bool {
	return func() bool {
		return !slices.ContainsFunc(conditions, func(condition func() bool) bool { return !condition() })
	}
}

// runRandomFaults runs proposals and reads under faults for 12 s, or a minute for one seed in 16,
// and then requires that every site can write.
func runRandomFaults(t *testing.T, seed uint64, filter func(uint32, protocol.Send) bool) *simulation.World {
	// The multiplier visits every site count, round trip and fault rate within a few seeds.
	shape := seed * 8
	siteCount, groupCount := 3+int(shape%7), 1+int(seed/4%3/2)*2
	roundTrip := []time.Duration{2, 40, 150}[shape/7%3] * time.Millisecond
	options := makeOptions(siteCount, groupCount, roundTrip)
	options.Seed, options.VoterCount = seed, min(siteCount, 7-int(seed/12%3)*2)
	options.GetDelay = func(from, to uint32) time.Duration { return roundTrip / 8 * time.Duration(1+(from*to+uint32(seed))%4) }
	if seed%2 == 0 {
		options.ReconnectDelay = protocol.TickInterval // The restart rule must not depend on that wait.
	}
	w := simulation.NewWorld(t, options)
	w.FaultRate, w.Filter = []float64{0, 0.002, 0.03}[shape/21%3], filter
	w.StepsClocks = true
	stepCount, faultInterval := 300, 3+w.Random.IntN(30)
	if seed%16 == 15 {
		stepCount *= 5
	}
	for range stepCount {
		if w.Random.IntN(faultInterval) == 0 {
			w.InjectFault()
		}
		if w.Random.IntN(2) == 0 {
			proposeCommand(w, w.DrawSite(), w.DrawGroup())
		} else {
			w.WaitLinearizable(w.DrawSite(), w.DrawGroup(), func(kv.Reader, error) {})
		}
		w.RunFor(w.DrawDuration(80 * time.Millisecond))
	}
	w.Finish()
	var proposals []func() bool
	for siteID := range uint32(siteCount) {
		proposals = append(proposals, proposeCommand(w, siteID+1, w.DrawGroup()))
	}
	w.RunUntil("a write from every site", 10*time.Second, requireAll(proposals))
	return w
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	counts := simulation.RunSeeds(t, 100, func(t *testing.T, seed uint64) *simulation.World { return runRandomFaults(t, seed, nil) })
	if counts["schedules passed"] >= 100 {
		require.Greater(t, counts["proposals acknowledged"], counts["proposals started"]/2)
		require.Greater(t, counts["reads answered"], counts["reads started"]/2)
	}
}

func TestSeedDeterminesEveryEnvelope(t *testing.T) {
	t.Parallel()
	hashEnvelopes := func() uint64 {
		trace := fnv.New64()
		runRandomFaults(t, 47, func(_ uint32, send protocol.Send) bool {
			data, err := proto.MarshalOptions{Deterministic: true}.Marshal(send.Envelope)
			require.NoError(t, err)
			trace.Write(data)
			return true
		})
		return trace.Sum64()
	}
	require.Equal(t, hashEnvelopes(), hashEnvelopes())
}

// getLeaderCounts returns the number of groups that each site leads, from site 1.
func getLeaderCounts(w *simulation.World, options simulation.Options) []int {
	counts := make([]int, options.SiteCount)
	for i := range counts {
		for group := range options.Machines {
			if w.GetStatus(uint32(i+1), uint32(group)).IsLeader {
				counts[i]++
			}
		}
	}
	return counts
}

func TestWritesResumeWithinThreeSecondsOfASilentCut(t *testing.T) {
	t.Parallel()
	simulation.RunSeeds(t, 6, func(t *testing.T, seed uint64) *simulation.World {
		options := makeOptions(14, 10, 150*time.Millisecond)
		options.Seed = seed
		w := simulation.NewWorld(t, options)
		w.RunFor(10*time.Second + w.DrawDuration(time.Second))
		counts := getLeaderCounts(w, options)
		busiest := uint32(slices.Index(counts, slices.Max(counts)) + 1)
		for range 20 { // so that entries are in flight at the cut
			proposeCommand(w, busiest, w.DrawGroup())
			w.RunFor(5 * time.Millisecond)
		}
		w.IsolateSites(busiest)
		w.IsolateSites(busiest%7 + 1)
		var proposals []func() bool
		for group := range options.Machines {
			proposals = append(proposals, proposeCommand(w, 14, uint32(group)))
		}
		t.Log("writes resumed after", w.RunUntil("a write to every group", 3*time.Second, requireAll(proposals)))
		return w
	})
}

func TestLeadersSpreadOverWellConnectedVotersAndStay(t *testing.T) {
	t.Parallel()
	options := makeOptions(14, 10, 0)
	options.GetDelay = func(from, to uint32) time.Duration {
		if from <= 2 || to <= 2 {
			return 75 * time.Millisecond
		}
		return 10 * time.Millisecond
	}
	w := simulation.NewWorld(t, options)
	w.RunFor(20 * time.Second)
	require.Equal(t, []int{0, 0, 2, 2, 2, 2, 2}, getLeaderCounts(w, options)[:7])
	clear(w.Counts)
	for range 20 { // a busy machine: pauses shorter than the election timeout
		w.PauseSite(w.DrawSite(), 600*time.Millisecond)
		w.RunFor(time.Second)
	}
	require.Zero(t, w.Counts["leaders elected"])
	t.Logf("%d envelopes per second while idle", w.Counts["envelopes"]/20)
}

func TestReadTakesOneRoundTripAtEveryReplica(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	w := simulation.NewWorld(t, makeOptions(9, 1, roundTrip))
	for siteID := uint32(1); siteID <= 9; siteID++ {
		for range 30 { // uncommitted entries are in every log
			proposeCommand(w, w.DrawSite(), 0)
			w.RunFor(10 * time.Millisecond)
		}
		isRead := false
		w.WaitLinearizable(siteID, 0, func(_ kv.Reader, err error) { isRead = err == nil })
		w.RunUntil("a read", roundTrip+20*time.Millisecond, func() bool { return isRead })
	}
}

func TestIsolatedLeaderCannotRead(t *testing.T) {
	t.Parallel()
	w := simulation.NewWorld(t, makeOptions(5, 1, 20*time.Millisecond))
	require.True(t, w.GetStatus(1, 0).IsLeader)
	w.IsolateSites(1, 2)
	cutAt := w.GetTime()
	var readErr error
	w.WaitLinearizable(1, 0, func(_ kv.Reader, err error) { readErr = err })
	w.RunUntil("a failed read", 3*time.Second, func() bool { return readErr != nil })
	require.LessOrEqual(t, w.GetStatus(1, 0).ConfirmedAt, cutAt)
	w.Finish()
}
