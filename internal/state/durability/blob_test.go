package durability_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/index"
)

const projectPurpose = pb.SessionPurpose_SESSION_PURPOSE_PROJECT

// blobFixture checks the whole state after each commit.
type blobFixture struct{ *regionFixture }

func newBlobFixture(t *testing.T) blobFixture {
	return blobFixture{newRegionFixture(t, version.V2)}
}

func renameFile(file *pb.FileVersion, path string) *pb.FileVersion {
	return &pb.FileVersion{CollectionId: file.CollectionId, Path: []byte(path), Hash: file.Hash, Size: file.Size}
}

func (f blobFixture) checkState() {
	checker := durability.Checker{Reader: f.state, ReportViolation: func(problem string) { require.Fail(f.t, problem) }}
	require.NoError(f.t, checker.Run())
}

func (f blobFixture) reserveRecords(session uint64, stripeRegion string, items ...*pb.PackItem) *pb.Stripe {
	stripe, err := f.ReserveRecords(session, projectPurpose, stripeRegion, items...)
	require.NoError(f.t, err)
	return stripe
}

// commitRecords returns the refused items.
func (f blobFixture) commitRecords(stripe *pb.Stripe, items ...*pb.PackItem) []uint32 {
	result := f.requireApplied(durabilitytest.NewCommitCommand(stripe, items))
	f.checkState()
	return result.RefusedIndexes
}

// saveBlobs saves each file as one record, in one stripe of a session that ends, and returns the stripe's ID.
func (f blobFixture) saveBlobs(stripeRegion string, files ...*pb.FileVersion) uint64 {
	var items []*pb.PackItem
	for _, file := range files {
		items = append(items, durabilitytest.NewBlobItem(file, 1000))
	}
	stripe := f.reserveRecords(f.Random.Uint64()|1, stripeRegion, items...)
	require.Empty(f.t, f.commitRecords(stripe, items...))
	require.NoError(f.t, f.EndSession(stripe.SessionId))
	return stripe.Id
}

// linkFiles returns the refused files.
func (f blobFixture) linkFiles(files ...*pb.FileVersion) []uint32 {
	request := &pb.LinkCopiesRequest{SessionId: f.Random.Uint64() | 1, Files: files, Purpose: projectPurpose}
	result := f.requireApplied(contentstate.NewLinkCommand(collectionID, wideRegion, request))
	require.NoError(f.t, f.EndSession(request.SessionId))
	f.checkState()
	return result.RefusedIndexes
}

func (f blobFixture) updateCopies(action pb.CopyAction, files ...*pb.FileVersion) {
	command := &pb.UpdateCopiesCommand{Action: action, Files: files, RetentionPeriodNs: 1}
	f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: command}})
}

func (f blobFixture) deleteCopies(files ...*pb.FileVersion) {
	f.updateCopies(pb.CopyAction_COPY_ACTION_RELEASE, files...)
	f.updateCopies(pb.CopyAction_COPY_ACTION_DELETE, files...)
	f.checkState()
}

func (f blobFixture) listStripeIDs(file *pb.FileVersion) []uint64 {
	stripeIDs, err := contentstate.ListCopyStripeIDs(f.state, f.getCopy(file))
	require.NoError(f.t, err)
	return stripeIDs
}

func TestBlobIsSharedAndIsDeletedWithItsLastCopy(t *testing.T) {
	f := newBlobFixture(t)
	original, neighbour := newFile("a", 10), newFile("b", 10)
	duplicate, linked, concurrent := renameFile(original, "c"), renameFile(original, "d"), renameFile(original, "e")
	stripeID := f.saveBlobs(wideRegion, original, neighbour, duplicate)
	require.Equal(t, []uint32{1}, f.linkFiles(linked, newFile("unsaved", 10)))
	require.Nil(t, f.getStripe(f.saveBlobs(wideRegion, concurrent)), "the second writer's record is not needed")
	require.EqualValues(t, 2, f.getStripe(stripeID).ReferenceCount)

	f.deleteCopies(neighbour)
	for _, file := range []*pb.FileVersion{original, duplicate, linked, concurrent} {
		require.Equal(t, []uint64{stripeID}, f.listStripeIDs(file))
		require.NotNil(t, f.getStripe(stripeID))
		f.deleteCopies(file)
	}
	require.Nil(t, f.getStripe(stripeID))
	require.Equal(t, []uint32{0}, f.linkFiles(linked))
}

