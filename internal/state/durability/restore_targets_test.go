package durability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// restoreWithTargets restores backup, given the manifests of the present targets.
func (f blobFixture) restoreWithTargets(backup kv.Reader, deletedIDs ...uint64) {
	table, err := durability.LoadSiteTable(f.state)
	require.NoError(f.t, err)
	var manifests []*pb.ManifestCopy
	require.NoError(f.t, durability.ScanStripes(f.state, 0, func(stripe *pb.Stripe) error {
		manifest, err := durability.GetManifestCopy(f.state, table, stripe.Id)
		if manifest != nil {
			manifests = append(manifests, manifest)
		}
		return err
	}))
	require.NoError(f.t, f.state.DeleteRange(nil, nil))
	require.NoError(f.t, kv.ScanRange(backup, nil, nil, f.state.Set))
	f.restoreState()
	recovery, err := durability.NewTargetRecovery(f.state, f.entry, deletedIDs)
	require.NoError(f.t, err)
	for _, manifest := range manifests {
		require.NoError(f.t, recovery.AddTarget(manifest, func(uint64) bool { return true }))
	}
	f.checkState()
}

func TestRestoreFollowsSuccessiveCompactions(t *testing.T) {
	for _, federationVersion := range []uint32{version.Hashed, version.Fenced} {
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
		f, file := blobFixture{newRegionFixture(t, version.Fenced)}, newFile("a", 10)
		replacedID := f.saveBlobs(wideRegion, file)
		f.saveBlobs(wideRegion, newFile("b", 20))
		export, err := durability.NewExportCommand(f.state, f.entry.Index, int64(time.Hour))
		require.NoError(t, err)
		if scenario == "later store" {
			export.GetDeleteReplacedStripes().ExportedBackup.LastStoreId = 1
		}
		f.requireApplied(export)
		if scenario == "moved store" {
			table, err := durability.LoadSiteTable(f.state)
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
		f, file := blobFixture{newRegionFixture(t, version.Fenced)}, newFile("a", 10)
		sourceIDs := []uint64{f.saveBlobs(wideRegion, file), f.saveBlobs(wideRegion, newFile("b", 20))}
		backup := f.state.Clone()
		if hasLaterContent {
			f.saveBlobs(wideRegion, newFile("later", 40))
		}
		f.runCompaction(newCompactionRequest())
		f.deleteReplacedStripes()
		f.restoreWithTargets(backup, sourceIDs...)
		header, err := durability.GetHeader(f.state)
		require.NoError(t, err)
		require.Equal(t, !hasLaterContent, durability.IsRecovered(header.Restores, f.listStripeIDs(file)[0]))
	}
}
