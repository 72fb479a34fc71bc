package durability_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

// protectTree commits a snapshot that differs from the last one at the paths of tree.
func (m *snapshotModel) protectTree(tree modelTree) *pb.Snapshot {
	p := m.beginProtect(tree)
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		m.stageEntry(p, path)
	}
	for _, path := range p.unsaved {
		m.saveFile(p, path)
	}
	require.NoError(m.t, m.EndSession(p.sessionID))
	return m.commitStage(p).Snapshots[0]
}

func (m *snapshotModel) commitStage(p *modelProtect) *pb.SnapshotResult {
	return m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: p.stageID}})
}

func (m *snapshotModel) updateCopy(path string, number int, command *pb.UpdateCopiesCommand) error {
	command.Files, command.RetentionPeriodNs = []*pb.FileVersion{newModelFile(path, number)}, int64(modelRetention)
	_, err := m.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: command}})
	return err
}

// releaseCopy returns the log index of the release, which is of the whole collection.
func (m *snapshotModel) releaseCopy(path string, number int) uint64 {
	command := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RELEASE, BegunRelease: &pb.PathRelease{}}
	require.NoError(m.t, m.updateCopy(path, number, command))
	return m.logIndex
}

func (m *snapshotModel) undoRelease(path string, number int) {
	require.NoError(m.t, m.updateCopy(path, number, &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RESTORE}))
}

func (m *snapshotModel) pinCopy(path string, number int) {
	command := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RETAIN, PinsCopies: true}
	require.NoError(m.t, m.updateCopy(path, number, command))
}

func (m *snapshotModel) advanceTime(delay time.Duration) {
	for m.nowNanos += int64(delay); m.runMaintenance(); {
	}
}

func TestUndoRestoresThePinThatAProtectCleared(t *testing.T) {
	for undoDelay, isKept := range map[time.Duration]bool{modelRetention / 2: true, 2 * modelRetention: false} {
		m := newSnapshotModel(t, 1)
		m.protectTree(modelTree{"a": 1})
		m.pinCopy("a", 1)
		m.releaseCopy("a", 1)
		m.protectTree(modelTree{"a": 1})
		m.advanceTime(undoDelay)
		m.undoRelease("a", 1)
		m.protectTree(modelTree{"a": 2})
		m.pruneSnapshots(1)
		m.advanceTime(2 * modelRetention)
		require.Equal(t, isKept, m.getCopy("a", 1) != nil, "undo after %s", undoDelay)
	}
}

func TestFailedProtectDoesNotShortenTheRetentionPeriodOfARelease(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.protectTree(modelTree{"a": 1})
	m.pinCopy("a", 1)
	m.protectTree(modelTree{"a": 2})
	m.pruneSnapshots(1)
	m.advanceTime(2 * modelRetention)
	m.releaseCopy("a", 1)
	m.stageEntry(m.beginProtect(modelTree{"a": 1}), "a")
	m.beginProtect(modelTree{})
	m.advanceTime(modelRetention / 2)
	require.NotNil(t, m.getCopy("a", 1))
	m.advanceTime(modelRetention)
	require.Nil(t, m.getCopy("a", 1))
}

func TestUndoDoesNotKeepAPrunedVersion(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.protectTree(modelTree{"b": 2})
	m.protectTree(modelTree{"b": 3})
	m.pruneSnapshots(1)
	m.advanceTime(modelRetention * 2 / 3)
	m.releaseCopy("b", 2)
	m.advanceTime(modelRetention * 2 / 3)
	require.NotNil(t, m.getCopy("b", 2))
	m.undoRelease("b", 2)
	m.advanceTime(time.Minute)
	require.Nil(t, m.getCopy("b", 2))
}

