package consensus_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
)

func TestAccessEntriesDoNotQueueBehindDurabilityEntries(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 2, 1), makeContext(t)
	leader, learner := c.sites[0].node, c.sites[1]
	var link *transporttest.LinkProxy
	c.stopSite(1)
	learner.beforeStart = func() { link = c.federation.NewLinkProxy(learner.server) }
	c.startSite(1)
	proposeAndWait := func(group raftgroup.ID) {
		result, err := leader.Propose(ctx, consensus.Proposal{Group: group, Command: []byte("small")})
		require.NoError(t, err)
		require.NoError(t, learner.node.WaitApplied(ctx, group, result.Index))
	}
	proposeAndWait(raftgroup.Access)
	proposeAndWait(raftgroup.Durability)

	link.BlockLargeWrites()
	command := make([]byte, 16*transporttest.BlockedReadSize)
	_, _ = rand.Read(command[1:])
	_, err := leader.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Command: command})
	require.NoError(t, err)
	require.Eventually(t, link.HasBlockedConnection, testTimeout, 10*time.Millisecond)
	link.RefuseNewConnections()
	proposeAndWait(raftgroup.Access)
}
