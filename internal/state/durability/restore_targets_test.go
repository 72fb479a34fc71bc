package durability_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// restoreWithTargets restores backup, given the manifests of the present targets.
func (f blobFixture) restoreWithTargets(backup kv.Reader, deletedIDs ...uint64) {
	table, err := keyspace.LoadSiteTable(f.state)
	require.NoError(f.t, err)
	var manifests []*pb.ManifestCopy
	require.NoError(f.t, stripestate.ScanStripes(f.state, 0, func(stripe *pb.Stripe) error {
		manifest, err := contentstate.GetManifestCopy(f.state, table, stripe.Id)
		if manifest != nil && (stripe.IsCompacted || stripe.SupersedesStripes) {
			manifests = append(manifests, manifest)
		}
		return err
	}))
	require.NoError(f.t, f.state.DeleteRange(nil, nil))
	require.NoError(f.t, kv.ScanRange(backup, nil, nil, f.state.Set))
	f.restoreState()
	recovery, err := contentstate.NewTargetRecovery(f.state, f.entry, deletedIDs)
	require.NoError(f.t, err)
	for _, manifest := range manifests {
		require.NoError(f.t, recovery.AddTarget(manifest, func(uint64) bool { return true }))
	}
	require.NoError(f.t, recovery.ReplaceBlobs())
	f.checkState()
}

func TestRestoreFollowsSuccessiveCompactions(t *testing.T) {
	for _, federationVersion := range []uint32{version.V2, version.V3, version.V5} {
		for _, formatVersion := range []int{1, 2} {
			f := blobFixture{newRegionFixture(t, federationVersion)}
			narrowed, erased, merged := newFile("a", 10), newFile("b", 20), newFile("c", 30)
			sharedID, mergedID := f.saveInFormat(formatVersion, narrowed, erased), f.saveInFormat(formatVersion, merged)
			backup := f.state.Clone()
			f.saveInFormat(formatVersion, newFile("later", 40))
			f.runCompaction(newCompactionRequest())
			f.deleteCopies(erased)
			f.runCompaction(newNarrowingRequest("a"))
			f.deleteReplacedStripes()
			expected := [][]uint64{f.listStripeIDs(narrowed), f.listStripeIDs(merged), {sharedID}}
			require.NotEqual(t, expected[0], expected[1])

			f.restoreWithTargets(backup, sharedID, mergedID)
			require.Equal(t, expected, [][]uint64{f.listStripeIDs(narrowed), f.listStripeIDs(merged), f.listStripeIDs(erased)})
			require.Nil(t, f.getStripe(mergedID))
		}
	}
}

func TestCopiedManifestsEndTheRetentionOfSources(t *testing.T) {
	for _, scenario := range []string{"copied", "later store", "moved store", "resaved target"} {
		f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10)
		replacedID := f.saveBlobs(wideRegion, file)
		f.saveBlobs(wideRegion, newFile("b", 20))
		export, err := contentstate.NewExportCommand(f.state, f.entry.Index, int64(time.Hour))
		require.NoError(t, err)
		if scenario == "later store" {
			export.GetDeleteReplacedStripes().ExportedBackup.LastStoreId = 1
		}
		f.requireApplied(export)
		if scenario == "moved store" {
			table, err := keyspace.LoadSiteTable(f.state)
			require.NoError(t, err)
			site := table.Sites[0]
			site.Stores[0].Address = "moved:7602"
			f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateStore{
				UpdateStore: &pb.UpdateStoreCommand{Site: site.Name, Store: site.Stores[0]},
			}})
		}
		compactStripes := func() {
			command := f.prepareSwitch(f.planRequested())
			command.GetSwitchStripes().HasManifestCopies = true
			f.requireApplied(command)
			f.deleteReplacedStripes()
		}
		compactStripes()
		if scenario == "resaved target" {
			replacedID = f.listStripeIDs(file)[0]
			f.damageGroups(replacedID, 1)
			f.saveBlobs(wideRegion, renameFile(file, "c"))
			compactStripes()
		}
		require.Equal(t, scenario == "copied", f.getStripe(replacedID) == nil, scenario)
	}
}

