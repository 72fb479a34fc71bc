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

// createProjectMarkLogs records a copy that outlives its snapshot for a project, and the fence before its deletion.
func createProjectMarkLogs(t *testing.T, accessState, durabilityState *pb.RaftAppliedState) []*recordedLog {
	log := &recordedLog{Source: "project-marks", Group: raftgroup.Durability, InitialState: encodeMessage(durabilityState)}
	r := newReplica(t, log)
	driver := durabilitytest.NewDriver(r.machine, func(command []byte) ([]byte, error) {
		result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: command, Delay: time.Second})).result
		return result.GetValue(), errcode.FromFailure(result.GetFailure())
	})
	execute := func(command *pb.DurabilityCommand) *pb.DurabilityResult {
		result, err := driver.Execute(command)
		require.NoError(t, err)
		return result
	}
	apply := func(command *pb.SnapshotCommand) *pb.SnapshotResult {
		command.CollectionId = 1
		return execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}}).Snapshot
	}
	require.NoError(t, driver.AddSites(6, 4))
	file := &pb.FileVersion{CollectionId: 1, Path: []byte("file"), Hash: make([]byte, 32), Size: 1}
	item, files := durabilitytest.NewBlobItem(file, 0), []*pb.FileVersion{file}
	stripe, err := driver.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, "", item)
	require.NoError(t, err)
	execute(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{item}))
	for i, entry := range []durability.TreeEntry{durability.AppendTreeEntry(nil, index.AppendVersion(nil, file), false), nil} {
		opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte{byte(i)}}}
		stageID := apply(&pb.SnapshotCommand{Command: opening}).Opened.StageId
		var batch durability.EntryBatch
		batch.AddEntry(file.Path, entry)
		entries := &pb.StageEntriesCommand{StageId: stageID, PackedEntries: batch.Packed}
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: stageID}})
	}
	prune := &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: 1}
	apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_PruneSnapshots{PruneSnapshots: prune}})
	runSweep := func() {
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_BeginSweep{BeginSweep: &pb.Empty{}}})
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepPaths{SweepPaths: &pb.SweepPathsCommand{Paths: [][]byte{file.Path}}}})
	}
	runSweep()
	for _, hasProjectItem := range []bool{true, false} {
		mark := &pb.MarkProjectItemsCommand{Files: files, HasProjectItem: hasProjectItem, RetentionPeriodNs: 1}
		apply(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_MarkProjectItems{MarkProjectItems: mark}})
		runSweep()
	}
	fence := &pb.SweepFence{CollectionId: 1, SweepIndex: r.state.GetIndex()}
	for expectedCount, fencedIndex := range []uint64{0, fence.SweepIndex} {
		deletion := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_DELETE, Files: files, FencedSweepIndex: fencedIndex}
		result := execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: deletion}})
		require.EqualValues(t, expectedCount, result.AcceptedCount)
	}

	fenceLog := &recordedLog{Source: "sweep-fence", Group: raftgroup.Access, InitialState: encodeMessage(accessState)}
	access, command := newReplica(t, fenceLog), &pb.SharingCommand{Command: &pb.SharingCommand_FenceSweep{FenceSweep: fence}}
	body := encodeMessage(&pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: command}})
	require.Nil(t, appendEntry(t, fenceLog, access, access.encodeNextEntry(probeCommand{Body: body})).result.GetFailure())
	return []*recordedLog{log, fenceLog}
}
