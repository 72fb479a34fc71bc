package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestRestoreDeletesExcludedEntriesAndMakesTheAgentReconcile(t *testing.T) {
	shard, batch := newTestShard(t), &pb.ChangeBatch{Epoch: 1, Sequence: 1}
	for _, path := range []string{"a/b.key", "a/raw", "raw.txt", "raw/deep/c", "secret"} {
		batch.Files = append(batch.Files, &pb.FileVersion{Path: []byte(path), Hash: make([]byte, hashSize)})
	}
	require.NoError(t, shard.applyBatch(batch, 0))
	collection := &pb.Collection{
		Id: testCollectionID, PublisherId: testPublisherID, Root: []byte("/data"),
		Excludes: []string{"*.key", "raw/", "[invalid", "/data/secret"},
	}
	require.NoError(t, AlignRestoredCollection(shard.state, kv.LogEntry{Index: 1 << 40}, collection))
	var actual []string
	for _, file := range shard.listEntries() {
		actual = append(actual, string(file.Path))
	}
	require.Equal(t, []string{"a/raw", "raw.txt"}, actual)
	require.NotEqual(t, batch.Epoch, shard.beginEpoch().LastBatchEpoch)
}

func TestShardThatIsAheadOfAccessAcceptsTheRestoredIncarnationAndMoveCount(t *testing.T) {
	shard := newTestShard(t)
	require.NoError(t, shard.applyBatch(&pb.ChangeBatch{Epoch: 1, Sequence: 1}, 1))
	require.ErrorContains(t, shard.applyBatch(&pb.ChangeBatch{Epoch: 1, Sequence: 2}, 0), "unpublished")
	require.NoError(t, advanceMoveCount(shard.state, &pb.IndexPublisherState{}, testCollectionID, 1))
	collection := &pb.Collection{Id: testCollectionID, PublisherId: testPublisherID}
	require.NoError(t, AlignRestoredCollection(shard.state, kv.LogEntry{Index: 1 << 40}, collection))
	require.NoError(t, shard.applyBatch(&pb.ChangeBatch{Epoch: shard.beginEpoch().Epoch, Sequence: 1}, 0))
}
