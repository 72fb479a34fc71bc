package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
	"github.com/fedstore/fedstore/internal/state/repair"
)

// isFirstStripeUnrepairable evaluates the check after elapsed has passed since the last failure of a disk of group.
func (f *timedFixture) isFirstStripeUnrepairable(group *pb.Group, elapsed time.Duration) bool {
	table := f.loadTable()
	nowNanos := table.GetStore(group.Site, group.Store).Disks[0].FailedSinceNs + int64(elapsed)
	isUnrepairable, err := repair.NewUnrepairableCheck(f.Reader, placement.Planner{Table: table, Random: f.Random}, nowNanos)
	require.NoError(f.t, err)
	if isUnrepairable == nil {
		return false
	}
	result, err := isUnrepairable(1)
	require.NoError(f.t, err)
	return result
}

func TestGroupOfADeclaredLostStoreWithoutATargetIsUnrepairable(t *testing.T) {
	f, group := newFourSiteFixture(t, 4)
	require.NoError(t, f.UpdateStore(group.Site, &pb.StorageStore{Name: group.Store, Down: true}))
	require.NoError(t, f.UpdateStore(group.Site, &pb.StorageStore{Name: group.Store}))
	stores, err := repair.ListOverdueStores(f.Reader, f.loadTable(), 0)
	require.NoError(t, err)
	require.Len(t, stores, 1)
	require.True(t, f.isFirstStripeUnrepairable(group, 0))
}

func TestGroupOnFailedDisksIsUnrepairableOnlyWithoutATarget(t *testing.T) {
	f, group := newFourSiteFixture(t, 4)
	header, err := keyspace.GetHeader(f.Reader)
	require.NoError(t, err)
	gracePeriod := time.Duration(header.RepairGracePeriodNs)
	f.failDisks(group.Site, 1)
	require.False(t, f.isFirstStripeUnrepairable(group, gracePeriod))
	f.failDisks(group.Site, 4)
	require.False(t, f.isFirstStripeUnrepairable(group, gracePeriod/2))
	require.True(t, f.isFirstStripeUnrepairable(group, 2*gracePeriod))

	f, group = newOneStripeFixture(t)
	f.failDisks(group.Site, 4)
	require.False(t, f.isFirstStripeUnrepairable(group, 2*gracePeriod))
}
