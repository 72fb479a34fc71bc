package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

const fiveYears = 5 * 365 * 24 * time.Hour

// measureLogTimeError commits a command at siteID, and returns its time minus the true time.
func measureLogTimeError(w *simulation.World, siteID uint32) (timeError time.Duration) {
	w.CheckState = func(_ uint32, entry kv.LogEntry, _ *kv.Memory) {
		timeError = time.Duration(entry.TimeNanos - w.GetTrueUnixNanos())
	}
	w.RunUntil("a commit", 10*time.Second, proposeCommand(w, siteID, 0))
	return timeError.Round(time.Second)
}

func TestLeaderWithAWrongClockStampsTheVotersTimeAndHandsOver(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{fiveYears, -fiveYears, time.Hour} {
		w := newWorldWithVoters(t, 5, 5)
		w.RunFor(time.Minute)
		// Silent voters still count with their last readings.
		w.CrashSite(4)
		w.CrashSite(5)
		w.SetClockOffset(1, offset)
		require.Zero(t, measureLogTimeError(w, 1))
		w.RunUntil("another leader", 10*time.Second, func() bool { return !w.GetStatus(1, 0).IsLeader })
		w.RunFor(time.Minute)
		require.False(t, w.GetStatus(1, 0).IsLeader)
		require.Zero(t, measureLogTimeError(w, 1))
	}
}

func TestPermittedSkewMovesNoLeader(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 3, 3)
	w.SetClockOffset(1, 10*time.Minute)
	w.RunFor(time.Minute)
	require.Equal(t, 10*time.Minute, measureLogTimeError(w, 2))
}

func TestOneOfTwoClocksMovesTheTimeInNeitherDirection(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{fiveYears, -fiveYears} {
		w := newWorldWithVoters(t, 2, 2)
		require.Zero(t, measureLogTimeError(w, 1))
		w.SetClockOffset(1, offset)
		w.RunFor(time.Second)
		require.Less(t, measureLogTimeError(w, 1).Abs(), 3*time.Second)
	}
}

func TestVotersThatReportNoTimeAreLeftOut(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 5, 5)
	w.Filter = func(from uint32, send protocol.Send) bool {
		if from >= 3 {
			send.Envelope.UnixNs = 0
		}
		return true
	}
	w.RunFor(time.Second)
	w.SetClockOffset(1, fiveYears)
	require.Zero(t, measureLogTimeError(w, 1))
}

func TestTimeThatIsAheadOfTheVotersIsCorrected(t *testing.T) {
	t.Parallel()
	w := newWorldWithVoters(t, 3, 3)
	setOffsets := func(offset time.Duration) {
		for siteID := uint32(1); siteID <= 3; siteID++ {
			w.SetClockOffset(siteID, offset)
		}
		w.RunFor(time.Second)
	}
	// proposeRequest returns the index at which the request was applied.
	proposeRequest := func(requestID string) (index uint64) {
		w.Propose(1, 0, []byte(requestID), []byte{1}, func(result *pb.RaftResult, _ error) { index = result.GetIndex() })
		w.RunUntil("a result", time.Second, func() bool { return index != 0 })
		return index
	}
	setOffsets(fiveYears)
	require.Equal(t, fiveYears, measureLogTimeError(w, 1))
	index := proposeRequest("before")

	setOffsets(0)
	require.Zero(t, measureLogTimeError(w, 1))
	require.Equal(t, index, proposeRequest("before"))
	setOffsets(protocol.RequestRetention + time.Minute)
	require.Greater(t, proposeRequest("before"), index)
	w.Finish()
}
