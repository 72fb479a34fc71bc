package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// commitOverSlowLink returns how many commands a follower sent, and how many it received as log entries.
func commitOverSlowLink(
	t *testing.T, commandCount, commandBytes int, limitRate func(w *simulation.World, leader, proposer uint32),
) (sentCount, appendedCount int) {
	options := makeOptions(3, 3, 20*time.Millisecond)
	options.RetainedLogBytes = 32 << 20
	w := simulation.NewWorld(t, options)
	w.RunFor(20 * time.Second)
	leader := protocol.GetSiteID(w.GetStatus(1, indexGroup).LeaderID)
	proposer := leader%3 + 1
	limitRate(w, leader, proposer)
	w.Filter = func(_ uint32, send protocol.Send) bool {
		sentCount += len(send.Envelope.GetCommands())
		for _, message := range send.Envelope.GetMessages() {
			for _, entry := range message.GetEntries() {
				if send.SiteID == proposer && len(entry.GetData()) >= commandBytes {
					appendedCount++
				}
			}
		}
		return true
	}
	remainingCount := commandCount
	for range commandCount {
		w.Propose(proposer, indexGroup, nil, make([]byte, commandBytes), func(_ *pb.RaftResult, err error) {
			require.NoError(t, err)
			remainingCount--
		})
	}
	w.RunUntil("the commits", time.Minute, func() bool { return remainingCount == 0 })
	return sentCount, appendedCount
}

func TestLeaderOnASlowLinkAppendsEachCommandOnce(t *testing.T) {
	t.Parallel()
	sentCount, appendedCount := commitOverSlowLink(t, 10, 10_000, func(w *simulation.World, leader, _ uint32) {
		w.LimitEntryRate(leader, 10_000)
	})
	require.Greater(t, sentCount, 10)
	require.Equal(t, 10, appendedCount)
}

func TestProposerOnASlowLinkSendsEachCommandOnce(t *testing.T) {
	t.Parallel()
	sentCount, _ := commitOverSlowLink(t, 4, 1<<20, func(w *simulation.World, _, proposer uint32) {
		w.LimitEntryRate(proposer, 300_000)
	})
	require.Equal(t, 4, sentCount)
}
