package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func TestRestoreKeepsACopyThatAwaitsItsSweep(t *testing.T) {
	t.Run("hold removed", func(t *testing.T) { checkSweepAfterRestore(t, false) })
	t.Run("hold without a tag", func(t *testing.T) { checkSweepAfterRestore(t, true) })
}

func checkSweepAfterRestore(t *testing.T, isHeldInBackup bool) {
	m := newSnapshotModel(t, 1)
	changeHolds := func(command *pb.HoldCommand) {
		command.ProjectId = 2
		_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{ChangeHolds: command}})
		require.NoError(t, err)
	}
	saveVersion := func(number int) {
		p := m.beginProtect(modelTree{"a": number})
		m.saveFile(p, "a")
		m.stageEntry(p, "a")
		require.True(t, m.commitProtect(p))
	}
	pruneAndSweep := func() {
		m.pruneSnapshots(1)
		for m.nowNanos += int64(2 * modelRetention); m.runMaintenance(); {
		}
	}
	addHold := func() (removeHold func()) {
		changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_OpenAttempt{OpenAttempt: "paper"}})
		hold := &pb.HoldAddition{AttemptId: m.logIndex, Files: []*pb.FileVersion{newModelFile("a", 1)}}
		end := &pb.HoldAttemptEnd{AttemptId: hold.AttemptId}
		changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_AddHolds{AddHolds: hold}})
		changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_CloseAttempt{CloseAttempt: end}})
		removal := &pb.HoldRemoval{Generation: hold.AttemptId, Files: hold.Files, RetentionPeriodNs: int64(modelRetention)}
		return func() { changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_RemoveHolds{RemoveHolds: removal}}) }
	}
	saveVersion(1)
	removeHold := addHold()
	saveVersion(2)
	pruneAndSweep()
	if isHeldInBackup {
		isNeeded := func(_, _ []byte) (bool, error) { return false, nil }
		require.NoError(t, recovery.PinUnneededHolds(
			m.state, kv.LogEntry{Version: version.Supported}, 2, newModelFile("a", 1).CollectionId, isNeeded))
	} else {
		removeHold()
	}

	entry := kv.LogEntry{Index: m.logIndex + 1<<40, TimeNanos: m.nowNanos, Version: version.Supported}
	require.NoError(t, recovery.PrepareRestore(m.state, entry, m.logIndex))
	m.logIndex = entry.Index
	changeHolds(&pb.HoldCommand{Command: &pb.HoldCommand_ConfirmComplete{ConfirmComplete: &pb.Empty{}}})
	if isHeldInBackup {
		removeHold()
	}
	saveVersion(3)
	pruneAndSweep()
	require.Nil(t, m.getCopy("a", 2), "a version that is pruned after the restore")
	require.NotNil(t, m.getCopy("a", 1))
	addHold()()
	pruneAndSweep()
	require.NotNil(t, m.getCopy("a", 1), "after a hold that began and ended after the restore")

	m.releaseCopy("a", 1)
	pruneAndSweep()
	require.Nil(t, m.getCopy("a", 1))
}
