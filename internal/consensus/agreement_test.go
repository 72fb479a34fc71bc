package consensus_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
)

// restartWithMachine restarts a site with another state machine for the durability group.
func (c *cluster) restartWithMachine(index int, machine kv.ApplyFunc) {
	c.stopSite(index)
	c.sites[index].config.Machines[raftgroup.Durability] = machine
	c.startSite(index)
}

func rejectDivergent(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if string(entry.Command) == "divergent" {
		return nil, errcode.New(errcode.Invalid, "an extra rule")
	}
	return appendCommand(tx, entry)
}

// waitForSides waits until exactly dissenters are outvoted, and every site names the other side.
func (c *cluster) waitForSides(dissenters ...int) {
	waitUntil(c.t, "every site knows the other side", func() bool {
		for i, s := range c.sites {
			var expected, actual []string
			for j, other := range c.sites {
				if slices.Contains(dissenters, i) != slices.Contains(dissenters, j) {
					expected = append(expected, other.config.Site)
				}
			}
			for _, mismatch := range s.node.GetMismatches() {
				actual = append(actual, mismatch.GetSite())
			}
			if !slices.Equal(expected, actual) || slices.Contains(dissenters, i) != (s.node.CheckNotDissenting() != nil) {
				return false
			}
		}
		return true
	})
}

func TestDivergedReplicas(t *testing.T) {
	for name, test := range map[string]struct{ faulty, dissenters []int }{
		"a learner":      {[]int{4}, []int{4}},
		"a voter":        {[]int{0}, []int{0}},
		"half":           {[]int{0, 2}, []int{1, 3, 4}},
		"most of voters": {[]int{0, 1, 2}, []int{3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, ctx, group := startCluster(t, 5, 4), makeContext(t), raftgroup.Durability
			answering := slices.IndexFunc([]int{0, 1}, func(i int) bool { return !slices.Contains(test.dissenters, i) })
			requireAgreement := func() error {
				node := c.sites[answering].node
				c.proposeCommands(answering, group, "shared", 1)
				ctx := makeContext(t) // The waits since the test's start have their own timeouts.
				require.NoError(t, node.WaitLinearizable(ctx, group))
				return node.WaitFullAgreement(ctx, group, node.GetAppliedIndex(group))
			}
			for _, index := range test.faulty {
				c.restartWithMachine(index, rejectDivergent)
			}
			require.NoError(t, requireAgreement())

			result, _ := c.sites[answering].node.Propose(ctx, consensus.Proposal{Group: group, Command: []byte("divergent")})
			require.NotZero(t, result.Index)
			require.ErrorContains(t, c.sites[answering].node.WaitFullAgreement(ctx, group, result.Index), "differ")
			c.waitForSides(test.dissenters...)
			dissenter := c.sites[test.dissenters[0]].node
			require.ErrorContains(t, dissenter.WaitLinearizable(ctx, raftgroup.Access), "differs")
			waitUntil(t, "the dissenter leads no group", func() bool {
				return !slices.ContainsFunc([]raftgroup.ID{0, 1, 2, 3}, dissenter.IsLeader)
			})

			// A restart forgets nothing, even if the other side is away.
			c.stopSite(test.dissenters[0])
			c.restartWithMachine(answering, c.sites[answering].config.Machines[group])
			require.NotEmpty(t, c.sites[answering].node.GetMismatches())
			c.startSite(test.dissenters[0])
			require.ErrorContains(t, requireAgreement(), "differ")

			for _, index := range test.dissenters {
				c.stopSite(index)
				_, err := consensus.Reset(c.sites[index].config)
				require.NoError(t, err)
				c.restartWithMachine(index, appendCommand)
				waitUntil(t, "the empty replica has caught up", func() bool {
					return !slices.ContainsFunc([]raftgroup.ID{0, 1, 2, 3}, func(id raftgroup.ID) bool {
						return c.sites[index].node.GetStatus(id).IsVoting == (index == 4)
					})
				})
			}
			c.waitForSides()
			require.NoError(t, requireAgreement())
		})
	}
}

func TestLargestOfThreeSidesAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 4)
	c.restartWithMachine(0, rejectDivergent)
	c.restartWithMachine(1, func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) { return nil, tx.Set(entry.Command, nil) })
	_, _ = c.sites[3].node.Propose(makeContext(t), consensus.Proposal{Group: raftgroup.Durability, Command: []byte("divergent")})
	waitUntil(t, "only the side of two voters answers", func() bool {
		for i, expectedCount := range []int{3, 3, 2, 2} {
			node := c.sites[i].node
			if len(node.GetMismatches()) != expectedCount || (node.CheckNotDissenting() == nil) != (expectedCount == 2) {
				return false
			}
		}
		return true
	})
}

func TestCoreThatDoesNotApplyIsNamed(t *testing.T) {
	t.Parallel()
	c, ctx, resumed := startCluster(t, 3, 2), makeContext(t), make(chan struct{})
	c.restartWithMachine(2, func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		<-resumed
		return appendCommand(tx, entry)
	})
	node := c.sites[0].node
	waitUntil(t, "the learner is heard", func() bool { return c.sites[2].node.WaitLinearizable(ctx, raftgroup.Durability) == nil })
	result, err := node.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Command: []byte("command")})
	assert.NoError(t, err)
	assert.NoError(t, node.WaitMajorityAgreement(ctx, raftgroup.Durability, result.Index))
	assert.ErrorContains(t, node.WaitFullAgreement(ctx, raftgroup.Durability, result.Index), "site03")
	assert.Equal(t, []string{"site03"}, node.ListLaggingSites())
	shortContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	assert.Error(t, node.WaitReplicasApplied(shortContext, raftgroup.Durability, result.Index))
	close(resumed)
	require.NoError(t, node.WaitReplicasApplied(ctx, raftgroup.Durability, result.Index))
	require.GreaterOrEqual(t, c.sites[2].node.GetAppliedIndex(raftgroup.Durability), result.Index)
	waitUntil(t, "the learner has caught up", func() bool { return len(node.ListLaggingSites()) == 0 })
}

// startClusterWithCutLink returns three voters, and a learner without a link to the leader of group.
func startClusterWithCutLink(t *testing.T, group raftgroup.ID) *cluster {
	c := startCluster(t, 4, 3)
	node := c.sites[0].node
	waitUntil(t, "the leaders are balanced", func() bool {
		leaders := map[string]bool{}
		for id := range raftgroup.ID(groupCount) {
			leaders[node.GetStatus(id).Leader] = true
		}
		return len(leaders) == 3 && !leaders[""]
	})
	require.NoError(t, c.sites[3].node.WaitLinearizable(makeContext(t), group))
	c.stopSite(3)
	c.sites[3].refusedSite = node.GetStatus(group).Leader
	c.startSite(3)
	return c
}

// handlerStream makes a context that of a gRPC handler.
type handlerStream struct{ grpc.ServerTransportStream }

func (handlerStream) Method() string { return "/test/Propose" }

func TestCoreWithoutALinkToTheLeaderOfAnIdleGroupRefusesProposals(t *testing.T) {
	t.Parallel()
	node := startClusterWithCutLink(t, raftgroup.Durability).sites[3].node
	waitUntil(t, "a refusal before the timeout", func() bool {
		ctx, cancel := context.WithTimeout(grpc.NewContextWithServerTransportStream(t.Context(), handlerStream{}), time.Second)
		defer cancel()
		_, err := node.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Command: []byte("refused")})
		return err != nil && strings.Contains(err.Error(), "has not heard a leader")
	})
}

func TestFullAgreementDoesNotWaitForACoreWithoutALinkToTheLeader(t *testing.T) {
	t.Parallel()
	group := raftgroup.Durability
	c, ctx := startClusterWithCutLink(t, group), makeContext(t)
	node := c.sites[0].node
	if c.sites[3].refusedSite == c.sites[0].config.Site {
		node = c.sites[1].node
	}
	c.proposeCommands(0, group, "missed", 1)
	require.NoError(t, node.WaitLinearizable(ctx, group))
	index := node.GetAppliedIndex(group)
	waitUntil(t, "the learner knows of the entry", func() bool {
		readIndex, _ := c.sites[3].node.GetReadIndex(ctx, group)
		return readIndex >= index
	})
	waitUntil(t, "full agreement", func() bool { return node.WaitFullAgreement(ctx, group, index) == nil })
}
