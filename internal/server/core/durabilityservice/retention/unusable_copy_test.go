package retention

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// addSnapshot commits a snapshot with a new version of f.file, whose condition is "saved", "lost", "unstable" or "missing".
func (f *missingFixture) addSnapshot(condition string) {
	id := byte(len(f.listSnapshots()) + 1)
	file := &pb.FileVersion{CollectionId: f.CollectionID, Path: f.file.Path, Hash: bytes.Repeat([]byte{id}, 32), Size: 1}
	item := durabilitytest.NewBlobItem(file, 0)
	stripe, err := f.driver.ReserveRecords(1, pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT, "", item)
	require.NoError(f.T, err)
	_, err = f.driver.Execute(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{item}))
	require.NoError(f.T, err)
	entry := contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), condition == "missing")
	if condition == "unstable" {
		entry = contentstate.NewUnstableEntry(index.AppendVersion(nil, file), 0)
	}
	var batch contentstate.EntryBatch
	batch.AddEntry(file.Path, entry)
	opening := &pb.SnapshotCommand_OpenStage{OpenStage: &pb.OpenStageRequest{RequestId: []byte{id}}}
	entries := &pb.StageEntriesCommand{StageId: f.applyCommand(&pb.SnapshotCommand{Command: opening}).Opened.StageId, PackedEntries: batch.Packed}
	f.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
	f.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: entries.StageId}})
	if condition == "lost" {
		for groupIndex := range placement.ParityGroupCount + 1 {
			f.reportDamage(stripe, groupIndex)
		}
	}
}

func TestOnlyASavedCopyRemainsOfADeletedFile(t *testing.T) {
	for condition, expectedCount := range map[string]uint64{"saved": 0, "lost": 1, "unstable": 1} {
		t.Run(condition, func(t *testing.T) {
			f := newMissingFixture(t)
			f.addSnapshot(condition)
			collection, err := sharing.GetCollection(f.replica.GetReader(raftgroup.Access), f.CollectionID)
			require.NoError(t, err)
			var lastCopyCount uint64
			require.NoError(t, f.sendPruneEffects(f.GetContext(), collection, f.listSnapshots()[:3], func(page *pb.SnapshotPage) error {
				for _, effect := range page.PruneEffects {
					lastCopyCount += effect.LastCopyCount
				}
				return nil
			}))
			require.Equal(t, expectedCount, lastCopyCount)
		})
	}
}

func TestPruneKeepsTheLastSavedCopyBeforeAnUnusableOne(t *testing.T) {
	for _, test := range []struct {
		previous, last string
		expectedIDs    []uint64
	}{
		{"saved", "missing", []uint64{4}},
		{"lost", "missing", []uint64{2}},
		{"unstable", "missing", []uint64{2, 4}},
		{"lost", "unstable", []uint64{2, 5}},
	} {
		t.Run(test.previous+" "+test.last, func(t *testing.T) {
			f := newMissingFixture(t)
			f.addSnapshot(test.previous)
			f.addSnapshot(test.last)
			keptIDs, err := f.listFallbackSnapshots(f.CollectionID, ignoreProgress)
			require.NoError(t, err)
			require.Equal(t, test.expectedIDs, keptIDs)
		})
	}
}
