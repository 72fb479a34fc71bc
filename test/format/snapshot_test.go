package format

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

// createSnapshotLog records the expiry of a pruned snapshot, for which real processes would wait.
func createSnapshotLog(t *testing.T, state *pb.RaftAppliedState) *recordedLog {
	log := &recordedLog{Source: "snapshots", Group: raftgroup.Durability, InitialState: encodeMessage(state)}
	r := newReplica(t, log)
	driver := durabilitytest.NewDriver(r.machine, func(command []byte) ([]byte, error) {
		result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: command, Delay: time.Second})).result
		return result.GetValue(), errcode.FromFailure(result.GetFailure())
	})
	apply := func(command *pb.SnapshotCommand) *pb.SnapshotResult {
		command.CollectionId = 1
		result, err := driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
		require.NoError(t, err)
		return result.Snapshot
	}
	require.NoError(t, driver.AddSites(6, 4))
	file := &pb.FileVersion{CollectionId: 1, Path: []byte("file"), Hash: make([]byte, 32), Size: 1}
	_, err := driver.SaveFiles(file)
	require.NoError(t, err)
	for file.Mode = range uint32(3) {
		opening := &pb.OpenStageRequest{RequestId: []byte{byte(file.Mode)}}
		stageID := apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: opening}}).Opened.StageId
		var batch durability.EntryBatch
		batch.AddEntry(file.Path, durability.AppendTreeEntry(nil, index.AppendVersion(nil, file), false))
		entries := &pb.StageEntriesCommand{StageId: stageID, PackedEntries: batch.Packed}
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: stageID}})
	}
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: 1}
	require.Len(t, apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}}).Snapshots, 2)
	begun := apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}})
	finish := &pb.FinishSweepCommand{BeginIndex: r.state.GetIndex(), BeginTimeNs: begun.TimeNs}
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: &pb.SweepPathsCommand{Paths: [][]byte{file.Path}}}})
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_FinishSweep{FinishSweep: finish}})
	return log
}
