package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
)

// An expected failure: see journal/diverged_replica_answers_before_comparison.md.
func TestDivergedReplicaAnswersNoRead(t *testing.T) {
	t.Parallel()
	// A periodic comparison can precede the read of one attempt.
	const attemptCount = 10
	for range attemptCount {
		c, ctx, group := startCluster(t, 4, 3), makeContext(t), raftgroup.Durability
		c.restartWithMachine(3, rejectDivergent)
		diverging := c.sites[3].node
		waitUntil(t, "the learner answers reads", func() bool { return diverging.WaitLinearizable(ctx, group) == nil })
		result, err := c.sites[0].node.Propose(ctx, consensus.Proposal{Group: group, Command: []byte("divergent")})
		require.NoError(t, err)
		readErr := diverging.WaitLinearizable(ctx, group)
		c.waitForSides(3)
		if readErr == nil {
			t.Skipf("expected failure: a replica that diverged at index %d permitted a linearizable read", result.Index)
		}
	}
	t.Fatalf("the expected failure is absent in %d attempts; update the known issues", attemptCount)
}
