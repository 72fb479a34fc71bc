package durability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func TestPrunedSnapshotIsDueAfterTheClockIsCorrected(t *testing.T) {
	const clockError = int64(365 * 24 * time.Hour)
	m := newVersionedModel(t, 1, version.V3)
	for _, number := range []int{1, 2} {
		p := m.beginProtect(modelTree{"a": number})
		m.saveFile(p, "a")
		m.stageEntry(p, "a")
		require.True(t, m.commitProtect(p))
		require.NoError(t, m.EndSession(p.sessionID))
	}
	applyCommand := func(command *pb.SnapshotCommand) {
		_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
		require.NoError(t, err)
		for m.runMaintenance() {
		}
	}
	m.nowNanos += clockError
	applyCommand(&pb.SnapshotCommand{CollectionId: modelCollectionID, Command: &pb.SnapshotCommand_PruneSnapshots{
		PruneSnapshots: &pb.PruneSnapshotsCommand{Rules: &pb.PruneRules{KeepLastCount: 1}, RetentionPeriodNs: int64(modelRetention)},
	}})
	listFutureTimes := func() (times []int64) {
		require.NoError(t, contentstate.ScanFutureReleases(m.state, m.nowNanos, modelRetention, func(deleteAfterNanos int64) {
			times = append(times, deleteAfterNanos)
		}))
		return times
	}
	require.Empty(t, listFutureTimes())
	m.nowNanos -= clockError
	require.Len(t, listFutureTimes(), 1)
	require.NotNil(t, m.getCopy("a", 1))

	commands, err := contentstate.PlanSnapshotExpiries(m.state, listFutureTimes()[0])
	require.NoError(t, err)
	require.Len(t, commands, 1)
	applyCommand(commands[0])
	for m.nowNanos += int64(time.Minute); m.runMaintenance(); {
	}
	require.Nil(t, m.getCopy("a", 1))
	require.NotNil(t, m.getCopy("a", 2))
}

func TestCopyWithAFutureReleaseOutlivesItsHoldByTheRetentionPeriod(t *testing.T) {
	const clockError = int64(365 * 24 * time.Hour)
	m := newVersionedModel(t, 1, version.V3)
	p := m.beginProtect(modelTree{"a": 1})
	m.saveFile(p, "a")
	m.stageEntry(p, "a")
	require.True(t, m.commitProtect(p))
	m.nowNanos += clockError
	m.releaseCopy("a", 1)
	m.nowNanos -= clockError

	changeHolds := func(command *pb.HoldCommand) {
		command.ProjectId = 2
		_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: command}})
		require.NoError(t, err)
	}
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_OpenAttempt{OpenAttempt: "paper"}})
	attemptID, files := m.logIndex, []*pb.FileVersion{newModelFile("a", 1)}
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_AddHolds{AddHolds: &pb.HoldAddition{AttemptId: attemptID, Files: files}}})
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_CloseAttempt{CloseAttempt: &pb.HoldAttemptEnd{AttemptId: attemptID}}})
	removal := &pb.HoldRemoval{Generation: attemptID, Files: files, RetentionPeriodNs: int64(modelRetention)}
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_RemoveHolds{RemoveHolds: removal}})

	deletion := &pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_DELETE, Files: files, ElapsedDeleteAfterNs: m.getCopy("a", 1).DeleteAfterNs,
	}
	for _, isDue := range []bool{false, true} {
		m.nowNanos += int64(modelRetention * 3 / 4)
		_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: deletion}})
		require.NoError(t, err)
		require.Equal(t, isDue, m.getCopy("a", 1) == nil)
	}
}
