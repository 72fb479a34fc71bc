package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
)

// divergeReplica commits an entry that only the replica of the site at siteIndex rejects, and returns its log index.
func (c *cluster) divergeReplica(siteIndex int) uint64 {
	ctx, group := makeContext(c.t), raftgroup.Durability
	c.restartWithMachine(siteIndex, rejectDivergent)
	node := c.sites[siteIndex].node
	waitUntil(c.t, "the replica answers reads", func() bool { return node.WaitLinearizable(ctx, group) == nil })
	result, _ := c.sites[0].node.Propose(ctx, consensus.Proposal{Group: group, Command: []byte("divergent")})
	require.NotZero(c.t, result.Index)
	return result.Index
}

func TestDivergedReplicaAnswersNoRead(t *testing.T) {
	t.Parallel()
	for name, siteIndex := range map[string]int{"a voter": 2, "a learner": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ctx := startCluster(t, 4, 3), makeContext(t)
			c.divergeReplica(siteIndex)
			require.ErrorContains(t, c.sites[siteIndex].node.WaitLinearizable(ctx, raftgroup.Durability), "differs")
			require.NoError(t, c.sites[1].node.WaitLinearizable(ctx, raftgroup.Durability))
		})
	}
}

func TestReadsContinueIfNoSideIsAMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 2)
	c.divergeReplica(1)
	require.NoError(t, c.sites[0].node.WaitLinearizable(makeContext(t), raftgroup.Durability))
	require.ErrorContains(t, c.sites[1].node.WaitLinearizable(makeContext(t), raftgroup.Durability), "differs")
}

func TestLimitDivergedReplicaAnswersLookupsUntilTheComparison(t *testing.T) {
	t.Parallel()
	// A periodic comparison can precede the lookup of one attempt.
	const attemptCount = 10
	for range attemptCount {
		c := startCluster(t, 4, 3)
		index := c.divergeReplica(3)
		require.NoError(t, c.sites[3].node.WaitApplied(makeContext(t), raftgroup.Durability, index))
		answersLookups := func() bool { return c.sites[3].node.GetStaleness(raftgroup.Durability) < time.Hour }
		wasUndetected := answersLookups()
		require.Eventually(t, func() bool { return !answersLookups() }, 30*time.Second, 10*time.Millisecond)
		c.waitForSides(3)
		if wasUndetected {
			return
		}
	}
	t.Fatalf("each of %d divergences was detected before the first lookup; update the trust model", attemptCount)
}