func TestUnprotectAndTheProtectOfALinkTargetAreOrdered(t *testing.T) {
	for _, isStagedFirst := range []bool{true, false} {
		m := newSnapshotModel(t, 1)
		tree := modelTree{"data/first": 1, "data/last": 1}
		m.protectTree(tree)
		require.NoError(t, m.updateCopy("data/first", 1, &pb.UpdateCopiesCommand{
			Action: pb.CopyAction_COPY_ACTION_RELEASE, BegunRelease: &pb.PathRelease{Path: []byte("data")},
		}))
		lastBatch := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RELEASE, ReleaseIndex: m.logIndex}
		request := &pb.OpenStageRequest{RequestId: []byte("request"), Path: []byte("links")}
		opened := m.applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: request}}).Opened
		p := &modelProtect{stageID: opened.StageId, tree: tree}
		if isStagedFirst {
			m.stageEntry(p, "data/first")
			require.Equal(t, errcode.Conflict, errcode.Get(m.updateCopy("data/last", 1, lastBatch)))
		} else {
			require.NoError(t, m.updateCopy("data/last", 1, lastBatch))
			m.stageEntry(p, "data/first")
		}
		require.Equal(t, !isStagedFirst, m.commitStage(p).IsAborted)
	}
}

func TestUploadOfAProjectOvertakesAnUnprotect(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.protectTree(modelTree{"a": 1, "b": 1})
	lastBatch := &pb.UpdateCopiesCommand{Action: pb.CopyAction_COPY_ACTION_RELEASE, ReleaseIndex: m.releaseCopy("a", 1)}
	item := durabilitytest.NewBlobItem(newModelFile("a", 1), 1000)
	stripe, err := m.ReserveRecords(1, projectPurpose, wideRegion, item)
	require.NoError(t, err)
	_, err = m.Execute(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{item}))
	require.NoError(t, err)
	require.Equal(t, errcode.Conflict, errcode.Get(m.updateCopy("b", 1, lastBatch)))
}

func TestLifetimeOfACopyFollowsItsSnapshots(t *testing.T) {
	m := newSnapshotModel(t, 1)
	requireLifetime := func(number int, first *pb.Snapshot, deleteAfterNanos int64) {
		t.Helper()
		references := contentstate.NewReferenceReader(m.state, modelCollectionID)
		actual, err := references.GetLifetime(m.getCopy("a", number))
		require.NoError(t, err)
		require.NoError(t, references.Close())
		require.Equal(t, contentstate.CopyLifetime{
			IsReferenced: true, ProtectedNanos: first.TimeNs, DeleteAfterNanos: deleteAfterNanos,
		}, actual)
	}
	firstByNumber := map[int]*pb.Snapshot{}
	for number := 1; number <= 4; number++ {
		firstByNumber[number] = m.protectTree(modelTree{"a": number})
		m.protectTree(modelTree{"b": number})
	}
	last := m.protectTree(modelTree{"a": 1})
	for number, first := range firstByNumber {
		requireLifetime(number, first, 0)
	}
	m.pinCopy("a", 3)
	m.pruneSnapshots(1)
	deleteAfterNanos := m.nowNanos + int64(modelRetention)
	for number, expected := range map[int]int64{1: 0, 2: deleteAfterNanos, 3: 0, 4: deleteAfterNanos} {
		requireLifetime(number, firstByNumber[number], expected)
	}
	m.advanceTime(2 * modelRetention)
	require.Nil(t, m.getCopy("a", 2))
	requireLifetime(1, last, 0)
}

func (m *snapshotModel) saveInBase(path string, number int) {
	_, err := m.SaveFiles(newModelFile(path, number))
	require.NoError(m.t, err)
}

// listBase returns "PATH=NUMBER" for each version, ignoring the tree's entries.
func (m *snapshotModel) listBase(snapshot *pb.Snapshot, atNanos int64) (versions []string) {
	tree, err := contentstate.NewTreeReader(m.state, modelCollectionID)
	require.NoError(m.t, err)
	base, err := contentstate.NewBaseReader(m.state, tree, snapshot, atNanos)
	require.NoError(m.t, err)
	for path, found := base.SeekPath(nil); found; path, found = base.SeekPath(names.AppendSuccessor(nil, path)) {
		path = slices.Clone(path)
		file, err := base.FindFile(path, snapshot.GetStageId())
		require.NoError(m.t, err)
		if file != nil {
			versions = append(versions, fmt.Sprintf("%s=%d", file.Path, file.Size))
		}
	}
	return versions
}