const largeSize = 4 * blob.PageBlockCount * content.BlockSize

func newPartItem(file *pb.FileVersion, pageIndex uint64) *pb.PackItem {
	extent := &pb.Extent{FirstBlock: pageIndex * blob.PageBlockCount, BlockCount: blob.PageBlockCount}
	return &pb.PackItem{File: file, Extent: extent, Record: &pb.BlobRecord{Size: 1000}}
}

func newRootItem(file *pb.FileVersion, parts ...*pb.PackItem) *pb.PackItem {
	item := durabilitytest.NewBlobItem(file, 100)
	for _, part := range parts {
		item.Record.Parts = append(item.Record.Parts, part.Extent)
	}
	return item
}

func (f blobFixture) getBlob(file *pb.FileVersion) *contentstate.Blob {
	header, err := contentstate.GetBlob(f.state, collectionID, file.Hash)
	require.NoError(f.t, err)
	return header
}

// newSuccessorItem returns the root of file, which reuses all of base but its root and dropped.
func (f blobFixture) newSuccessorItem(file, base *pb.FileVersion, dropped ...*pb.BlobRange) *pb.PackItem {
	item := newRootItem(file)
	item.Record.BaseHash, item.Record.DroppedRanges = base.Hash, append(dropped, f.getBlob(base).Blob.Root)
	return item
}

// saveRecord commits a stripe with item, and reports whether that was accepted. A refusal must change nothing.
func (f blobFixture) saveRecord(session uint64, stripeRegion string, item *pb.PackItem) bool {
	stripe := f.reserveRecords(session, stripeRegion, item)
	before := f.listPairs()
	if len(f.commitRecords(stripe, item)) == 0 {
		return true
	}
	require.Equal(f.t, before, f.listPairs())
	item.Abandoned = true
	require.Empty(f.t, f.commitRecords(stripe, item))
	item.Abandoned = false
	return false
}

func (f blobFixture) listPairs() (pairs []string) {
	require.NoError(f.t, kv.ScanRange(f.state, nil, nil, func(key, value []byte) error {
		pairs = append(pairs, string(key)+string(value))
		return nil
	}))
	return pairs
}

func (f blobFixture) countKeys(prefix byte) int {
	return len(slices.DeleteFunc(f.listPairs(), func(pair string) bool { return pair[0] != prefix }))
}

func (f blobFixture) planBlob(file *pb.FileVersion, stripeRegion string) *pb.BlobPlan {
	judge, err := contentstate.NewReuseJudge(f.state, f.loadTable(), collectionID)
	require.NoError(f.t, err)
	tree, err := contentstate.NewTreeReader(f.state, collectionID)
	require.NoError(f.t, err)
	plan, err := judge.PlanBlob(tree, contentstate.NewBlobCursor(f.state), file, stripeRegion)
	require.NoError(f.t, err)
	return plan
}

func (f blobFixture) damageGroups(stripeID uint64, groupCount int) {
	for i, group := range f.getStripe(stripeID).Groups[:groupCount] {
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{ReportDamage: &pb.ReportDamageCommand{
			Site: group.Site, Store: group.Store,
			Groups: []*pb.DamagedGroup{{StripeId: stripeID, GroupIndex: uint32(i), Generation: group.Generation}},
		}}})
	}
}

func (f blobFixture) applySnapshotCommand(command *pb.SnapshotCommand) *pb.SnapshotResult {
	command.CollectionId = collectionID
	defer f.checkState()
	return f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}}).Snapshot
}

// stageFiles opens a stage with files, which are sorted, and returns those that are pending.
func (f blobFixture) stageFiles(files ...*pb.FileVersion) []uint32 {
	entries := f.newStaging(files...)
	return f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}}).PendingIndexes
}

