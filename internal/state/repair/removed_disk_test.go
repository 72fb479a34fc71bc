package repair_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// removeDetachedDisk removes the first disk of group after its failure, so that it keeps its fragment.
func (f *timedFixture) removeDetachedDisk(group *pb.Group) {
	f.setFirstDiskFailed(group, true)
	f.runRepairs(2)
	diskID := group.Fragments[0].DiskId
	for _, action := range []pb.DiskAction{pb.DiskAction_DISK_ACTION_EVACUATE, pb.DiskAction_DISK_ACTION_REMOVE} {
		_, err := f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ChangeDisk{
			ChangeDisk: &pb.ChangeDiskCommand{Site: group.Site, DiskId: diskID, Action: action},
		}})
		require.NoError(f.t, err)
	}
	require.True(f.t, placement.IsDiskRemoved(f.loadTable().GetStore(group.Site, group.Store), diskID))
}

// newRemovedDiskFixture returns one stripe with spareCount spare sites. One of them is site, which has a fragment of
// group 0 on a removed disk.
func newRemovedDiskFixture(t *testing.T, spareCount int) (f *timedFixture, site string) {
	f = newTimedFixture(t, version.V3, slices.Repeat([]int{4}, 7)...)
	require.Equal(t, 1, f.saveStripes(durabilitytest.Region, 1))
	if spareCount == 1 {
		f.setHolderState(f.getGroup(4), lost)
		f.requireRepaired()
	}
	former := f.getGroup(0)
	f.removeDetachedDisk(former)
	f.setHolderState(former, lost)
	f.requireRepaired()
	f.Registry.Sites[f.loadTable().GetSite(former.Site).Id-1].PledgeBytes = 1 << 40 // It is the emptiest target.
	f.setHolderState(former, up)
	f.runRepairs(1)
	return f, former.Site
}

func TestSiteWithARemovedDiskGetsNoOtherGroup(t *testing.T) {
	for _, state := range []pb.SiteState{lost, pb.SiteState_SITE_STATE_DRAINING} {
		for _, spareCount := range []int{1, 2} {
			f, site := newRemovedDiskFixture(t, spareCount)
			leaving := f.getGroup(1)
			f.setHolderState(leaving, state)
			f.runRepairs(3)
			require.NotContains(t, []string{site, leaving.Site}, f.getGroup(1).Site)
			require.Equal(t, spareCount == 1, f.getGroup(0).Site == site, "only the last spare site needs an exchange")
			f.requireRepaired()
		}
	}
}

func TestFailingExchangeGivesNoSiteASecondGroup(t *testing.T) {
	f, site := newRemovedDiskFixture(t, 1)
	f.setHolderState(f.getGroup(1), lost)
	for range 10 {
		for _, pending := range f.runPass(gracePeriod) {
			f.finishTasks([]task{pending}, pending.Method != copyMethod)
		}
		f.confirmDeletions(site)
	}
	require.NotEqual(t, site, f.getGroup(1).Site)
	f.requireRepaired()
	require.Equal(t, site, f.getGroup(0).Site)
}

func TestOnlyTargetGetsASecondGroupOnlyAfterAnErasureOrWithoutMargin(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		f, site := newRemovedDiskFixture(t, 1)
		// A second removed disk with a fragment of group 0 prevents the exchange.
		holder := f.getGroup(0)
		f.removeDetachedDisk(holder)
		lostSite := f.getGroup(1).Site
		f.setHolderState(f.getGroup(1), lost)
		f.runRepairs(10)
		require.NotEqual(t, site, f.getGroup(1).Site)
		require.Contains(t, f.scheduler.ListWarnings()[0].Message, "--erased")
		require.EqualValues(t, 1, f.countStripes().Degraded)
		if !isErased {
			f.setHolderState(f.getGroup(2), lost)
			f.runRepairs(10)
			require.NotEqual(t, f.getGroup(1).Site == site, f.getGroup(2).Site == site, "exactly one of the lost groups is rebuilt")
			counts := f.countStripes()
			require.EqualValues(t, 1, counts.Degraded, "the other has no site")
			require.Zero(t, counts.Unreadable)
			f.setHolderState(&pb.Group{Site: lostSite}, up)
			f.requireRepaired()
			continue
		}
		command, err := stripestate.PlanErasureConfirmation(f.Reader, f.loadTable().GetSite(holder.Site), holder.Fragments[0].DiskId)
		require.NoError(t, err)
		_, err = f.Execute(command)
		require.NoError(t, err)
		f.requireRepaired()
		require.NotEqual(t, site, f.getGroup(1).Site)
		require.Equal(t, site, f.getGroup(0).Site)
	}
}
