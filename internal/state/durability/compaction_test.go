package durability_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func newCompactionRequest() *pb.PlanCompactionRequest {
	return &pb.PlanCompactionRequest{CollectionId: collectionID, IsRequested: true}
}

func newNarrowingRequest(path string) *pb.PlanCompactionRequest {
	narrowing := &pb.NarrowRegionRequest{Paths: [][]byte{[]byte(path)}, Region: narrowRegion}
	return &pb.PlanCompactionRequest{CollectionId: collectionID, Narrowing: narrowing}
}

// planCompaction plans what has been due since dueNanos, or what request asks for.
func (f blobFixture) planCompaction(
	request *pb.PlanCompactionRequest, dueNanos int64,
) (*pb.PlanCompactionResponse, *contentstate.CompactionPlanner) {
	planner, err := f.NewCompactionPlanner(f.state, request)
	require.NoError(f.t, err)
	planner.DueNanos = dueNanos
	response, err := planner.Plan()
	require.NoError(f.t, err)
	return response, planner
}

func (f blobFixture) planRequested() *pb.CompactionPlan {
	response, _ := f.planCompaction(newCompactionRequest(), 0)
	return response.Plan
}

func (f blobFixture) planAutomatic(dueNanos int64) *pb.CompactionPlan {
	response, _ := f.planCompaction(&pb.PlanCompactionRequest{CollectionId: collectionID}, dueNanos)
	return response.Plan
}

// prepareSwitch writes the targets of plan, and returns their switch.
func (f blobFixture) prepareSwitch(plan *pb.CompactionPlan) *pb.DurabilityCommand {
	targets, err := f.WriteTargets(f.Random.Uint64()|1, plan)
	require.NoError(f.t, err)
	return durabilitytest.NewSwitchCommand(plan, targets)
}

func (f blobFixture) runCompaction(request *pb.PlanCompactionRequest) (switchCount int) {
	switchCount, err := f.RunCompaction(request)
	require.NoError(f.t, err)
	f.checkState()
	return switchCount
}

func (f blobFixture) deleteReplacedStripes() {
	f.requireApplied(durabilitytest.NewDeleteReplacedCommand(f.entry.Index, f.entry.Index, f.entry.Index))
	f.checkState()
}

// saveInFormat saves files in one stripe of formatVersion, and returns its ID.
func (f blobFixture) saveInFormat(formatVersion int, files ...*pb.FileVersion) uint64 {
	if formatVersion == 2 {
		return f.saveBlobs(wideRegion, files...)
	}
	require.NoError(f.t, f.saveInRegion(wideRegion, files...))
	return f.listStripeIDs(files[0])[0]
}

func runForEachFormat(t *testing.T, test func(t *testing.T, f blobFixture, formatVersion int)) {
	for _, formatVersion := range []int{1, 2} {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) { test(t, newBlobFixture(t), formatVersion) })
	}
}

func TestSwitchRequiresEveryReferencedRangeAndEverySource(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, f blobFixture, formatVersion int) {
		first, second := newFile("a", 10), newFile("b", 10)
		f.saveInFormat(formatVersion, first)
		f.saveInFormat(formatVersion, second)
		incomplete := f.planRequested()
		target := incomplete.Targets[0]
		target.PayloadSize, target.Records = target.Records[1].Item.Extent.Offset, target.Records[:1]
		f.requireRejected(f.prepareSwitch(incomplete), errcode.Conflict, "lack bytes")

		plan := f.planRequested()
		winner, loser := f.prepareSwitch(plan), f.prepareSwitch(plan)
		f.requireApplied(winner)
		f.requireApplied(winner)
		f.requireRejected(loser, errcode.Conflict, "has been replaced or deleted")
		_, err := f.WriteTargets(sessionID, plan)
		require.ErrorContains(t, err, "has been replaced or deleted")
		require.Equal(t, winner.GetSwitchStripes().TargetStripeIds, f.listStripeIDs(second))

		third := newFile("c", 10)
		f.saveInFormat(formatVersion, third)
		overtaken := f.prepareSwitch(f.planRequested())
		f.deleteCopies(third)
		f.requireRejected(overtaken, errcode.Conflict, "has been replaced or deleted")
		require.NoError(t, f.EndSession(overtaken.SessionId))
		require.Nil(t, f.getStripe(overtaken.GetSwitchStripes().TargetStripeIds[0]))
		f.checkState()
	})
}

