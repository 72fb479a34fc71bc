package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/state/index"
)

func TestProjectIsIncompleteIfALaterShardHasPrunedItsItems(t *testing.T) {
	log, shard, shardID := newAccessLog(t), kv.NewMemory(), raftgroup.GetIndexID(0)
	stage := &pb.ProjectStage{
		Id: 2, CollectionIds: []uint64{log.publishCollection().Id}, Positions: []*pb.Position{{Group: shardID, Index: 5}},
	}
	project := log.applyCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: stage}}).Project
	groups, entry := make(restoredGroups, shardID+1), kv.LogEntry{Index: 9, Version: version.V4}
	groups[raftgroup.Access].Reader = log.state
	groups[shardID].Reader, groups[shardID].Applied = shard, &pb.RaftAppliedState{Index: entry.Index}
	pruneItem := func(projectVersion uint64) {
		var err error
		entry.Command, err = proto.Marshal(&pb.IndexCommand{Command: &pb.IndexCommand_PruneItems{PruneItems: &pb.IndexPruning{
			Mark: &pb.IndexPruneMark{ProjectId: project.Id}, Items: []*pb.IndexPruning_Item{{}}, ProjectVersion: projectVersion,
		}}})
		require.NoError(t, err)
		_, err = index.Apply(shard, entry)
		require.NoError(t, err)
	}
	listIncomplete := func() []string {
		names, err := backup.ListIncompleteProjects(groups)
		require.NoError(t, err)
		return names
	}

	pruneItem(project.Version)
	require.Empty(t, listIncomplete())
	pruneItem(project.Version + 1)
	require.Equal(t, []string{"study"}, listIncomplete())
	require.NoError(t, groups.adaptShard(shardID, shard, entry))
	require.Empty(t, listIncomplete(), "a second restore loses nothing")
}

// An expected failure: see journal/leads/restore.md.
func TestProjectIsIncompleteIfVersion3HasPrunedItsItems(t *testing.T) {
	log, shard, shardID := newAccessLog(t), kv.NewMemory(), raftgroup.GetIndexID(0)
	stage := &pb.ProjectStage{
		Id: 2, CollectionIds: []uint64{log.publishCollection().Id}, Positions: []*pb.Position{{Group: shardID, Index: 5}},
	}
	project := log.applyCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: stage}}).Project
	command, err := proto.Marshal(&pb.IndexCommand{Command: &pb.IndexCommand_PruneItems{PruneItems: &pb.IndexPruning{
		Mark: &pb.IndexPruneMark{ProjectId: project.Id}, Items: []*pb.IndexPruning_Item{{}},
	}}})
	require.NoError(t, err)
	_, err = index.Apply(shard, kv.LogEntry{Index: 9, Version: version.V3, Command: command})
	require.NoError(t, err)
	groups := make(restoredGroups, shardID+1)
	groups[raftgroup.Access].Reader = log.state
	groups[shardID].Reader, groups[shardID].Applied = shard, &pb.RaftAppliedState{Index: 9}
	names, err := backup.ListIncompleteProjects(groups)
	require.NoError(t, err)
	require.Empty(t, names, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: a pruning of version 3 has no project version")
}
