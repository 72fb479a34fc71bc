package repair_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
)

func TestRepairKeepsToARegionThatIsRepeatedAfterARestore(t *testing.T) {
	const narrowSiteCount = 4
	const beginStep, confirmStep = pb.NarrowingStep_NARROWING_STEP_BEGIN, pb.NarrowingStep_NARROWING_STEP_CONFIRM
	for _, steps := range [][]pb.NarrowingStep{nil, {beginStep}, {beginStep, confirmStep, beginStep}} {
		f := newTimedFixture(t, version.V3, slices.Repeat([]int{4}, 9)...)
		f.addNarrowRegion(narrowSiteCount)
		require.Equal(t, 1, f.saveStripes(durabilitytest.Region, 1))
		backupIndex := f.entry.Index
		f.entry.Index += 100
		entry := kv.LogEntry{Index: f.entry.Index, TimeNanos: int64(f.now), Version: version.V3}
		require.NoError(t, recovery.PrepareRestore(f.state, entry, backupIndex))
		for _, step := range steps {
			_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_NarrowRegion{NarrowRegion: &pb.NarrowRegionCommand{
				CollectionId: 1, Step: step, Paths: [][]byte{nil}, Region: durabilitytest.NarrowRegion, LastStripeId: entry.Index,
			}}})
			require.NoError(t, err)
		}
		// Only sites outside the narrow region have room.
		for _, site := range f.Registry.Sites[:narrowSiteCount] {
			site.PledgeBytes = f.loadTable().GetSite(site.Name).UsedBytes
		}
		lostSite := f.getGroup(0).Site
		f.setHolderState(f.getGroup(0), lost)
		f.runRepairs(3)
		require.Equal(t, len(steps) > 0, f.getGroup(0).Site == lostSite)
		if len(steps) > 0 {
			require.Contains(t, f.scheduler.ListWarnings()[0].Message, "is outside the region that the restored rules")
		}
	}
}

func TestGroupOutsideItsRegionMovesOnceATargetHasRoom(t *testing.T) {
	f := newTimedFixture(t, version.V3, slices.Repeat([]int{4}, 9)...)
	require.Equal(t, 1, f.saveStripes(durabilitytest.Region, 1))
	holder, pledgeBytes := f.getGroup(0).Site, f.Registry.Sites[0].PledgeBytes
	for _, site := range f.Registry.Sites {
		site.PledgeBytes = f.loadTable().GetSite(site.Name).UsedBytes
		if site.Name == holder {
			site.Regions = []string{"coast"}
		}
	}
	require.NoError(t, f.SyncSites())
	f.runRepairs(3)
	require.Equal(t, holder, f.getGroup(0).Site)
	require.False(t, f.getGroup(0).Damaged)

	for _, site := range f.Registry.Sites {
		site.PledgeBytes = pledgeBytes
	}
	require.NoError(t, f.SyncSites())
	f.runRepairs(3)
	require.NotEqual(t, holder, f.getGroup(0).Site)
	require.NoError(t, f.SyncSites())
	require.False(t, f.loadTable().GetSite(holder).HasGroupsOutsideRegion)
}

// The planner prefers every partner to the owner's site, also one that a pending rule excludes.
func TestRepairUsesTheOwnersSiteIfARestoredRuleExcludesEveryFreePartner(t *testing.T) {
	f := newTimedFixture(t, version.V3, slices.Repeat([]int{4}, 9)...)
	owner, pledgeBytes := f.Registry.Sites[0], f.Registry.Sites[0].PledgeBytes
	owner.PledgeBytes = 1 // It gets no group of the new stripe.
	require.NoError(t, f.SyncSites())
	require.Equal(t, 1, f.saveStripes(durabilitytest.Region, 1))
	owner.PledgeBytes = pledgeBytes
	narrowSites := []string{"site01", f.getGroup(1).Site, f.getGroup(2).Site, f.getGroup(3).Site}
	for _, site := range f.Registry.Sites {
		if slices.Contains(narrowSites, site.Name) {
			site.Regions = append(site.Regions, durabilitytest.NarrowRegion)
		}
	}
	require.NoError(t, f.SyncSites())
	backupIndex := f.entry.Index
	f.entry.Index += 100
	entry := kv.LogEntry{Index: f.entry.Index, TimeNanos: int64(f.now), Version: version.V3}
	require.NoError(t, recovery.PrepareRestore(f.state, entry, backupIndex))
	_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_NarrowRegion{NarrowRegion: &pb.NarrowRegionCommand{
		CollectionId: 1, Step: pb.NarrowingStep_NARROWING_STEP_BEGIN, Paths: [][]byte{nil}, Region: durabilitytest.NarrowRegion,
		LastStripeId: entry.Index,
	}}})
	require.NoError(t, err)
	f.setHolderState(f.getGroup(0), lost)
	f.runRepairs(3)
	require.Equal(t, "site01", f.getGroup(0).Site)
}