func TestRecoveredTargetIsPreservedOnlyForLaterContent(t *testing.T) {
	for _, hasLaterContent := range []bool{false, true} {
		f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10)
		sourceIDs := []uint64{f.saveBlobs(wideRegion, file), f.saveBlobs(wideRegion, newFile("b", 20))}
		backup := f.state.Clone()
		if hasLaterContent {
			f.saveBlobs(wideRegion, newFile("later", 40))
		}
		f.runCompaction(newCompactionRequest())
		f.deleteReplacedStripes()
		f.restoreWithTargets(backup, sourceIDs...)
		header, err := keyspace.GetHeader(f.state)
		require.NoError(t, err)
		require.Equal(t, !hasLaterContent, stripestate.IsRecovered(header.Restores, f.listStripeIDs(file)[0]))
	}
}

func TestRecoveredTargetIsPreservedForGarbageThatWasSavedAgain(t *testing.T) {
	for _, formatVersion := range []int{1, 2} {
		f, kept, reverted := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10), newFile("b", 20)
		sourceID := f.saveInFormat(formatVersion, kept, reverted)
		f.deleteCopies(reverted)
		backup := f.state.Clone()
		f.saveInFormat(formatVersion, reverted)
		f.runCompaction(newCompactionRequest())
		f.deleteReplacedStripes()
		targetIDs := f.listStripeIDs(reverted)
		f.restoreWithTargets(backup, sourceID)
		require.Equal(t, targetIDs, f.listStripeIDs(kept))
		header, err := keyspace.GetHeader(f.state)
		require.NoError(t, err)
		require.False(t, stripestate.IsRecovered(header.Restores, targetIDs[0]), "format %d", formatVersion)
	}
}

func TestRecoveredTargetIsPreservedForAPartlyUsedRecord(t *testing.T) {
	f, first, second := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 1<<31), newFile("a", 1<<30)
	sourceID := f.saveBlobs(wideRegion, first)
	backup := f.state.Clone()
	f.deleteCopies(first)
	f.saveBlobs(wideRegion, second)
	require.True(t, f.saveRecord(1, wideRegion, f.newSuccessorItem(first, second)))
	f.runCompaction(newCompactionRequest())
	f.deleteReplacedStripes()
	targetIDs := f.listStripeIDs(second)
	f.restoreWithTargets(backup, sourceID)
	require.Equal(t, targetIDs, f.listStripeIDs(first))
	header, err := keyspace.GetHeader(f.state)
	require.NoError(t, err)
	require.False(t, stripestate.IsRecovered(header.Restores, targetIDs[0]))
}

func TestRestoreRecoversATargetAtLaterSitesAndStores(t *testing.T) {
	f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10)
	sourceIDs := []uint64{f.saveBlobs(wideRegion, file), f.saveBlobs(wideRegion, newFile("b", 20))}
	backup := f.state.Clone()
	// Only site01, with a later store, site02 and two later sites have room for the target.
	require.NoError(t, f.AddSites(2, 2))
	for _, site := range f.Registry.Sites[2:6] {
		site.PledgeBytes = 0
	}
	require.NoError(t, f.SyncSites())
	fullStore := f.loadTable().GetStore("site01", durabilitytest.StoreName)
	for _, disk := range fullStore.Disks {
		disk.Full = true
	}
	require.NoError(t, f.UpdateStore("site01", fullStore))
	laterStores := map[string]*pb.StorageStore{
		"site01": {Name: "later", Address: "later.invalid:7402", Disks: []*pb.StorageDisk{
			{Id: 1, CapacityBytes: 1 << 56}, {Id: 2, CapacityBytes: 1 << 56},
		}},
		"site07": f.loadTable().GetStore("site07", durabilitytest.StoreName),
		"site08": f.loadTable().GetStore("site08", durabilitytest.StoreName),
	}
	require.NoError(t, f.UpdateStore("site01", laterStores["site01"]))
	f.runCompaction(newCompactionRequest())
	targetIDs := f.listStripeIDs(file)
	listUnreadableSites := func() (sites []string) {
		for _, group := range f.getStripe(targetIDs[0]).Groups {
			if !f.loadTable().IsReadable(group) {
				sites = append(sites, group.Site)
			}
		}
		return sites
	}

	f.restoreWithTargets(backup, sourceIDs...)
	require.Equal(t, targetIDs, f.listStripeIDs(file))
	require.ElementsMatch(t, []string{"site01", "site07", "site08"}, listUnreadableSites())
	// The new admissions follow in another order.
	f.Registry.Sites[6].Id, f.Registry.Sites[7].Id = 8, 7
	require.NoError(t, f.SyncSites())
	for site, store := range laterStores {
		require.NoError(t, f.UpdateStore(site, store))
	}
	require.Empty(t, listUnreadableSites())
	f.checkState()
}

