package consensus_test

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
)

func TestRefusedSnapshotSendsNoChunks(t *testing.T) {
	t.Parallel()
	const commandSize, commandCount = 128 << 10, 16
	c := startCluster(t, 2, 1)
	c.stopSite(1)
	random := rand.NewChaCha8([32]byte{})
	for range commandCount {
		command := make([]byte, commandSize)
		_, _ = random.Read(command[1:])
		_, err := c.sites[0].node.Propose(makeContext(t), consensus.Proposal{Group: indexGroup, Command: command})
		require.NoError(t, err)
	}
	receiver := c.sites[1]
	for _, directory := range receiver.config.Directories {
		emptyDirectory(t, directory)
	}
	var refusalCount atomic.Int32
	receiver.checkCall = func(method string) error {
		if method != pb.Raft_SendSnapshot_FullMethodName {
			return nil
		}
		time.Sleep(100 * time.Millisecond) // The refusal takes a round trip.
		refusalCount.Add(1)
		return errcode.New(errcode.Conflict, "the previous leader is still sending")
	}
	c.startSite(1)
	waitUntil(t, "every group is refused repeatedly", func() bool { return refusalCount.Load() >= 6*groupCount })
	require.Less(t, int(receiver.server.Traffic.ReceivedBytes.Load()), commandSize*commandCount)
}
