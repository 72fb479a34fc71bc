package format

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// createProjectMarkLogs records a copy that outlives its snapshot for a project, and the fence before its deletion.
func createProjectMarkLogs(t *testing.T, accessState, durabilityState *pb.RaftAppliedState) []*recordedLog {
	log := &recordedLog{Source: "project-marks", Group: raftgroup.Durability, InitialState: encodeMessage(durabilityState)}
	r := newReplica(t, log)
	driver := durabilitytest.NewDriver(r.machine, func(command []byte) ([]byte, error) {
		result := appendEntry(t, log, r, r.encodeNextEntry(probeCommand{Body: command, Delay: time.Second})).result
		return result.GetValue(), errcode.FromFailure(result.GetFailure())
	})
	require.NoError(t, driver.AddSites(6, 4))
	file := &pb.FileVersion{CollectionId: 1, Path: []byte("file"), Hash: make([]byte, 32), Size: 1}
	files := []*pb.FileVersion{file}
	require.NoError(t, driver.SavePrunedFile(file))
	require.NoError(t, driver.SweepFile(file))
	for _, hasProjectItem := range []bool{true, false} {
		mark := &pb.MarkProjectItemsCommand{Files: files, HasProjectItem: hasProjectItem, RetentionPeriodNs: 1}
		_, err := driver.ChangeSnapshots(1, &pb.SnapshotCommand{Command: &pb.SnapshotCommand_MarkProjectItems{MarkProjectItems: mark}})
		require.NoError(t, err)
		require.NoError(t, driver.SweepFile(file))
	}
	fence := &pb.SweepFence{CollectionId: 1, SweepIndex: r.state.GetIndex()}
	for expectedCount, fencedIndex := range []uint64{0, fence.SweepIndex} {
		deletion := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_DELETE, Files: files, FencedSweepIndex: fencedIndex}
		result, err := driver.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: deletion}})
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, result.AcceptedCount)
	}

	fenceLog := &recordedLog{Source: "sweep-fence", Group: raftgroup.Access, InitialState: encodeMessage(accessState)}
	access, command := newReplica(t, fenceLog), &pb.SharingCommand{Command: &pb.SharingCommand_FenceSweep{FenceSweep: fence}}
	body := encodeMessage(&pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: command}})
	require.Nil(t, appendEntry(t, fenceLog, access, access.encodeNextEntry(probeCommand{Body: body})).result.GetFailure())
	return []*recordedLog{log, fenceLog}
}
