package durability_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

func newUpdateCommand(update *pb.UpdateCopiesCommand) *pb.DurabilityCommand {
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: update}}
}

func saveNumberedFiles(f blobFixture) (files []*pb.FileVersion) {
	for i := range 100 {
		files = append(files, newFile(fmt.Sprintf("%03d", i), uint64(i+1)))
	}
	f.saveBlobs(wideRegion, files...)
	return files
}

func TestRangeHasTheEffectOfItsFiles(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V4)}
	files := saveNumberedFiles(f)[10:90]
	actions := []pb.CopyAction{
		pb.CopyAction_COPY_ACTION_RELEASE, pb.CopyAction_COPY_ACTION_RESTORE, pb.CopyAction_COPY_ACTION_RELEASE, pb.CopyAction_COPY_ACTION_DELETE,
	}
	for i, action := range actions {
		listed := &pb.UpdateCopiesCommand{Action: action, Files: files, RetentionPeriodNs: 1}
		converted, err := contentstate.ConvertToRange(f.state, listed)
		require.NoError(t, err)
		require.Empty(t, converted.Files)
		entry, expected := kv.LogEntry{Index: uint64(1000 + i), TimeNanos: int64(1e18 + 10*i), Version: version.V4}, f.state.Clone()
		expectedResult, err := durability.ApplyCommands(expected, entry, newUpdateCommand(listed))
		require.NoError(t, err)
		actualResult, err := durability.ApplyCommands(f.state, entry, newUpdateCommand(converted))
		require.NoError(t, err)
		require.EqualExportedValues(t, expectedResult, actualResult)
		require.Equal(t, dumpState(expected), dumpState(f.state), action)
	}
	require.Nil(t, f.getCopy(files[0]))
}

func TestRangeNeverReachesACopyThatItsProposerDidNotList(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V4)}
	listed := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RELEASE, Files: saveNumberedFiles(f), RetentionPeriodNs: 1}
	converted, err := contentstate.ConvertToRange(f.state, listed)
	require.NoError(t, err)
	f.saveBlobs(wideRegion, newFile("050-later", 1000))
	expected := dumpState(f.state)
	require.True(t, f.requireApplied(newUpdateCommand(converted)).IsRangeOutdated)
	require.Equal(t, expected, dumpState(f.state))

	again, err := contentstate.ConvertToRange(f.state, listed)
	require.NoError(t, err)
	require.Nil(t, again)
	converted.Range.CopyCount = contentstate.MaxCopyBatchSize + 1
	f.requireRejected(newUpdateCommand(converted), errcode.Invalid, "a range has")
}

// A long command reads its copies in one scan, and a short one singly.
func TestLongUpdateHasTheEffectOfShortOnes(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V4)}
	files := slices.Delete(saveNumberedFiles(f), 20, 30)
	files = slices.Insert(files, 41, newFile("050-absent", 1000))
	for i, action := range []pb.CopyAction{pb.CopyAction_COPY_ACTION_RELEASE, pb.CopyAction_COPY_ACTION_DELETE} {
		entry, expected := kv.LogEntry{Index: uint64(1000 + i), TimeNanos: int64(1e18 + 10*i), Version: version.V4}, f.state.Clone()
		applyUpdate := func(state kv.Writer, files []*pb.FileVersion) {
			_, err := durability.ApplyCommands(state, entry, newUpdateCommand(&pb.UpdateCopiesCommand{Action: action, Files: files, RetentionPeriodNs: 1}))
			require.NoError(t, err)
		}
		for batch := range slices.Chunk(files, 10) {
			applyUpdate(expected, batch)
		}
		applyUpdate(f.state, files)
		require.Equal(t, dumpState(expected), dumpState(f.state), action)
	}
	require.Nil(t, f.getCopy(files[len(files)-1]))
	require.NotNil(t, f.getCopy(newFile("025", 26)))
}
