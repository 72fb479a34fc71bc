package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestEpochProofFailsAfterAnyChangeOfItsPublisher(t *testing.T) {
	const publisherID, collectionID = 7, 9
	state := kv.NewMemory()
	require.NoError(t, kv.SetMessage(state, makeKey(prefixPublisher, publisherID), &pb.IndexPublisherState{
		Epoch: 3, LastBatchEpoch: 3, LastBatchSequence: 5, Incarnations: map[uint64]uint64{collectionID: 1},
	}))
	for name, c := range map[string]struct {
		change  func(*pb.EpochProof)
		isMatch bool
	}{
		"unchanged":                         {func(*pb.EpochProof) {}, true},
		"a later batch of the same session": {func(proof *pb.EpochProof) { proof.Sequence = 4 }, true},
		"another process":                   {func(proof *pb.EpochProof) { proof.Epoch, proof.Sequence = 2, 0 }, false},
		"a lost batch":                      {func(proof *pb.EpochProof) { proof.Sequence = 6 }, false},
		"entries of an earlier publish":     {func(proof *pb.EpochProof) { proof.Incarnation = 2 }, false},
		"a move without a batch":            {func(proof *pb.EpochProof) { proof.MoveCount = 1 }, false},
	} {
		proof := &pb.EpochProof{Epoch: 3, Sequence: 5, Incarnation: 1}
		c.change(proof)
		isMatch, err := MatchesEpochProof(state, publisherID, collectionID, proof)
		require.NoError(t, err)
		require.Equal(t, c.isMatch, isMatch, name)
	}
}
