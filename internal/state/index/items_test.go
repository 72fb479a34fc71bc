package index

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/kv/kvtest"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// stagesUpTo is the visibility of a project whose version N published the stage with ID ^N.
type stagesUpTo uint64

func (v stagesUpTo) GetItemVersion(stageID, _ uint64, _ []byte) uint64 {
	if ^stageID > uint64(v) {
		return 0
	}
	return ^stageID
}

func (s *testShard) stageItems(stage *pb.IndexStage) *pb.IndexStageResult {
	stage.ProjectId, stage.CollectionId = testProjectID, testCollectionID
	command, err := proto.Marshal(&pb.IndexCommand{Command: &pb.IndexCommand_StageItems{StageItems: stage}})
	require.NoError(s.t, err)
	value, err := kvtest.LimitWork(Apply)(s.state, kv.LogEntry{Command: command, Version: version.V2})
	require.NoError(s.t, err)
	result := &pb.IndexStageResult{}
	require.NoError(s.t, proto.Unmarshal(value, result))
	return result
}

func (s *testShard) listItemSizes(visibility Visibility) map[string]uint64 {
	cursor, err := NewItemCursor(s.state, testProjectID, testCollectionID, nil, visibility)
	require.NoError(s.t, err)
	sizes := map[string]uint64{}
	for path := range names.WalkSubtree(cursor, nil, nil) {
		file, err := cursor.GetFile()
		require.NoError(s.t, err)
		sizes[string(path)] = file.Size
	}
	require.NoError(s.t, cursor.Close())
	return sizes
}

func TestEveryPrefixOfAPruningKeepsTheRetainedVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, sizes := newTestShard(t), map[string]uint64{}
		var retained []Visibility
		var expected []map[string]uint64
		const versionCount = 8
		for projectVersion := uint64(1); projectVersion <= versionCount; projectVersion++ {
			path, stage := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "path"), &pb.IndexStage{StageId: ^projectVersion}
			if rapid.Bool().Draw(t, "isRemoval") {
				stage.RemovedPaths = [][]byte{[]byte(path)}
				delete(sizes, path)
			} else {
				stage.Files = []*pb.FileVersion{newFile(path, fmt.Sprintf("%*s", projectVersion, ""))}
				sizes[path] = projectVersion
			}
			shard.stageItems(stage)
			if projectVersion == versionCount || rapid.Bool().Draw(t, "isRetained") {
				retained, expected = append(retained, stagesUpTo(projectVersion)), append(expected, maps.Clone(sizes))
			}
		}
		mark := &pb.IndexPruneMark{ProjectId: testProjectID, CollectionId: testCollectionID}
		require.NoError(t, ScanInvisibleItems(shard.state.Clone(), mark, retained, nil, func(item *pb.IndexPruning_Item) error {
			require.NoError(t, pruneItems(shard.state, &pb.IndexPruning{Mark: mark, Items: []*pb.IndexPruning_Item{item}}))
			for i, visibility := range retained {
				require.Equal(t, expected[i], shard.listItemSizes(visibility))
			}
			return nil
		}))
		if len(retained) == 1 {
			itemCount := 0
			require.NoError(t, kv.ScanPrefix(shard.state, makeKey(prefixItem), func(_, _ []byte) error {
				itemCount++
				return nil
			}))
			require.Len(t, sizes, itemCount)
		}
	})
}

func TestRunWithAnotherDigestIsNotStaged(t *testing.T) {
	shard, file := newTestShard(t), newFile("a", "x")
	require.NoError(t, shard.applyBatch(newBatch(1, 1, file), 0))
	var digest RunDigest
	digest.AddEntry(file.Path, AppendVersion(nil, file))
	runs := []*pb.IndexRun{{Digest: proto.Uint64(uint64(digest))}}
	require.False(t, shard.stageItems(&pb.IndexStage{StageId: ^uint64(1), Runs: runs}).Runs[0].Truncated)
	require.NoError(t, shard.applyBatch(newBatch(1, 2, newFile("a", "xy")), 0))
	require.True(t, shard.stageItems(&pb.IndexStage{StageId: ^uint64(2), Runs: runs}).Runs[0].Truncated)
	require.Equal(t, map[string]uint64{"a": 1}, shard.listItemSizes(stagesUpTo(2)))
}