func TestReplacedStripeStaysUntilThreeBackupsIncludeItsSwitch(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, f blobFixture, formatVersion int) {
		kept, released := newFile("a", 10), newFile("b", 10)
		stripeID := f.saveInFormat(formatVersion, kept, released)
		require.Nil(t, f.planRequested())
		f.deleteCopies(released)
		require.Nil(t, f.planAutomatic(f.entry.TimeNanos-1))
		plan := f.planAutomatic(f.entry.TimeNanos)
		require.Equal(t, f.getStripe(stripeID).PayloadSize/2, plan.Targets[0].PayloadSize)
		f.requireApplied(f.prepareSwitch(plan))

		switchIndex := f.entry.Index
		for _, indexes := range [][]uint64{{switchIndex, switchIndex}, {switchIndex, switchIndex - 1, switchIndex}} {
			f.requireApplied(durabilitytest.NewDeleteReplacedCommand(indexes...))
			require.NotNil(t, f.getStripe(stripeID))
		}
		deadlineNanos := f.entry.TimeNanos + int64(contentstate.CompactionDeadline)
		status, overdueIDs, err := contentstate.GetCompactionStatus(f.state, deadlineNanos)
		require.NoError(t, err)
		require.EqualValues(t, 1, status.OverdueStripeCount)
		require.Equal(t, []uint64{collectionID}, overdueIDs)
		f.requireApplied(durabilitytest.NewDeleteReplacedCommand(switchIndex, 0, switchIndex, switchIndex))
		require.Nil(t, f.getStripe(stripeID))
		f.deleteCopies(kept)
		require.Zero(t, f.countKeys('D')+f.countKeys('V')+f.countKeys('W')+f.countKeys('m'))
	})
}

func TestCopyThatIsDeletedBeforeTheSwitchLeavesGarbageInTheTarget(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, f blobFixture, formatVersion int) {
		files := []*pb.FileVersion{newFile("a", 10), newFile("b", 10), newFile("c", 10)}
		f.saveInFormat(formatVersion, files...)
		f.deleteCopies(files[0])
		command := f.prepareSwitch(f.planRequested())
		f.deleteCopies(files[1])
		f.requireApplied(command)
		require.Len(t, f.planRequested().GetTargets(), 1)
		require.Len(t, f.planRequested().Targets[0].Records, 1)
	})
}

func TestCompactionKeepsOnlyTheReusedRangesOfARecord(t *testing.T) {
	f := newBlobFixture(t)
	base, next := newFile("a", largeSize), newFile("a", largeSize+1)
	originID := f.saveBlobs(wideRegion, base)
	header := &pb.BlobRange{OriginStripeId: originID, OriginOffset: 100, Size: 200}
	require.True(t, f.saveRecord(sessionID, wideRegion, f.newSuccessorItem(next, base, header)))
	require.Equal(t, 1, f.runCompaction(newCompactionRequest()))
	f.deleteCopies(base)

	plan := f.planRequested()
	require.Equal(t, fmt.Sprint([]*pb.ByteRange{{Length: 100}, {Offset: 300, Length: 700}}),
		fmt.Sprint(plan.Targets[0].Records[0].Item.Record.Moved.Runs))
	f.requireApplied(f.prepareSwitch(plan))
	f.checkState()
	ranges, err := f.getBlob(next).ListRanges(f.state)
	require.NoError(t, err)
	var offsets []uint32
	for _, blobRange := range ranges {
		offsets = append(offsets, blobRange.Offset)
	}
	require.Equal(t, []uint32{0, 100, 800}, offsets)
	require.EqualValues(t, 900, f.getBlob(next).Blob.Root.Offset)
	require.NotEmpty(t, f.getBlob(next).Blob.MaskedRecordKey)
	require.Nil(t, f.planRequested())
}

