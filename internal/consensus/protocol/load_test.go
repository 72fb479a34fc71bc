package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/consensus/simulation"
	"github.com/fedstore/fedstore/internal/pb"
)

// Each envelope and each sync wakes a process, which is most of the CPU time of a small command.
func TestSteadyIndexLoadTakesFewEnvelopesAndSyncs(t *testing.T) {
	t.Parallel()
	const commandsPerSecond, seconds = 600, 4
	options := makeOptions(14, 10, 0)
	options.GetDelay = func(from, to uint32) time.Duration { return time.Duration(5+(from*to*7+from+to)%26) * time.Millisecond }
	w := simulation.NewWorld(t, options)
	w.RunFor(12 * time.Second)
	clear(w.Counts)
	var latencies []time.Duration
	for range commandsPerSecond * seconds {
		startedAt := w.GetTime()
		w.Propose(w.DrawSite(), indexGroup+w.Random.Uint32N(8), nil, make([]byte, 600), func(_ *pb.RaftResult, err error) {
			require.NoError(t, err)
			latencies = append(latencies, w.GetTime()-startedAt)
		})
		w.RunFor(w.DrawDuration(2 * time.Second / commandsPerSecond))
	}
	slices.Sort(latencies)
	t.Logf("%d envelopes/s, %d syncs/s, commit p50 %v, p99 %v", w.Counts["envelopes"]/seconds, w.Counts["log syncs"]/seconds, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	// Plain Raft takes 4 envelopes and 1 sync per command and replica.
	require.Less(t, w.Counts["envelopes"], len(latencies)*len(options.Machines))
	w.Finish()
}