func TestDeletionOfABaseCopyChangesNoSnapshot(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.saveInBase("a", 1)
	firstNanos := m.nowNanos
	m.saveInBase("a", 2)
	m.saveInBase("b", 1)
	secondNanos := m.nowNanos
	earlier := m.protectTree(modelTree{"c": 1})
	m.releaseCopy("a", 2)
	m.releaseCopy("b", 1)
	m.advanceTime(2 * modelRetention)
	require.Nil(t, m.getCopy("a", 2))
	require.Equal(t, []string{"a=2", "b=1"}, m.listBase(earlier, math.MaxInt64))
	require.Empty(t, m.listBase(m.protectTree(modelTree{"c": 2}), math.MaxInt64))
	require.Empty(t, m.listBase(nil, secondNanos))
	require.Equal(t, []string{"a=1"}, m.listBase(nil, firstNanos))
	require.Equal(t, []string{"a=1"}, m.listBase(nil, math.MaxInt64))
}

func TestTombstonesOutsideSnapshotsEndWithTheLastCopyOfTheirPath(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.saveInBase("a", 1)
	m.saveInBase("a", 2)
	for _, number := range []int{2, 1} {
		m.releaseCopy("a", number)
		m.advanceTime(2 * modelRetention)
		require.Equal(t, number-1, m.countKeys('d'))
	}
}

func TestPinMakesACopyTheLatestOnlyOutsideSnapshots(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.saveInBase("b", 1)
	m.saveInBase("b", 2)
	snapshot := m.protectTree(modelTree{"c": 1})
	m.pinCopy("b", 1)
	require.Equal(t, []string{"b=1"}, m.listBase(nil, math.MaxInt64))
	require.Equal(t, []string{"b=2"}, m.listBase(nil, snapshot.TimeNs))
	require.Equal(t, []string{"b=2"}, m.listBase(snapshot, math.MaxInt64))
}

func TestPinOfASupersededVersionKeepsTheOrder(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.saveInBase("b", 1)
	m.saveInBase("b", 2)
	require.NoError(t, m.updateCopy("b", 1, &pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_RETAIN, PinsCopies: true, PinKind: pb.PinKind_PIN_KIND_SUPERSEDED,
	}))
	require.Equal(t, []string{"b=2"}, m.listBase(nil, math.MaxInt64))
}

func TestBaseIsATree(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.saveInBase("a.txt", 1)
	for _, path := range []string{"a/deep/old", "a", "a/new", "a/new/deeper"} {
		m.saveInBase(path, 1)
		expected := []string{"a.txt=1", path + "=1"}
		if names.IsWithin([]byte(path), []byte("a/new")) {
			// The directory has returned, and the base records no deletion.
			expected = append(expected, "a/deep/old=1")
		}
		require.ElementsMatch(t, expected, m.listBase(nil, math.MaxInt64))
	}
	snapshot := m.protectTree(modelTree{"c": 1})
	m.releaseCopy("a/new/deeper", 1)
	m.advanceTime(2 * modelRetention)
	require.Equal(t, []string{"a.txt=1", "a/deep/old=1", "a/new/deeper=1"}, m.listBase(snapshot, math.MaxInt64))
}