func TestStripeWithAPartIsNotReplaced(t *testing.T) {
	f := newBlobFixture(t)
	large, kept, released := newFile("large", largeSize), newFile("m", 10), newFile("z", 10)
	items := []*pb.PackItem{
		newPartItem(large, 0), durabilitytest.NewBlobItem(kept, 10), durabilitytest.NewBlobItem(released, 10),
	}
	stripe := f.reserveRecords(sessionID, wideRegion, items...)
	require.Empty(t, f.commitRecords(stripe, items...))
	f.deleteCopies(released)
	response, _ := f.planCompaction(newCompactionRequest(), 0)
	require.Nil(t, response.Plan)
	require.Contains(t, response.Blocker, "has not finished")

	moved := durabilitytest.NewBlobItem(kept, 10)
	moved.Record.Moved = contentstate.GetMovedRecord(items[1])
	command := f.prepareSwitch(&pb.CompactionPlan{Sources: []*pb.Stripe{stripe}, Targets: []*pb.CompactionTarget{{
		Region: wideRegion, PayloadSize: uint64(moved.Record.Size), Records: []*pb.CompactedRecord{{Item: moved}},
	}}})
	f.requireRejected(command, errcode.Conflict, "has not finished")
	require.True(t, f.saveRecord(sessionID, wideRegion, newRootItem(large, items[0])))
	f.requireRejected(command, errcode.Conflict, "lack bytes")
}

func TestLostStripeIsReportedOnlyIfItMustBeReplaced(t *testing.T) {
	f := newBlobFixture(t)
	kept, released := newFile("m", 10), newFile("z", 10)
	items := []*pb.PackItem{durabilitytest.NewBlobItem(kept, 10), durabilitytest.NewBlobItem(released, 10)}
	stripe := f.reserveRecords(sessionID, wideRegion, items...)
	require.Empty(t, f.commitRecords(stripe, items...))
	requireResponse := func(request *pb.PlanCompactionRequest, state pb.SiteState, blocker string, lostID uint64) {
		t.Helper()
		for _, group := range stripe.Groups[:3] {
			f.setSiteState(group.Site, state)
		}
		response, _ := f.planCompaction(request, 0)
		require.Nil(t, response.Plan)
		require.Equal(t, blocker, response.Blocker)
		require.Equal(t, lostID, response.LostStripeId)
	}
	requireResponse(newCompactionRequest(), pb.SiteState_SITE_STATE_LOST, "", 0)
	requireResponse(newNarrowingRequest("m"), pb.SiteState_SITE_STATE_LOST, "", stripe.Id)
	f.deleteCopies(released)
	requireResponse(newCompactionRequest(), pb.SiteState_SITE_STATE_LOST, "", stripe.Id)
	requireResponse(newCompactionRequest(), pb.SiteState_SITE_STATE_UNREACHABLE,
		fmt.Sprintf("stripe %d is not readable", stripe.Id), 0)
}

