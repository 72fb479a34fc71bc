package index

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// MatchesEpochProof reports whether an empty batch with the values of proof would be accepted, and would change nothing.
func MatchesEpochProof(reader kv.Reader, publisherID, collectionID uint64, proof *pb.EpochProof) (bool, error) {
	var state pb.IndexPublisherState
	if _, err := kv.GetMessage(reader, makeKey(prefixPublisher, publisherID), &state); err != nil {
		return false, err
	}
	hasBatches := proof.Sequence == 0 || state.LastBatchEpoch == proof.Epoch && state.LastBatchSequence >= proof.Sequence
	moveCount, err := getMoveCount(reader, collectionID)
	return err == nil && proof.Epoch != 0 && state.Epoch == proof.Epoch && hasBatches && moveCount == proof.MoveCount &&
		state.Incarnations[collectionID] == proof.Incarnation, err
}
