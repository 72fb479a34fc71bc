package recovery

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/consensus/consensustest"
	"github.com/fedstore/fedstore/internal/server/core/backup"
)

func TestBackupWaitsForTheShardPositionsOfItsProjects(t *testing.T) {
	log, shardID, ctx := newAccessLog(t), raftgroup.GetIndexID(0), t.Context()
	copyState := func(tx kv.Writer, _ kv.LogEntry) ([]byte, error) {
		return nil, kv.ScanRange(log.state, nil, nil, tx.Set)
	}
	ignoreEntry := func(kv.Writer, kv.LogEntry) ([]byte, error) { return nil, nil }
	replica := consensustest.StartSingleNode(t, []kv.ApplyFunc{copyState, ignoreEntry, ignoreEntry})
	proposeEntry := func(group raftgroup.ID) {
		result, err := replica.Propose(ctx, consensus.Proposal{Group: group, Command: []byte{1}})
		require.NoError(t, err)
		require.NoError(t, replica.WaitApplied(ctx, group, result.Index))
	}
	proposeEntry(shardID)
	requiredIndex := replica.GetAppliedIndex(shardID) + 5
	log.applyCommand("study", &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: &pb.ProjectStage{
		Id: 2, CollectionIds: []uint64{log.publishCollection().Id}, Positions: []*pb.Position{{Group: shardID, Index: requiredIndex}},
	}}})
	proposeEntry(raftgroup.Access)
	var shardIndex uint64
	recordIndex := func(views *consensus.Backup) error {
		shardIndex = views.Groups[shardID].Applied.Index
		return nil
	}
	shortContext, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	require.Error(t, backup.ReadConsistentBackup(shortContext, replica, recordIndex))

	result := make(chan error, 1)
	go func() { result <- backup.ReadConsistentBackup(ctx, replica, recordIndex) }()
	for replica.GetAppliedIndex(shardID) < requiredIndex {
		proposeEntry(shardID)
	}
	require.NoError(t, <-result)
	require.GreaterOrEqual(t, shardIndex, requiredIndex)
}