func TestGarbageMarkIsClearedUnlessItIsNewerThanThePlan(t *testing.T) {
	f := newBlobFixture(t)
	large, neighbour := newFile("large", largeSize), newFile("z", 10)
	items := []*pb.PackItem{newPartItem(large, 0), durabilitytest.NewBlobItem(neighbour, 10)}
	require.Empty(t, f.commitRecords(f.reserveRecords(sessionID, wideRegion, items...), items...))
	require.True(t, f.saveRecord(sessionID, wideRegion, newRootItem(large, items[0])))
	next := newFile("large", largeSize+1)
	require.True(t, f.saveRecord(sessionID, wideRegion, f.newSuccessorItem(next, large)))
	f.deleteCopies(large)

	response, planner := f.planCompaction(&pb.PlanCompactionRequest{CollectionId: collectionID}, math.MaxInt64)
	require.Len(t, response.Plan.Sources, 1, "only the root's stripe has garbage")
	require.Equal(t, []uint64{items[0].Extent.StripeId}, planner.CleanStripeIDs)
	stale := durabilitytest.NewClearCommand(planner, f.entry.Index)
	f.deleteCopies(neighbour)
	f.requireApplied(stale)
	require.Equal(t, 2, f.countKeys('V'))
	f.requireApplied(durabilitytest.NewClearCommand(planner, f.entry.Index))
	require.Equal(t, 1, f.countKeys('V'))
}

func TestAutomaticMergesRewriteEachByteFewTimes(t *testing.T) {
	f := newBlobFixture(t)
	const fileCount, recordSize = 300, 100_000
	var writtenBytes uint64
	for i := range fileCount {
		item := durabilitytest.NewBlobItem(newFile(fmt.Sprint(i), 10), recordSize)
		stripe := f.reserveRecords(sessionID, wideRegion, item)
		f.requireApplied(durabilitytest.NewCommitCommand(stripe, []*pb.PackItem{item}))
		for plan := f.planAutomatic(0); plan != nil; plan = f.planAutomatic(0) {
			writtenBytes += plan.Targets[0].PayloadSize
			f.requireApplied(f.prepareSwitch(plan))
			f.deleteReplacedStripes()
		}
	}
	require.Equal(t, 1+2+12, f.countKeys('m'))
	require.Less(t, writtenBytes, uint64(2*fileCount*recordSize))
}

func TestNarrowLayoutIsWidenedOnce(t *testing.T) {
	f := newBlobFixture(t)
	file := newFile("a", 40<<20)
	stripeID := f.saveInFormat(1, file)
	require.Nil(t, f.planRequested())
	require.NoError(t, f.AddSites(8, 10))
	require.Nil(t, f.planAutomatic(0))
	require.Equal(t, 1, f.runCompaction(newCompactionRequest()))
	widened := f.getStripe(f.listStripeIDs(file)[0])
	require.Greater(t, widened.Layout.DataGroupCount, f.getStripe(stripeID).Layout.DataGroupCount)
}

func TestGarbageOfVersion1IsFoundAfterTheActivation(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V1)}
	kept, released := newFile("a", 10), newFile("b", 10)
	f.saveInFormat(1, kept, released)
	f.deleteCopies(released)
	require.Zero(t, f.countKeys('D')+f.countKeys('V'))
	f.entry.Version = version.V2
	_, err := durability.Apply(f.state, kv.LogEntry{Version: version.V2, IsActivation: true})
	require.NoError(t, err)
	f.requireApplied(contentstate.NewSummarizeCommand())
	require.Len(t, f.planRequested().Targets[0].Records, 1)
}

func (f blobFixture) getCopyRegion(file *pb.FileVersion) string {
	copyRegion, err := contentstate.GetCopyRegion(f.state, f.getCopy(file))
	require.NoError(f.t, err)
	return copyRegion
}

// requireConfirmationAfterCompaction requires that path is narrowed by the last of three steps, and not before.
func (f blobFixture) requireConfirmationAfterCompaction(path string) {
	f.requireRefusal(path, durabilitytest.ErrNeedsCompaction.Error())
	require.Positive(f.t, f.runCompaction(newNarrowingRequest(path)))
	f.requireRefusal(path, durabilitytest.ErrNeedsBackups.Error())
	f.deleteReplacedStripes()
	f.requireConfirmationAfterDeletions(path)
}