// newStaging opens a stage, and returns the command that adds files to it.
func (f blobFixture) newStaging(files ...*pb.FileVersion) *pb.StageEntriesCommand {
	request := &pb.OpenStageRequest{RequestId: fmt.Append(nil, f.entry.Index)}
	opened := f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: request}}).Opened
	var batch contentstate.EntryBatch
	for _, file := range files {
		batch.AddEntry(file.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), false))
	}
	return &pb.StageEntriesCommand{StageId: opened.StageId, PackedEntries: batch.Packed}
}

// sweepBlobs lets delay pass, requires that a sweep is due, and sweeps the parts and traces.
func (f blobFixture) sweepBlobs(delay time.Duration) {
	f.entry.TimeNanos += int64(delay)
	dueID, err := contentstate.FindDueSweep(f.state, f.entry.TimeNanos, nil)
	require.NoError(f.t, err)
	require.EqualValues(f.t, collectionID, dueID)
	sweeper, err := contentstate.NewSweeper(f.state.Clone(), collectionID, f.entry.TimeNanos)
	require.NoError(f.t, err)
	for start, isDone := []byte(nil), false; !isDone; isDone = start == nil {
		var batch *pb.SweepBlobsCommand
		batch, start, err = sweeper.PlanBlobSweep(start)
		require.NoError(f.t, err)
		f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: batch}})
	}
}

func TestSuccessorKeepsOnlyTheStripesOfItsRanges(t *testing.T) {
	f := newBlobFixture(t)
	base, next := newFile("a", largeSize), newFile("a", largeSize+1)
	kept, replaced := newPartItem(base, 0), newPartItem(base, 1)
	baseRoot := newRootItem(base, kept, replaced)
	for _, item := range []*pb.PackItem{kept, replaced, baseRoot} {
		require.True(t, f.saveRecord(sessionID, wideRegion, item))
	}
	require.Equal(t, base.Hash, f.planBlob(next, wideRegion).Predecessor.Hash)
	root := f.newSuccessorItem(next, base,
		&pb.BlobRange{OriginStripeId: kept.Extent.StripeId, OriginOffset: 100, Size: 50},
		&pb.BlobRange{OriginStripeId: replaced.Extent.StripeId, Size: 1000},
		&pb.BlobRange{OriginStripeId: baseRoot.Extent.StripeId, Size: 100})
	require.True(t, f.saveRecord(sessionID, wideRegion, root))
	f.deleteCopies(base)

	require.Equal(t, []uint64{kept.Extent.StripeId, root.Extent.StripeId}, f.listStripeIDs(next))
	require.Nil(t, f.getStripe(replaced.Extent.StripeId))
	ranges, err := f.getBlob(next).ListRangesInStripe(f.state, kept.Extent.StripeId)
	require.NoError(t, err)
	require.Equal(t, [4]uint32{0, 100, 150, 850}, [4]uint32{ranges[0].OriginOffset, ranges[0].Size, ranges[1].OriginOffset, ranges[1].Size})
	f.deleteCopies(next)
	require.Zero(t, f.countKeys('B')+f.countKeys('N')+f.countKeys('P')+f.countKeys('m'))
}

func TestReuseIsRefusedUnlessTheBaseIsLiveAndFullyRedundant(t *testing.T) {
	base, next := newFile("a", largeSize), newFile("a", largeSize+1)
	for name, change := range map[string]func(f blobFixture, stripeID uint64){
		"deleted":  func(f blobFixture, _ uint64) { f.deleteCopies(base) },
		"degraded": func(f blobFixture, stripeID uint64) { f.damageGroups(stripeID, 1) },
		"saved again": func(f blobFixture, _ uint64) {
			f.deleteCopies(base)
			f.saveBlobs(wideRegion, base)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBlobFixture(t)
			stripeID := f.saveBlobs(wideRegion, base, newFile("neighbour", 1))
			item := f.newSuccessorItem(next, base)
			change(f, stripeID)
			require.False(t, f.saveRecord(sessionID, wideRegion, item))
			require.Nil(t, f.getCopy(next))
		})
	}
}

