package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

func TestSteadySmallManifestsLeaveTheLeaderOncePerVoter(t *testing.T) {
	t.Parallel()
	w := startFederation(t, 1, 125_000_000)
	leader, sentCount := protocol.GetSiteID(w.GetStatus(14, raftgroup.Durability).LeaderID), 0
	proposeManifests := func(count int) {
		for range count {
			w.Propose(w.DrawSite(), raftgroup.Durability, nil, make([]byte, 10_000), func(_ *pb.RaftResult, err error) { require.NoError(t, err) })
			w.RunFor(20 * time.Millisecond)
		}
		w.RunFor(200 * time.Millisecond)
	}
	proposeManifests(300)
	w.Filter = func(from uint32, send protocol.Send) bool {
		for _, message := range send.Envelope.GetMessages() {
			if from == leader {
				sentCount += len(message.GetEntries())
			}
		}
		return true
	}
	proposeManifests(100)
	require.Equal(t, 6*100, sentCount)
	w.Finish()
}
