package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

func newShardWitness(shard kv.Reader, logIndex uint64) *witness {
	sendExtract := func(
		_ context.Context, request *pb.ReplicaExtractRequest, send func(*pb.ReplicaExtractChunk) error,
	) error {
		return backup.SendExtract(shard, logIndex, 1, request, send)
	}
	return &witness{replica: &replica{sendExtract: sendExtract}}
}

func TestStaleShardTakesItsItemsFromAReplicaOrIsRefused(t *testing.T) {
	const group, projectID = 2, 7
	shard, laterShard, key := kv.NewMemory(), kv.NewMemory(), append(index.GetItemKeyPrefix(projectID), 'b')
	require.NoError(t, laterShard.Set(key, []byte("item")))
	r := &restoration{
		projects:  []*pb.Project{{Id: projectID, Name: "study", Positions: []*pb.Position{{Group: group, Index: 5}}}},
		witnesses: []*witness{{}, newShardWitness(laterShard, 4)},
	}
	require.NoError(t, r.completeShard(t.Context(), &pb.Position{Group: group, Index: 5}, shard))
	stale := &pb.Position{Group: group, Index: 4}
	require.ErrorContains(t, r.completeShard(t.Context(), stale, shard), `project "study"`)

	r.witnesses = append(r.witnesses, newShardWitness(laterShard, 5))
	require.NoError(t, r.completeShard(t.Context(), stale, shard))
	value, _, err := shard.Get(key)
	require.NoError(t, err)
	require.Equal(t, "item", string(value))
}

func TestLaterItemsComeFromAnotherReplicaIfTheNewestLagsInTheShard(t *testing.T) {
	const group, projectID = 2, 7
	laterShard, key := kv.NewMemory(), append(index.GetItemKeyPrefix(projectID), 'b')
	require.NoError(t, laterShard.Set(key, []byte("item")))
	later := &pb.Project{Id: projectID, Name: "study", Positions: []*pb.Position{{Group: group, Index: 5}}}
	project := updatedProject{&sharing.UpdatedProject{Later: later}, newShardWitness(laterShard, 4).replica}
	for otherIndex, isComplete := range map[uint64]bool{4: false, 5: true} {
		r := &restoration{witnesses: []*witness{newShardWitness(laterShard, otherIndex)}}
		items, err := r.readLaterItems(t.Context(), project, group)
		require.NoError(t, err)
		_, isFound, err := items.Get(key)
		require.NoError(t, err)
		require.Equal(t, isComplete, isFound)
		require.Equal(t, isComplete, len(r.IncompleteProjects) == 0)
	}
}
