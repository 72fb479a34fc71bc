package durability_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestLatePinDoesNotSupersedeALaterProtect(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.protectTree(modelTree{"a": 1})
	m.protectTree(modelTree{"a": 2})
	pinVersion := func(number int, proposerIndex uint64) {
		update := &pb.UpdateCopiesCommand{
			Action: pb.CopyAction_COPY_ACTION_RETAIN, PinsCopies: true, Files: []*pb.FileVersion{newModelFile("a", number)},
		}
		_, err := m.Execute(&pb.DurabilityCommand{
			ProposerIndex: proposerIndex, Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update},
		})
		require.NoError(t, err)
	}
	beginUpload := func(number int) (commitUpload func(proposerIndex uint64)) {
		items, payloadSize := durabilitytest.NewItems(newModelFile("a", number))
		reservation, err := m.PlanReservation(m.state, uint64(number), modelCollectionID, payloadSize)
		require.NoError(t, err)
		reservation.GetReserveStripes().Purpose = pb.SessionPurpose_SESSION_PURPOSE_PROJECT
		result, err := m.Execute(reservation)
		require.NoError(t, err)
		commit := durabilitytest.NewCommitCommand(result.Stripes[0], items)
		return func(proposerIndex uint64) {
			commit.ProposerIndex = proposerIndex
			_, err = m.Execute(commit)
			require.NoError(t, err)
		}
	}
	stallIndex := m.logIndex
	pinVersion(2, m.logIndex)
	pinVersion(1, stallIndex)
	require.Equal(t, []string{"a=2"}, m.listBase(nil, math.MaxInt64))
	beginUpload(3)(stallIndex)
	require.Equal(t, []string{"a=2"}, m.listBase(nil, math.MaxInt64))

	commitFirst, commitSecond, commitThird := beginUpload(4), beginUpload(5), beginUpload(6)
	commitFirst(m.logIndex)
	require.Equal(t, []string{"a=4"}, m.listBase(nil, math.MaxInt64))
	commitThird(m.logIndex)
	commitSecond(m.logIndex)
	require.Equal(t, []string{"a=6"}, m.listBase(nil, math.MaxInt64))
}