func TestDegradedContentIsUploadedForEachNewSave(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	kept, released := newFile("a", 10), newFile("b", 10)
	duplicate := renameFile(kept, "c")
	unverified := newFile("e", 10)
	degradedID := f.saveBlobs(wideRegion, kept, released, unverified)
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: &pb.UpdateCopiesCommand{
		Action: pb.CopyAction_COPY_ACTION_RETAIN, VerifiesCopies: true, Files: []*pb.FileVersion{kept, released},
	}}})
	f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, released)
	require.True(t, f.planBlob(duplicate, wideRegion).GetIsSaved())
	f.damageGroups(degradedID, 1)

	require.False(t, f.planBlob(duplicate, wideRegion).GetIsSaved())
	require.Equal(t, []uint32{0, 1}, f.linkFiles(released, duplicate))
	require.Equal(t, []uint32{1, 2, 3}, f.stageFiles(kept, released, duplicate, unverified))
	replacementID := f.saveBlobs(wideRegion, released, duplicate)
	for _, file := range []*pb.FileVersion{kept, released, duplicate} {
		require.Equal(t, []uint64{replacementID}, f.listStripeIDs(file))
	}
	require.Empty(t, f.linkFiles(renameFile(kept, "d")))
}

func TestSweepKeepsTheDeletionOfADeletedBaseCopy(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.saveInBase("a", 1)
	p := m.beginProtect(modelTree{})
	m.stageEntry(p, "a")
	snapshot := m.commitStage(p).Snapshots[0]
	m.releaseCopy("a", 1)
	m.advanceTime(2 * modelRetention)
	m.beginSweep()
	m.advanceTime(0)
	tree, err := contentstate.NewTreeReader(m.state, modelCollectionID)
	require.NoError(t, err)
	entry, stageID, err := tree.FindEntry([]byte("a"), snapshot.StageId)
	require.NoError(t, err)
	require.True(t, entry.IsDeletion() && stageID == snapshot.StageId)
}

func TestCountsOfASnapshotIncludeTheBase(t *testing.T) {
	m := newSnapshotModel(t, 1)
	m.saveInBase("a", 1)
	m.saveInBase("a", 2)
	m.saveInBase("b", 4)
	snapshots := []*pb.Snapshot{m.protectTree(modelTree{"c": 8}), m.protectTree(modelTree{"b": 16})}
	snapshots[0].Path, snapshots[1].Path = []byte("c"), []byte("b")
	require.NoError(t, contentstate.AddBaseCounts(m.state, modelCollectionID, snapshots, nil))
	for i, expectedBytes := range []int64{2 + 4 + 8, 2 + 16 + 8} {
		require.EqualValues(t, 3, snapshots[i].Counts.FileCount)
		require.Equal(t, expectedBytes, snapshots[i].Counts.TotalBytes)
	}
}

func TestRestorableSnapshotHasACopyOfThePath(t *testing.T) {
	m := newSnapshotModel(t, 1)
	expected := m.protectTree(modelTree{"a": 1})
	m.protectTree(modelTree{"a": 2})
	incomplete := m.beginProtect(modelTree{})
	incomplete.tree = modelTree{"a": -3}
	m.stageEntry(incomplete, "a")
	m.commitStage(incomplete)
	m.releaseCopy("a", 2)
	m.advanceTime(2 * modelRetention)
	snapshots, err := contentstate.ListSnapshots(m.state, modelCollectionID)
	require.NoError(t, err)
	require.Len(t, snapshots, 3)
	tree, err := contentstate.NewTreeReader(m.state, modelCollectionID)
	require.NoError(t, err)
	actual, err := tree.FindRestorableSnapshot([]byte("a"), snapshots)
	require.NoError(t, err)
	require.Equal(t, expected.Id, actual.GetId())
}

func TestRootIsRefusedIfAPartOfItsOwnSessionIsDegraded(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V3)}
	file := newFile("a", largeSize)
	degraded, intact, replacement := newPartItem(file, 0), newPartItem(file, 1), newPartItem(file, 0)
	require.True(t, f.saveRecord(sessionID, wideRegion, degraded))
	require.True(t, f.saveRecord(sessionID, wideRegion, intact))
	f.damageGroups(degraded.Extent.StripeId, 1)
	require.False(t, f.saveRecord(sessionID, wideRegion, newRootItem(file, degraded, intact)))
	require.Len(t, f.planBlob(file, wideRegion).Parts, 1)
	require.True(t, f.saveRecord(sessionID, wideRegion, replacement))
	require.True(t, f.saveRecord(sessionID, wideRegion, newRootItem(file, replacement, intact)))
}