// confirmAllDisks reports an attachment of each disk, and then its reconciliation.
func (f blobFixture) confirmAllDisks() {
	for range 2 {
		for _, site := range f.loadTable().Sites {
			for _, disk := range site.Stores[0].Disks {
				disk.AttachmentId = 1
			}
			require.NoError(f.t, f.UpdateStore(site.Name, site.Stores[0]))
		}
	}
}

func TestPreservedTargetStaysReplacedUntilItsRelease(t *testing.T) {
	for _, keepsFile := range []bool{false, true} {
		f, kept, erased := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10), newFile("b", 20)
		sourceIDs := []uint64{f.saveBlobs(wideRegion, kept), f.saveBlobs(wideRegion, erased)}
		backup, backupIndex := f.state.Clone(), f.entry.Index
		f.saveBlobs(wideRegion, newFile("later", 40))
		f.runCompaction(newCompactionRequest())
		f.entry.Index = backupIndex
		f.restoreWithTargets(backup, sourceIDs...)
		restoreID, targetID := f.entry.Index, f.listStripeIDs(kept)[0]
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeHolds{
			ChangeHolds: &pb.HoldCommand{Command: &pb.HoldCommand_ConfirmComplete{ConfirmComplete: &pb.Empty{}}},
		}})
		f.confirmAllDisks()
		f.deleteCopies(erased)
		if !keepsFile {
			f.deleteCopies(kept)
		}
		f.runCompaction(newCompactionRequest())
		f.deleteReplacedStripes()
		require.NotZero(t, f.getStripe(targetID).GetReplacedLogIndex())
		err := contentstate.CheckReplacedDeletion(f.state, f.loadTable(), 0, &pb.ReplacedStripe{StripeId: targetID}, 0)
		require.ErrorContains(t, err, "stripe approve-release")

		f.releaseRestore(restoreID)
		f.deleteReplacedStripes()
		require.Nil(t, f.getStripe(targetID))
	}
}

func TestRestoreFindsContentThatWasSavedAgain(t *testing.T) {
	for _, shape := range []string{"one record", "parts", "base"} {
		for _, isCompacted := range []bool{false, true} {
			t.Run(fmt.Sprint(shape, " ", isCompacted), func(t *testing.T) { checkResavedContent(t, shape, isCompacted) })
		}
	}
}

func checkResavedContent(t *testing.T, shape string, isCompacted bool) {
	f, file, base := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 1<<31), newFile("b", 1<<30)
	deletedIDs := []uint64{f.saveBlobs(wideRegion, file), f.saveBlobs(wideRegion, base)}
	backup := f.state.Clone()
	f.damageGroups(deletedIDs[0], 1)
	commitItems := func(items ...*pb.PackItem) {
		stripe := f.reserveRecords(1, wideRegion, items...)
		require.True(t, f.requireApplied(durabilitytest.NewCommitCommand(stripe, items)).SupersedesStripes)
		require.True(t, f.getStripe(stripe.Id).SupersedesStripes)
	}
	root := newRootItem(renameFile(file, "b"))
	switch shape {
	case "parts":
		part := newPartItem(root.File, 0)
		commitItems(part)
		root = newRootItem(root.File, part)
	case "base":
		root = f.newSuccessorItem(root.File, base)
	}
	root.Record.LabelSalt = bytes.Repeat([]byte{1}, len(root.Record.LabelSalt))
	commitItems(durabilitytest.NewBlobItem(newFile("later", 40), 100), root)
	if isCompacted {
		f.runCompaction(newCompactionRequest())
	} else {
		deletedIDs = deletedIDs[:1]
	}
	f.deleteReplacedStripes()
	describeBlob := func() string {
		ranges, err := f.getBlob(file).ListRanges(f.state)
		require.NoError(t, err)
		return fmt.Sprint(f.getBlob(file).Blob, ranges)
	}
	expected := describeBlob()
	require.Equal(t, isCompacted, len(f.getBlob(file).Blob.MaskedRecordKey) > 0)

	f.restoreWithTargets(backup, deletedIDs...)
	require.Equal(t, expected, describeBlob())
	require.Nil(t, f.getStripe(deletedIDs[0]))
}

