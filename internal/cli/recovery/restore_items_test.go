package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/state/index"
)

func TestStaleShardTakesItsItemsFromAReplicaOrIsRefused(t *testing.T) {
	const group, projectID = 2, 7
	shard, laterShard, key := kv.NewMemory(), kv.NewMemory(), append(index.GetItemKeyPrefix(projectID), 'b')
	require.NoError(t, laterShard.Set(key, []byte("item")))
	newWitness := func(logIndex uint64) *witness {
		sendExtract := func(
			_ context.Context, request *pb.ReplicaExtractRequest, send func(*pb.ReplicaExtractChunk) error,
		) error {
			return backup.SendExtract(laterShard, logIndex, request, send)
		}
		return &witness{replica: &replica{sendExtract: sendExtract}}
	}
	r := &restoration{
		projects:  []*pb.Project{{Id: projectID, Name: "study", Positions: []*pb.Position{{Group: group, Index: 5}}}},
		witnesses: []*witness{{}, newWitness(4)},
	}
	require.NoError(t, r.completeShard(t.Context(), &pb.Position{Group: group, Index: 5}, shard))
	stale := &pb.Position{Group: group, Index: 4}
	require.ErrorContains(t, r.completeShard(t.Context(), stale, shard), `project "study"`)

	r.witnesses = append(r.witnesses, newWitness(5))
	require.NoError(t, r.completeShard(t.Context(), stale, shard))
	value, _, err := shard.Get(key)
	require.NoError(t, err)
	require.Equal(t, "item", string(value))
}
