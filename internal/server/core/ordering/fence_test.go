package ordering

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
)

func TestDelayedPinFollowsAProjectProtectOnlyIfItsProposerRepeatsIt(t *testing.T) {
	f := newFixture(t)
	files := []*pb.FileVersion{{Path: []byte("a")}}
	mark := call{"MarkProtectedPaths", &pb.MarkProtectedPathsRequest{Paths: [][]byte{[]byte("a")}, IsForProject: true}}
	for _, pin := range []call{
		makeProjectCommit("a"),
		{"LinkCopies", &pb.LinkCopiesRequest{Files: files, Purpose: pb.SessionPurpose_SESSION_PURPOSE_PROJECT}},
		{"ExtendRetention", &pb.ExtendRetentionRequest{Files: files, PinsCopies: true}},
	} {
		keys := commandorder.GetRule(f.fullNames[pin.name]).GetKeys(commandorder.Call{}, pin.request)
		delayed := consensus.Proposal{
			Group: raftgroup.Durability, Command: []byte("pin"), RequestID: []byte(pin.name),
			Order: &pb.CommandOrder{
				CallId: []byte(pin.name), FenceKeys: keys.Fences, ProposerIndex: f.replica.GetAppliedIndex(raftgroup.Durability),
			},
		}
		require.NoError(t, f.runCommand(mark))
		expectedCount := f.getCommandCount()
		_, err := f.replica.Propose(t.Context(), delayed)
		require.Error(t, err, pin.name)
		require.Equal(t, expectedCount, f.getCommandCount(), pin.name)

		_, err = proposePastFences(t.Context(), delayed, f.replica.Propose)
		require.NoError(t, err, pin.name)
		require.Equal(t, expectedCount+1, f.getCommandCount(), pin.name)
	}
}

func TestRepeatedProposalKeepsItsFences(t *testing.T) {
	f, keys := newFixture(t), []uint64{1}
	proposeAfterMark := func(ctx context.Context, proposal consensus.Proposal) (consensus.Result, error) {
		mark := &pb.CommandOrder{CallId: commandorder.NewID(), MarkedKeys: keys}
		_, err := f.replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Durability, Order: mark})
		require.NoError(t, err)
		return f.replica.Propose(ctx, proposal)
	}
	order := &pb.CommandOrder{CallId: []byte("pin"), FenceKeys: keys}
	pin := consensus.Proposal{Group: raftgroup.Durability, Command: []byte("pin"), Order: order}
	result, err := proposePastFences(t.Context(), pin, proposeAfterMark)
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	require.False(t, result.IsOutOfOrder, "the caller must be able to repeat its command")
	require.Zero(t, f.getCommandCount())
}

func TestEarlierAttemptOfAReleaseDoesNotApplyAfterItsRetry(t *testing.T) {
	f := newFixture(t)
	ctx := f.beginCommand()
	keys := commandorder.GetRule(f.fullNames[unprotect.name]).GetKeys(commandorder.Call{}, unprotect.request)
	delayed := consensus.Proposal{Group: raftgroup.Durability, Command: []byte("release"), Order: &pb.CommandOrder{
		CallId: []byte("release"), FenceKeys: keys.Fences, ProposerIndex: f.replica.GetAppliedIndex(raftgroup.Durability),
	}}
	f.swapHandler(func(propose func() error) error {
		err := propose()
		_, _ = f.replica.Propose(t.Context(), delayed) // The command count shows its result.
		return err
	})
	require.NoError(t, f.sendCall(ctx, f.direct, unprotect))
	require.Equal(t, 1, f.getCommandCount(), "an earlier attempt applied during the retry")

	require.True(t, commandorder.IsStale(f.sendCall(ctx, f.direct, unprotect)), "an attempt applied after the retry")
	require.Equal(t, 1, f.getCommandCount())
	require.NoError(t, f.sendCall(ctx, f.direct, unprotect), "a client that lost the reply continues")
}

func TestCompletedReleaseDoesNotMakeAnotherCommandStale(t *testing.T) {
	f := newFixture(t)
	var contexts []context.Context
	for _, id := range []string{"first", "second"} {
		header := commandorder.GetCommand(f.beginCommand()).GetHeader()
		header.Id = []byte(id)
		contexts = append(contexts, commandorder.ReceiveCommand(t.Context(), header))
	}
	for _, ctx := range contexts {
		require.NoError(t, f.sendCall(ctx, f.direct, unprotect))
	}
}
