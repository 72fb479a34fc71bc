package repair_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// newSingleSpareFixture returns stripe 1 in a region whose only spare site holds groups of other stripes.
func newSingleSpareFixture(t *testing.T) (f *timedFixture, spare *pb.StorageSite) {
	f = newTimedFixture(t, version.Supported, slices.Repeat([]int{4}, 9)...)
	f.addNarrowRegion(5)
	require.Equal(t, 7, f.saveStripes(durabilitytest.NarrowRegion, 1)+f.saveStripes(durabilitytest.Region, 6))
	stripe, err := stripestate.GetStripe(f.Reader, 1)
	require.NoError(t, err)
	sites := f.loadTable().Sites
	return f, sites[slices.IndexFunc(sites, func(site *pb.StorageSite) bool {
		return !slices.ContainsFunc(stripe.Groups, func(group *pb.Group) bool { return group.Site == site.Name })
	})]
}

// runRepairsWithFullDisks runs passes in which the disks of site report as full until less than usedBytes is left there.
func (f *timedFixture) runRepairsWithFullDisks(siteName string, usedBytes uint64, isSlow bool) {
	for range 10 {
		site := f.loadTable().GetSite(siteName)
		for _, disk := range site.Stores[0].Disks {
			disk.Full, disk.Slow = site.UsedBytes >= usedBytes, isSlow
		}
		require.NoError(f.t, f.UpdateStore(siteName, site.Stores[0]))
		f.runRepairs(1)
	}
}

func TestGroupsAreEvictedFromFullDisks(t *testing.T) {
	f, spare := newSingleSpareFixture(t)
	f.setHolderState(f.getGroup(0), lost)
	f.runRepairsWithFullDisks(spare.Name, spare.UsedBytes, false)
	require.Equal(t, spare.Name, f.getGroup(0).Site)
	f.requireRepaired()
}

func TestNoGroupIsEvictedFromSlowDisksOrAPausedSite(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		f, spare := newSingleSpareFixture(t)
		if isPaused {
			f.pauseRepair(spare.Name)
		}
		f.setHolderState(f.getGroup(0), lost)
		f.runRepairsWithFullDisks(spare.Name, spare.UsedBytes, !isPaused)
		require.Equal(t, spare.UsedBytes, f.loadTable().GetSite(spare.Name).UsedBytes)
		require.Equal(t, []string{"repair_without_target"}, f.listWarningKinds())
		if isPaused {
			require.Contains(t, f.scheduler.ListWarnings()[0].Message, spare.Name+": has paused repair")
		}
	}
}

func TestDeadStoreIsNoObstacleToAnExchange(t *testing.T) {
	f := newTimedFixture(t, version.Supported, slices.Repeat([]int{4}, 5)...)
	require.Equal(t, 1, f.saveStripes(durabilitytest.Region, 1))
	former := f.getGroup(0)
	f.setStoreDown(former.Site, true)
	f.now += 2 * gracePeriod
	f.requireRepaired()
	f.addStore(former.Site, "second", 4)
	f.setHolderState(f.getGroup(1), lost)
	f.requireRepaired()
	require.Equal(t, former.Site, f.getGroup(0).Site)
}

// A site with a removed disk ranks before a store with three failures, and must not hide it.
func TestFailingTargetIsRetriedBesideASiteWithARemovedDisk(t *testing.T) {
	f, site := newRemovedDiskFixture(t, 2)
	f.removeDetachedDisk(f.getGroup(0)) // It prevents the exchange.
	f.isFailing = func(*pb.Group) bool { return true }
	f.setHolderState(f.getGroup(1), lost)
	f.runRepairs(10)
	require.Equal(t, []string{"repair_failing"}, f.listWarningKinds())
	f.isFailing = nil
	f.requireRepaired()
	require.NotEqual(t, site, f.getGroup(1).Site)
}
