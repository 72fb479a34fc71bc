package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

func (f *fixture) getGroup(groupIndex int) *pb.Group {
	stripe, err := stripestate.GetStripe(f.Reader, 1)
	require.NoError(f.t, err)
	return stripe.Groups[groupIndex]
}

func (f *fixture) setHolderState(group *pb.Group, state pb.SiteState) {
	f.setState(int(f.loadTable().GetSite(group.Site).Id), state)
}

func (f *fixture) setFirstDiskFailed(group *pb.Group, hasFailed bool) {
	store := f.loadTable().GetStore(group.Site, group.Store)
	placement.GetDisk(store, group.Fragments[0].DiskId).Failed = hasFailed
	require.NoError(f.t, f.UpdateStore(group.Site, store))
}

func (f *fixture) confirmDeletions(site string) int {
	deletions, err := stripestate.ListDeletions(f.Reader, f.loadTable().GetStore(site, durabilitytest.StoreName), stripestate.MaxDeletionBatchSize)
	require.NoError(f.t, err)
	_, err = f.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_ConfirmDeletions{
		ConfirmDeletions: &pb.ConfirmDeletionsCommand{Site: site, Store: durabilitytest.StoreName, Deletions: deletions},
	}})
	require.NoError(f.t, err)
	return len(deletions)
}

func (f *fixture) returnWithFailedDisk(former *pb.Group) {
	f.setFirstDiskFailed(former, true)
	f.setHolderState(former, pb.SiteState_SITE_STATE_UP)
	require.Equal(f.t, 8, f.confirmDeletions(former.Site))
}

// newRestrictedFixture returns one stripe whose only spare site has a fragment of former, an earlier
// placement of group 0, on a failed disk.
func newRestrictedFixture(t *testing.T) (f *fixture, former *pb.Group) {
	f = newFixture(t, 1)
	f.now = 1000 * time.Second // near the time of the driver's log
	former = f.getGroup(0)
	for groupIndex := range 4 {
		f.setHolderState(f.getGroup(groupIndex), lost)
		require.Len(t, f.repairAll(), 1)
	}
	f.returnWithFailedDisk(former)
	require.Empty(t, f.repairAll(), "a stripe with full redundancy needs no exchange")
	return f, former
}

func TestExchangeFreesASiteForAGroupWithNoTarget(t *testing.T) {
	for _, state := range []pb.SiteState{lost, pb.SiteState_SITE_STATE_DRAINING} {
		f, former := newRestrictedFixture(t)
		freedSite := f.getGroup(0).Site
		f.setHolderState(f.getGroup(4), state)
		require.Len(t, f.repairAll(), 1)
		require.Equal(t, former.Site, f.getGroup(0).Site)

		require.Equal(t, 9, f.confirmDeletions(freedSite))
		f.now += time.Hour
		require.Len(t, f.repairAll(), 1)
		require.Equal(t, freedSite, f.getGroup(4).Site)
		require.Zero(t, f.countStripes().Degraded)
	}
}

func TestStripeStaysDegradedWhileTwoSitesAreRestrictedToOneGroup(t *testing.T) {
	f, former := newRestrictedFixture(t)
	f.setFirstDiskFailed(f.getGroup(0), true)
	require.Len(t, f.repairAll(), 1, "a local rebuild")
	f.setHolderState(f.getGroup(4), lost)
	f.now += 10 * gracePeriod
	require.Empty(t, f.repairAll())
	require.EqualValues(t, 1, f.countStripes().Degraded)

	f.setFirstDiskFailed(former, false)
	require.Equal(t, 1, f.confirmDeletions(former.Site))
	require.Len(t, f.repairAll(), 1)
	require.Equal(t, former.Site, f.getGroup(4).Site)
}

func TestExchangeFreesASiteWhosePledgeIsFull(t *testing.T) {
	f, former := newRestrictedFixture(t)
	freed := f.loadTable().GetSite(f.getGroup(0).Site)
	f.Registry.Sites[freed.Id-1].PledgeBytes = freed.UsedBytes
	f.setHolderState(f.getGroup(4), lost)
	require.Len(t, f.repairAll(), 1)
	require.Equal(t, former.Site, f.getGroup(0).Site)
	f.confirmDeletions(freed.Name)
	f.now += time.Hour
	f.repairAll()
	require.Zero(t, f.countStripes().Degraded)
}

func TestNoSecondExchangeWhileTheFreedSiteDeletes(t *testing.T) {
	f := newFixture(t, 1)
	f.now = 1000 * time.Second
	formers := []*pb.Group{f.getGroup(0), f.getGroup(1)}
	for groupIndex := range 4 {
		f.setHolderState(f.getGroup(groupIndex), lost)
		f.repairAll()
	}
	for _, former := range formers {
		f.returnWithFailedDisk(former)
	}
	f.setHolderState(f.getGroup(4), lost)
	require.Len(t, f.repairAll(), 1)
}

func TestKeptFragmentDoesNotBlockAnExchange(t *testing.T) {
	f, former := newRestrictedFixture(t)
	stripe, err := stripestate.GetStripe(f.Reader, 1)
	require.NoError(t, err)
	retiredIndex := slices.IndexFunc(stripe.RetiredGroups, func(retired *pb.GroupPlacement) bool { return retired.GroupIndex == 1 })
	kept, freedSite := stripe.RetiredGroups[retiredIndex].Group, f.getGroup(0).Site
	// The site of kept is no target, and confirms no deletion while group 1 is unavailable.
	f.Registry.Sites[f.loadTable().GetSite(kept.Site).Id-1].PledgeBytes = 1
	f.setHolderState(kept, pb.SiteState_SITE_STATE_UP)
	f.setHolderState(f.getGroup(1), lost)
	require.Len(t, f.repairAll(), 1)
	require.Equal(t, former.Site, f.getGroup(0).Site)

	f.confirmDeletions(freedSite)
	f.now += time.Hour
	require.Len(t, f.repairAll(), 1)
	require.Equal(t, freedSite, f.getGroup(1).Site)
}

func TestNoExchangeLeavesAFragmentOnAFailedDisk(t *testing.T) {
	f, _ := newRestrictedFixture(t)
	f.setFirstDiskFailed(f.getGroup(0), true)
	f.setHolderState(f.getGroup(4), lost)
	require.Equal(t, map[pb.RepairMethod]int{pb.RepairMethod_REPAIR_METHOD_LOCAL: 1}, countMethods(f.repairAll()))
}

func TestDrainingSiteWithNoTargetRebuildsAFailedDisk(t *testing.T) {
	f := newFixture(t, 1)
	for groupIndex := range 4 {
		f.setHolderState(f.getGroup(groupIndex), lost)
		f.repairAll()
	}
	f.setHolderState(f.getGroup(4), pb.SiteState_SITE_STATE_DRAINING)
	f.setFirstDiskFailed(f.getGroup(4), true)
	require.Equal(t, map[pb.RepairMethod]int{pb.RepairMethod_REPAIR_METHOD_LOCAL: 1}, countMethods(f.repairAll()))
	require.Zero(t, f.countStripes().Degraded)
}