func TestRestoreFindsACopyOfFormat1ThatWasSavedAgain(t *testing.T) {
	f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10)
	sourceID := f.saveInFormat(1, file)
	backup := f.state.Clone()
	f.damageGroups(sourceID, 3)
	laterID := f.saveBlobs(wideRegion, file)
	f.deleteReplacedStripes()
	f.restoreWithTargets(backup, sourceID)
	require.Equal(t, []uint64{laterID}, f.listStripeIDs(file))
	require.Nil(t, f.getStripe(sourceID))
}

func TestRestoreFindsResavedContentWithManyRanges(t *testing.T) {
	const holeCount = 1<<14 + 1
	f, file, base := blobFixture{newRegionFixture(t, version.V4)}, newFile("a", 1<<31), newFile("b", 1<<30)
	sourceID := f.saveBlobs(wideRegion, file)
	baseItem := durabilitytest.NewBlobItem(base, 4*holeCount)
	require.True(t, f.saveRecord(1, wideRegion, baseItem))
	backup := f.state.Clone()
	f.damageGroups(sourceID, 1)
	var holes []*pb.BlobRange
	for i := range uint32(holeCount) {
		holes = append(holes, &pb.BlobRange{OriginStripeId: baseItem.Extent.StripeId, OriginOffset: 4*i + 1, Size: 1})
	}
	require.True(t, f.saveRecord(1, wideRegion, f.newSuccessorItem(renameFile(file, "b"), base, holes...)))
	f.deleteReplacedStripes()
	expected := f.getBlob(file).RangeCount
	require.Greater(t, expected, uint64(holeCount))
	table, err := keyspace.LoadSiteTable(f.state)
	require.NoError(t, err)
	manifest, err := contentstate.GetManifestCopy(f.state, table, f.getBlob(file).Blob.Root.OriginStripeId)
	require.NoError(t, err)
	trimmed := contentstate.TrimManifestCopy(manifest)
	require.Empty(t, trimmed.Blobs)
	require.Nil(t, contentstate.TrimManifestCopy(trimmed))

	f.restoreWithTargets(backup, sourceID)
	require.Equal(t, expected, f.getBlob(file).RangeCount)
	require.Nil(t, f.getStripe(sourceID))
}

func TestRestoreRecordsTheSitesOfItsBackup(t *testing.T) {
	for federationVersion, expected := range map[uint32]bool{version.V4: false, version.V5: true} {
		f := blobFixture{newRegionFixture(t, federationVersion)}
		stripe := f.getStripe(f.saveBlobs(wideRegion, newFile("a", 10)))
		f.restoreState()
		header, err := keyspace.GetHeader(f.state)
		require.NoError(t, err)
		require.False(t, stripestate.IsAtLaterSite(header.Restores, stripe.Id, stripe.Groups[0]))
		require.Equal(t, expected, stripestate.IsAtLaterSite(header.Restores, stripe.Id, &pb.Group{Site: "later"}))
	}
}

// An expected failure: see journal/leads/restore.md.
func TestRestoreFindsContentThatVersion3LinkedToADuplicate(t *testing.T) {
	f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10)
	sourceID := f.saveInFormat(1, file)
	backup := f.state.Clone()
	laterID := f.saveBlobs(wideRegion, renameFile(file, "b"))
	f.damageGroups(sourceID, 3)
	link := &pb.LinkCopiesRequest{SessionId: 1, Files: []*pb.FileVersion{file}, Purpose: pb.SessionPurpose_SESSION_PURPOSE_PROJECT}
	f.requireApplied(contentstate.NewLinkCommand(file.CollectionId, wideRegion, link))
	f.deleteReplacedStripes()
	require.Equal(t, []uint64{laterID}, f.listStripeIDs(file))
	require.Nil(t, f.getStripe(sourceID))
	f.restoreWithTargets(backup, sourceID)
	require.Equal(t, []uint64{sourceID}, f.listStripeIDs(file), "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: version 3 marked no stripe of a duplicate, so no store has a copy of its manifest")
}
