package consensus_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
)

// The missed commands are 16 times Config.RetainedLogBytes, but only an eighth of the state.
func TestReplicaOfALargeStateReceivesOnlyWhatItMissed(t *testing.T) {
	t.Parallel()
	const commandSize, missedCount = 128 << 10, 8
	c, random := startCluster(t, 3, 3), rand.NewChaCha8([32]byte{})
	var expected []string
	proposeCommands := func(count int) {
		for range count {
			command := make([]byte, commandSize)
			_, _ = random.Read(command[1:])
			_, err := c.sites[0].node.Propose(makeContext(t), consensus.Proposal{Group: indexGroup, Command: command})
			require.NoError(t, err)
			expected = append(expected, string(command))
		}
	}
	proposeCommands(8 * missedCount)
	c.requireCommands(indexGroup, expected)
	c.stopSite(1)
	proposeCommands(missedCount)
	time.Sleep(5 * time.Second) // The replica counts as inactive within this time, and a compaction would follow.

	receiver := c.sites[1]
	receiver.checkCall = func(method string) error {
		if method != pb.Raft_SendSnapshot_FullMethodName {
			return nil
		}
		t.Error("the replica is sent a snapshot")
		return errcode.New(errcode.Conflict, "no snapshot is expected")
	}
	c.startSite(1)
	c.requireCommands(indexGroup, expected)
	t.Logf("received %d bytes for %d missed, of a state of %d", receiver.server.Traffic.ReceivedBytes.Load(), missedCount*commandSize, len(expected)*commandSize)
	require.Less(t, int(receiver.server.Traffic.ReceivedBytes.Load()), 2*missedCount*commandSize)
}
