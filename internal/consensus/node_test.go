package consensus_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
)

func TestProposalLimitsAndRejections(t *testing.T) {
	t.Parallel()
	node, ctx := consensustest.StartSingleNode(t, makeMachines()), makeContext(t)
	for _, proposal := range []consensus.Proposal{
		{},
		{Command: make([]byte, consensus.MaxCommandSize+1)},
		{Command: []byte("a"), Group: groupCount},
		{Command: []byte("a"), RequestID: make([]byte, consensus.MaxRequestIDSize+1)},
	} {
		_, err := node.Propose(ctx, proposal)
		require.Equal(t, errcode.Invalid, errcode.Get(err), err)
	}
	result, err := node.Propose(ctx, consensus.Proposal{Command: []byte("!no")})
	require.Equal(t, errcode.Denied, errcode.Get(err))
	require.EqualError(t, err, `rejected "!no"`)
	require.NotZero(t, result.Index)

	largest := bytes.Repeat([]byte("ab"), consensus.MaxCommandSize/2)
	_, err = node.Propose(ctx, consensus.Proposal{Command: largest})
	require.NoError(t, err)
	require.True(t, string(largest) == readCommands(t, node.GetReader(raftgroup.Access))[0])
	require.Empty(t, readCommands(t, node.GetReader(raftgroup.Durability)))
}

func TestViewIgnoresLaterCommands(t *testing.T) {
	t.Parallel()
	node, ctx := consensustest.StartSingleNode(t, makeMachines()), makeContext(t)
	first, err := node.Propose(ctx, consensus.Proposal{Group: indexGroup, Command: []byte("first")})
	require.NoError(t, err)
	view := node.OpenView(indexGroup)
	defer view.Close()
	_, err = node.Propose(ctx, consensus.Proposal{Group: indexGroup, Command: []byte("second")})
	require.NoError(t, err)
	require.Equal(t, first.Index, view.AppliedIndex)
	require.Equal(t, []string{"first"}, readCommands(t, view))
}

func TestBlockedIndexDoesNotDelayAccess(t *testing.T) {
	t.Parallel()
	machines, release := makeMachines(), make(chan struct{})
	machines[indexGroup] = func(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
		<-release
		return appendCommand(tx, entry)
	}
	node, ctx := consensustest.StartSingleNode(t, machines), makeContext(t)
	defer close(release)
	blockedContext, cancel := context.WithCancel(ctx)
	blocked := node.ProposeAsync(blockedContext, consensus.Proposal{Group: indexGroup, Command: []byte("rescan")})
	_, err := node.Propose(ctx, consensus.Proposal{Command: []byte("revoke")})
	require.NoError(t, err)
	require.NoError(t, node.WaitLinearizable(ctx, raftgroup.Access))
	cancel()
	_, err = blocked.Wait(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

func TestBootstrapAndOpenRefuseWrongDirectories(t *testing.T) {
	t.Parallel()
	config := consensus.Config{Site: "site01", SiteID: 1, Directories: []string{t.TempDir()}, Machines: makeMachines(), Logger: makeLogger(t)}
	require.NoError(t, consensus.Bootstrap(config, [][]byte{[]byte("a"), []byte("b")}))
	require.Equal(t, errcode.Conflict, errcode.Get(consensus.Bootstrap(config, nil)))

	node, err := consensus.Open(config)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, readCommands(t, node.GetReader(raftgroup.Access)))
	_, err = consensus.Open(config)
	require.ErrorContains(t, err, "another core is using it")
	require.NoError(t, node.Close())

	config.SiteID = 2
	_, err = consensus.Open(config)
	require.ErrorContains(t, err, "belongs to site ID 1, not 2")
}

func TestBackupOmitsTheHistorySecret(t *testing.T) {
	t.Parallel()
	headerCount := 0
	require.NoError(t, consensustest.StartSingleNode(t, makeMachines()).BackUp(func(chunk *pb.RaftSnapshotChunk) error {
		if header := chunk.GetHeader(); header != nil {
			headerCount++
			require.Empty(t, header.GetState().GetHistorySecret())
		}
		return nil
	}))
	require.EqualValues(t, groupCount, headerCount)
}
