package keyholder

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestHoldersJoinNoAttemptThatRepeatsAnActivatedEpoch(t *testing.T) {
	s := &simulation{T: t, random: rand.New(rand.NewPCG(1, 0)), tx: kv.NewMemory(), history: []*pb.KeyState{{}}}
	s.createFederation(5)
	backup := s.tx.Clone()
	runAttempt := func() {
		require.NoError(t, s.applyCommand(&pb.KeyCommand{Epoch: 1, Step: &pb.KeyCommand_Open{Open: new(pb.Empty)}}))
		for range 4 { // join, deal, confirm, and record the activation
			for _, holder := range s.participants {
				require.NoError(t, holder.reconcileState(t.Context(), s.getState()))
			}
			_ = s.applyCommand(&pb.KeyCommand{Epoch: 1, Step: &pb.KeyCommand_StartDealing{StartDealing: new(pb.Empty)}})
		}
	}
	runAttempt()
	require.EqualValues(t, 1, s.getState().GetCurrent().GetEpoch())
	share := s.participants[0].shares.getShare(1)

	*s.tx = *backup
	runAttempt()
	require.Zero(t, s.getState().GetCurrent().GetEpoch(), "two sharings have the same epoch")
	require.Same(t, share, s.participants[0].shares.getShare(1))

	// A holder acts on a state that predates its share only if that share's history was undone.
	holder, earlier := s.participants[0], &pb.KeyState{}
	for _, isAbandoned := range []bool{false, true} {
		holder.isAbandoned = func(uint64) bool { return isAbandoned }
		require.NoError(t, holder.reconcileState(t.Context(), earlier))
		require.Equal(t, isAbandoned, holder.shares.keyState.Load() == earlier)
		require.Same(t, share, holder.shares.getShare(1))
	}
}
