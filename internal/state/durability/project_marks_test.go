package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func (m *snapshotModel) getLastSweepIndex() uint64 {
	state, err := contentstate.GetSnapshotState(m.state, modelCollectionID)
	require.NoError(m.t, err)
	return state.LastSweepIndex
}

// newSweptModel has version 1 of the path "a", which a sweep has just released.
func newSweptModel(t *testing.T) *snapshotModel {
	m := newSnapshotModel(t, 0)
	for _, tree := range []modelTree{{"a": 1}, {"b": 2}} {
		p := m.beginProtect(tree)
		m.saveFile(p, p.unsaved[0])
		for p.unsaved = nil; !m.advanceProtect(p); {
		}
	}
	m.pruneSnapshots(1)
	m.runSweepAfterRetention()
	require.NotZero(t, m.getCopy("a", 1).DeleteAfterNs)
	return m
}

func (m *snapshotModel) runSweepAfterRetention() {
	m.nowNanos += int64(modelRetention)
	m.beginSweep()
	m.finishSweep()
}

func (m *snapshotModel) markSweptCopy(hasProjectItem bool) {
	m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_MarkProjectItems{MarkProjectItems: &pb.MarkProjectItemsCommand{
		Files: []*pb.FileVersion{newModelFile("a", 1)}, HasProjectItem: hasProjectItem, RetentionPeriodNs: int64(modelRetention),
	}}})
}

func (m *snapshotModel) updateSweptCopy(action pb.CopyAction, fencedSweepIndex uint64) *pb.DurableCopy {
	_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: &pb.UpdateCopiesCommand{
		Action: action, Files: []*pb.FileVersion{newModelFile("a", 1)},
		RetentionPeriodNs: int64(modelRetention), FencedSweepIndex: fencedSweepIndex,
	}}})
	require.NoError(m.t, err)
	return m.getCopy("a", 1)
}

func (m *snapshotModel) listMarkedCollections() []uint64 {
	collectionIDs, err := contentstate.ListMarkedCollections(m.state)
	require.NoError(m.t, err)
	return collectionIDs
}

func TestSweptCopyIsDeletedOnlyAfterTheFenceOfItsOwnSweep(t *testing.T) {
	m := newSweptModel(t)
	firstIndex := m.getLastSweepIndex()
	require.NotNil(t, m.updateSweptCopy(pb.CopyAction_COPY_ACTION_DELETE, firstIndex-1))

	m.markSweptCopy(true)
	m.runSweepAfterRetention()
	require.Zero(t, m.getCopy("a", 1).DeleteAfterNs)
	require.Equal(t, []uint64{modelCollectionID}, m.listMarkedCollections())

	m.markSweptCopy(false)
	require.Empty(t, m.listMarkedCollections())
	m.beginSweep()
	m.finishSweep()
	require.Zero(t, m.getCopy("a", 1).DeleteAfterNs, "the retention period follows the last pin")
	m.runSweepAfterRetention()
	require.NotNil(t, m.updateSweptCopy(pb.CopyAction_COPY_ACTION_DELETE, firstIndex), "a delayed deletion applied")
	require.Nil(t, m.updateSweptCopy(pb.CopyAction_COPY_ACTION_DELETE, m.getLastSweepIndex()))
}

func TestProjectMarkDoesNotCancelAnUnprotect(t *testing.T) {
	for _, isMarkedFirst := range []bool{false, true} {
		m := newSweptModel(t)
		m.markSweptCopy(isMarkedFirst)
		m.updateSweptCopy(pb.CopyAction_COPY_ACTION_RELEASE, 0)
		m.markSweptCopy(true)
		m.nowNanos += int64(modelRetention)
		require.Nil(t, m.updateSweptCopy(pb.CopyAction_COPY_ACTION_DELETE, 0))
		require.Empty(t, m.listMarkedCollections())
	}
}

func TestCopyThatWasMarkedBeforeARestoreStaysUntilItsUnprotect(t *testing.T) {
	m := newSweptModel(t)
	m.markSweptCopy(true)
	m.logIndex += 1000
	entry := kv.LogEntry{Index: m.logIndex, TimeNanos: m.nowNanos, Version: version.Supported}
	require.NoError(t, recovery.PrepareRestore(m.state, entry, m.logIndex-1000))
	m.markSweptCopy(false)
	m.runSweepAfterRetention()
	require.Zero(t, m.getCopy("a", 1).DeleteAfterNs)
}
