package durability_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func TestGroupAtASiteThatIsReadmittedOutsideItsRegionIsRebuiltElsewhere(t *testing.T) {
	const laterSite = "site07"
	f, file := blobFixture{newRegionFixture(t, version.V3)}, newFile("a", 10)
	sourceIDs := []uint64{f.saveBlobs(wideRegion, file), f.saveBlobs(wideRegion, newFile("b", 20))}
	backup := f.state.Clone()
	require.NoError(t, f.AddSites(1, 2))
	pledgeBytes := f.Registry.Sites[0].PledgeBytes
	setPledges := func(bytes uint64) {
		for _, site := range f.Registry.Sites[3:6] {
			site.PledgeBytes = bytes
		}
		require.NoError(t, f.SyncSites())
	}
	setPledges(0)
	laterStore := f.loadTable().GetStore(laterSite, durabilitytest.StoreName)
	f.runCompaction(newCompactionRequest())
	f.restoreWithTargets(backup, sourceIDs...)
	f.confirmAllDisks()

	f.Registry.Sites[6].Regions = []string{"coast"}
	setPledges(pledgeBytes)
	require.NoError(t, f.UpdateStore(laterSite, laterStore))

	stripe, table := f.getStripe(f.listStripeIDs(file)[0]), f.loadTable()
	groupIndex := slices.IndexFunc(stripe.Groups, func(group *pb.Group) bool { return group.Site == laterSite })
	require.True(t, table.GetSite(laterSite).HasGroupsOutsideRegion)
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	require.NoError(t, err)
	planner := placement.Planner{Table: table, Random: rand.New(rand.NewPCG(1, 1))}
	targets := planner.ListReplacements(stripe, groupIndex, fragmentBytes)
	require.NotEmpty(t, targets)
	require.False(t, slices.ContainsFunc(targets, func(target *pb.Group) bool { return target.Site == laterSite }))
	reserveRepair := func(target *pb.Group) uint64 {
		target.Generation = stripe.Groups[groupIndex].Generation
		proposal := &pb.RepairProposal{StripeId: stripe.Id, Placements: []*pb.GroupPlacement{{GroupIndex: uint32(groupIndex), Group: target}}}
		return uint64(f.requireApplied(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReserveRepairs{
			ReserveRepairs: &pb.ReserveRepairsCommand{Proposals: []*pb.RepairProposal{proposal}},
		}}).AcceptedCount)
	}
	require.Zero(t, reserveRepair(stripe.Groups[groupIndex]), "the target is outside the region")
	require.EqualValues(t, 1, reserveRepair(targets[0]))
}