func TestNarrowingMovesOnlyTheRecordsOfItsPaths(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, f blobFixture, formatVersion int) {
		moved, neighbour := newFile("d/a", 10), newFile("z", 10)
		f.saveInFormat(formatVersion, moved, neighbour)
		f.requireConfirmationAfterCompaction("d")
		require.Equal(t, narrowRegion, f.getCopyRegion(moved))
		require.Equal(t, wideRegion, f.getCopyRegion(neighbour))
	})
}

func TestNarrowingFollowsAnotherCompaction(t *testing.T) {
	runForEachFormat(t, func(t *testing.T, f blobFixture, formatVersion int) {
		f.saveInFormat(formatVersion, newFile("d/a", 10))
		f.saveInFormat(formatVersion, newFile("z", 10))
		f.requireRefusal("d", durabilitytest.ErrNeedsCompaction.Error())
		require.Equal(t, 1, f.runCompaction(newCompactionRequest()), "the merge has a later ID than the rule")
		f.deleteReplacedStripes()
		f.confirmAllDeletions()
		f.requireConfirmationAfterCompaction("d")
	})
}

func TestNarrowingAbortsAWiderTargetThatHoldsALinkedPath(t *testing.T) {
	f := newBlobFixture(t)
	original := newFile("a", 10)
	linked := renameFile(original, "m")
	f.saveBlobs(wideRegion, original)
	f.saveBlobs(wideRegion, newFile("b", 10))
	require.Empty(t, f.linkFiles(linked))
	f.requireRefusal("m", durabilitytest.ErrNeedsCompaction.Error())
	command := f.prepareSwitch(f.planRequested())
	f.runCompaction(newNarrowingRequest("m"))
	f.deleteReplacedStripes()
	f.confirmAllDeletions()
	f.requireConfirmationAfterDeletions("m")
	require.Nil(t, f.getStripe(command.GetSwitchStripes().TargetStripeIds[0]))
	require.Equal(t, narrowRegion, f.getCopyRegion(linked))
}

func TestCompactionNeverWidensARegion(t *testing.T) {
	f := newBlobFixture(t)
	f.saveBlobs(narrowRegion, newFile("a", 10))
	f.saveBlobs(wideRegion, newFile("b", 10))
	require.Nil(t, f.planRequested())
	f.saveBlobs(narrowRegion, newFile("c", 10))
	plan := f.planRequested()
	plan.Targets[0].Region = wideRegion
	_, err := f.WriteTargets(sessionID, plan)
	require.ErrorContains(t, err, `a region inside "north"`)
}

func TestCompactionKeepsEachCapsuleUnderItsKey(t *testing.T) {
	f := newBlobFixture(t)
	for i, keyID := range []uint64{0, 1, 1} {
		file := newFile(fmt.Sprint(i), 10)
		reservation := f.planUpload(wideRegion, file)
		reservation.GetReserveStripes().Stripes[0].KeyId = keyID
		require.NoError(t, f.commitFiles(f.requireApplied(reservation).Stripes[0], file))
	}
	plan := f.planRequested()
	require.Len(t, plan.Sources, 2)
	plan.Sources[0].KeyId = 0
	_, err := f.WriteTargets(sessionID, plan)
	require.ErrorContains(t, err, "format and key")
}

func TestRestoreDropsReplacedStripesAndKeepsTheirFragments(t *testing.T) {
	f := newBlobFixture(t)
	file := newFile("a", 10)
	sourceID := f.saveBlobs(wideRegion, file)
	f.saveBlobs(wideRegion, newFile("b", 10))
	f.runCompaction(newCompactionRequest())
	backupIndex := f.entry.Index
	f.entry.Index += 1000
	require.NoError(t, recovery.PrepareRestore(f.state, f.entry, backupIndex))
	require.Nil(t, f.getStripe(sourceID))
	require.NotNil(t, f.getStripe(f.listStripeIDs(file)[0]))
	require.Zero(t, f.countKeys('W')+f.countKeys('x'))
	f.checkState()
}
