package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestMoveKeepsTheEntriesAndFencesLateCommands(t *testing.T) {
	const newPublisherID, incarnation = testPublisherID + 1, 3
	for _, isClearedFirst := range []bool{false, true} {
		shard, kept, added := newTestShard(t), newFile("a", "kept"), newFile("b", "added")
		require.NoError(t, shard.applyBatch(newBatch(1, 1, kept), incarnation))
		moved := &pb.Collection{Id: testCollectionID, PublisherId: newPublisherID, MoveCount: 1}
		requireIncarnation := func() {
			actual, err := GetIncarnation(shard.state, moved)
			require.NoError(t, err)
			require.EqualValues(t, incarnation, actual)
		}
		requireIncarnation()
		clearEntries := func(publisherID, incarnation, moveCount uint64) {
			require.NoError(t, clearCollection(shard.state, kv.LogEntry{}, &pb.IndexIncarnation{
				CollectionId: testCollectionID, PublisherId: publisherID, Incarnation: incarnation, MoveCount: moveCount,
			}))
		}
		requireFence := func() {
			require.Equal(t, errcode.Conflict, errcode.Get(shard.applyBatch(newBatch(1, 2, newFile("a", "late")), incarnation)))
		}
		if isClearedFirst {
			clearEntries(newPublisherID, incarnation, 1)
			requireFence()
		}
		_, err := beginEpoch(shard.state, newPublisherID)
		require.NoError(t, err)
		packed, err := PackChanges(newBatch(1, 1, added))
		require.NoError(t, err)
		require.NoError(t, applyChanges(shard.state, kv.LogEntry{}, &pb.IndexChanges{
			PublisherId: newPublisherID, Epoch: 1, Sequence: 1, CollectionId: testCollectionID, Incarnation: incarnation,
			MoveCount: 1, PackedChanges: packed,
		}))
		requireFence()
		clearEntries(testPublisherID, incarnation+1, 0)
		requireFiles(t, []*pb.FileVersion{kept, added}, shard.listEntries())
		requireIncarnation()

		clearEntries(testPublisherID, incarnation, 2)
		requireFence()
		requireFiles(t, []*pb.FileVersion{kept, added}, shard.listEntries())
		clearEntries(testPublisherID, incarnation+1, 2)
		require.Empty(t, shard.listEntries())
	}
}