func TestDegradedBlobIsLinkedAndLostBlobIsReplacedForAllCopies(t *testing.T) {
	f := newBlobFixture(t)
	original := newFile("a", largeSize)
	stripeID := f.saveBlobs(wideRegion, original)
	f.damageGroups(stripeID, 2)
	require.Empty(t, f.linkFiles(renameFile(original, "b")))
	require.Equal(t, []uint64{stripeID}, f.planBlob(newFile("a", largeSize+1), wideRegion).DegradedOriginStripeIds)

	f.damageGroups(stripeID, 3)
	require.Equal(t, []uint32{0}, f.linkFiles(renameFile(original, "c")))
	require.Equal(t, []uint32{0}, f.stageFiles(renameFile(original, "c")))
	newID := f.saveBlobs(wideRegion, renameFile(original, "c"))
	require.Equal(t, []uint64{newID}, f.listStripeIDs(original))
	require.Nil(t, f.getStripe(stripeID))
}

func TestPartsLetAnUploadResumeForSevenDays(t *testing.T) {
	f := newBlobFixture(t)
	resumed, forgotten := newFile("a", largeSize), newFile("b", largeSize)
	first, second, orphan := newPartItem(resumed, 0), newPartItem(resumed, 1), newPartItem(forgotten, 0)
	require.True(t, f.saveRecord(sessionID, wideRegion, first))
	require.True(t, f.saveRecord(sessionID, wideRegion, orphan))
	require.NoError(t, f.EndSession(sessionID))
	require.Equal(t, first.Extent.StripeId, f.planBlob(resumed, wideRegion).Parts[0].Extent.StripeId)
	early := &pb.SweepBlobsCommand{PartHashes: [][]byte{forgotten.Hash}}
	f.applySnapshotCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: early}})
	require.NotNil(t, f.getStripe(orphan.Extent.StripeId))

	require.True(t, f.saveRecord(sessionID+1, wideRegion, second))
	f.sweepBlobs(contentstate.ResumptionPeriod)
	require.Nil(t, f.getStripe(orphan.Extent.StripeId))
	require.False(t, f.saveRecord(sessionID+1, wideRegion, newRootItem(forgotten, orphan)))
	require.True(t, f.saveRecord(sessionID+1, wideRegion, newRootItem(resumed, first, second)))
	require.Len(t, f.listStripeIDs(resumed), 3)
	require.True(t, f.saveRecord(sessionID+2, wideRegion, newRootItem(resumed, first, second)), "a second writer succeeds")
}

func TestVersionOneRefusesBlobs(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V1)}
	command := f.planUpload(wideRegion, newFile("a", 1))
	command.GetReserveStripes().Stripes[0].FormatVersion = blob.FormatVersion
	_, err := f.Execute(command)
	require.ErrorContains(t, err, "stripe format version is 2")
}

func TestProjectLinksNoNewPathToTheBlobOfAnUnstableCopy(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V4)}
	unstable, stable := newFile("status", 10), newFile("stable", 20)
	items := []*pb.PackItem{durabilitytest.NewBlobItem(stable, 1000), durabilitytest.NewBlobItem(unstable, 1000)}
	command := durabilitytest.NewCommitCommand(f.reserveRecords(sessionID, wideRegion, items...), items)
	command.GetCommitStripe().UnstablePaths = [][]byte{unstable.Path}
	require.Empty(t, f.requireApplied(command).RefusedIndexes)
	alias := renameFile(unstable, "alias")
	require.Equal(t, []uint32{0}, f.linkFiles(alias, renameFile(stable, "duplicate"), unstable))

	f.saveBlobs(wideRegion, alias)
	saved, err := contentstate.GetCopy(f.Reader, collectionID, alias.Path, alias.Hash)
	require.NoError(t, err)
	require.False(t, saved.IsUnstable, "an upload has read its original")
}
