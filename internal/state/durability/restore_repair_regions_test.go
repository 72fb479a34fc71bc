package durability_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func TestRestoredRuleBindsTheStripeOfADuplicate(t *testing.T) {
	f, original := blobFixture{newRegionFixture(t, version.V3)}, newFile("public/a", 10)
	sharedID, unrelatedID := f.saveBlobs(wideRegion, original), f.saveBlobs(wideRegion, newFile("public/b", 20))
	duplicate := proto.CloneOf(original)
	duplicate.Path = []byte("patients/a")
	require.Empty(t, f.linkFiles(duplicate))
	f.restoreState()
	f.repeatNarrowing("patients")

	header, err := keyspace.GetHeader(f.state)
	require.NoError(t, err)
	restored := recovery.NewRestoredRegions(f.state, f.loadTable(), header)
	for stripeID, expected := range map[uint64][]string{sharedID: {narrowRegion}, unrelatedID: nil} {
		actual, err := restored.ListRegions(f.getStripe(stripeID))
		require.NoError(t, err)
		require.ElementsMatch(t, expected, actual)
	}
}

func TestRestoredRuleOutlastsACancelledNarrowing(t *testing.T) {
	const otherRegion = "summit"
	for _, region := range []string{narrowRegion, otherRegion} {
		f := blobFixture{newRegionFixture(t, version.V3)}
		for _, site := range f.Registry.Sites[:4] {
			site.Regions = append(site.Regions, otherRegion)
		}
		require.NoError(t, f.SyncSites())
		stripeID := f.saveBlobs(wideRegion, newFile("patients/a", 10))
		f.restoreState()
		f.repeatNarrowing("patients")

		for _, step := range []pb.NarrowingStep{pb.NarrowingStep_NARROWING_STEP_BEGIN, pb.NarrowingStep_NARROWING_STEP_CANCEL} {
			request := &pb.NarrowRegionRequest{Step: step, Paths: [][]byte{[]byte("patients")}, Region: region}
			commands, _, err := f.loadRules().PlanNarrowing(request, wideRegion, func(string) bool { return false })
			require.NoError(t, err)
			for _, command := range commands {
				f.requireApplied(command)
			}
			header, err := keyspace.GetHeader(f.state)
			require.NoError(t, err)
			actual, err := recovery.NewRestoredRegions(f.state, f.loadTable(), header).ListRegions(f.getStripe(stripeID))
			require.NoError(t, err)
			require.Equal(t, []string{narrowRegion}, actual, "after %s of region %q", step, region)
		}
	}
}

func TestRepeatedNarrowingBindsRepairBesideAWiderRuleOfTheBackup(t *testing.T) {
	f := blobFixture{newRegionFixture(t, version.V4)}
	applyStep := func(step pb.NarrowingStep, region string) {
		f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_NarrowRegion{NarrowRegion: &pb.NarrowRegionCommand{
			CollectionId: collectionID, Step: step, Paths: [][]byte{[]byte("patients")}, Region: region, LastStripeId: f.entry.Index,
		}}})
	}
	stripeID := f.saveBlobs(wideRegion, newFile("patients/a", 10))
	applyStep(pb.NarrowingStep_NARROWING_STEP_BEGIN, wideRegion)
	applyStep(confirmStep, wideRegion)
	f.restoreState()
	applyStep(pb.NarrowingStep_NARROWING_STEP_BEGIN, narrowRegion)

	header, err := keyspace.GetHeader(f.state)
	require.NoError(t, err)
	actual, err := recovery.NewRestoredRegions(f.state, f.loadTable(), header).ListRegions(f.getStripe(stripeID))
	require.NoError(t, err)
	require.Equal(t, []string{narrowRegion}, actual)
}
