package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func TestRestoreUnderVersion1DropsAnItemWithoutATombstone(t *testing.T) {
	shard, laterShard := newTestShard(t), newTestShard(t)
	newFile := func(path string) *pb.FileVersion {
		return &pb.FileVersion{Path: []byte(path), Hash: make([]byte, hashSize)}
	}
	for _, stageID := range []uint64{^uint64(1), ^uint64(2)} {
		shard.stageItems(&pb.IndexStage{StageId: stageID, Files: []*pb.FileVersion{newFile("a"), newFile("ab")}})
		laterShard.stageItems(&pb.IndexStage{StageId: stageID, Files: []*pb.FileVersion{newFile("ab")}})
	}
	restored, err := NewItemCursor(shard.state, testProjectID, testCollectionID, nil, stagesUpTo(2))
	require.NoError(t, err)
	later, err := NewItemCursor(laterShard.state, testProjectID, testCollectionID, nil, stagesUpTo(2))
	require.NoError(t, err)

	entry := kv.LogEntry{Index: ^uint64(3), Version: version.V1}
	hiddenCount, _, err := HideSupersededItems(shard.state, entry, testProjectID, restored, later, func([]byte, uint64) bool { return true })
	require.NoError(t, err)
	require.Equal(t, 1, hiddenCount)
	require.Equal(t, map[string]uint64{"ab": 0}, shard.listItemSizes(stagesUpTo(3)))
	require.NoError(t, kv.ScanPrefix(shard.state, GetItemKeyPrefix(testProjectID), func(_, value []byte) error {
		require.NotEmpty(t, value)
		return nil
	}))
}
