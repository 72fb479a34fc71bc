package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// newPlannerWithStores gives each of 14 sites one store of ten disks for each of diskCapacities.
func newPlannerWithStores(diskCapacities ...uint64) *Planner {
	planner := newTestPlanner(14, 0)
	planner.Table.HasV4Rules = true
	for _, site := range planner.Table.Sites {
		site.Stores = nil
		for storeIndex, capacity := range diskCapacities {
			store := &pb.StorageStore{Id: 100*site.Id + uint32(storeIndex), Name: fmt.Sprintf("store%d", storeIndex)}
			for diskIndex := range uint64(10) {
				store.Disks = append(store.Disks, &pb.StorageDisk{Id: 100*uint64(store.Id) + diskIndex, CapacityBytes: capacity})
			}
			site.Stores = append(site.Stores, store)
		}
	}
	return planner
}

func TestConcurrentReservationsSpreadOverTheStoresOfASite(t *testing.T) {
	const storeCount, stripeCount = 6, 400
	planner := newPlannerWithStores(1<<38, 1<<38, 1<<38, 1<<38, 1<<38, 1<<38)
	planStripe(t, planner) // The stores' fills differ by one group.
	view, groupCounts := planner.Table, map[string]int{}
	for range stripeCount {
		var sites []*pb.StorageSite
		for _, site := range view.Sites {
			sites = append(sites, proto.CloneOf(site))
		}
		planner.Table = view.WithSites(sites)
		for _, group := range planStripe(t, planner).Groups {
			groupCounts[group.Store]++
		}
	}
	require.Len(t, groupCounts, storeCount)
	for store, groupCount := range groupCounts {
		require.InEpsilon(t, stripeCount*maxGroupCount/storeCount, groupCount, 0.15, store)
	}
}

func TestStoresOfUnequalSizesFillWithoutRebalancing(t *testing.T) {
	planner := newPlannerWithStores(1<<28, 1<<28, 1<<31)
	for range 1000 {
		planStripe(t, planner)
	}
	for _, site := range planner.Table.Sites[1:] {
		stores := ListRunningStores(site)
		emptiest, fullest := GetStoreFill(stores[0]).getFraction(), GetStoreFill(stores[len(stores)-1]).getFraction()
		require.Greater(t, emptiest, 5*maxFillGap)
		require.Less(t, fullest-emptiest, maxFillGap)
	}
}
