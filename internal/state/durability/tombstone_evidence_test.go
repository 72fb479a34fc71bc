package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// No migration can add the tombstones that version 2 omitted: see journal/bugs/copy-lifetime/copy_deleted_before_tombstones.md.
func TestVersion2StateDoesNotShowWhetherASnapshotHadADeletedCopy(t *testing.T) {
	runHistory := func(isDeletedAfterSnapshot bool) []string {
		f := blobFixture{newRegionFixture(t, version.V1)}
		earlier, later, other := newFile("table", 10), newFile("table", 20), newFile("other", 30)
		for _, file := range []*pb.FileVersion{earlier, later, other} {
			_, err := f.SaveFiles(file)
			require.NoError(t, err)
		}
		f.entry.Version = version.V2
		beginStep := func(logIndex uint64) { f.entry.Index, f.entry.TimeNanos = logIndex, int64(logIndex)*1e9 }
		unprotectCollection := func(isDeleted bool) {
			files := []*pb.FileVersion{other}
			if f.getCopy(later) != nil {
				files = append(files, later)
			}
			f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: &pb.UpdateCopiesCommand{
				Action: pb.CopyAction_COPY_ACTION_RELEASE, Files: files, RetentionPeriodNs: 1, BegunRelease: &pb.PathRelease{},
			}}})
			if isDeleted {
				f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, later)
				require.Nil(t, f.getCopy(later))
				f.confirmAllDeletions()
			}
			f.updateCopies(pb.CopyAction_COPY_ACTION_RESTORE, files...)
		}
		beginStep(100)
		unprotectCollection(!isDeletedAfterSnapshot)
		beginStep(200)
		opening := &pb.OpenStageRequest{RequestId: []byte("request"), Path: []byte("notes")}
		opened := f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: opening}}).Opened
		var batch contentstate.EntryBatch
		batch.AddEntry([]byte("notes"), nil)
		f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{
			StageEntries: &pb.StageEntriesCommand{StageId: opened.StageId, PackedEntries: batch.Packed},
		}})
		commit := &pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: opened.StageId}}
		require.Len(t, f.applySnapshotCommand(commit).Snapshots, 1)
		beginStep(300)
		unprotectCollection(isDeletedAfterSnapshot)
		return f.listPairs()
	}
	require.Equal(t, runHistory(false), runHistory(true))
}
