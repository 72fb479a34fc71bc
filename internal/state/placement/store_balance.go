package placement

import (
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// GetStoreFill returns the use of the working disks of store.
func GetStoreFill(store *pb.StorageStore) (fill Fill) {
	for _, disk := range store.Disks {
		if isWorking(disk) {
			fill.UsedBytes, fill.CapacityBytes = fill.UsedBytes+disk.UsedBytes, fill.CapacityBytes+disk.CapacityBytes
		}
	}
	return fill
}

// ListRunningStores returns the stores of site that are up and have a working disk, the emptiest first.
func ListRunningStores(site *pb.StorageSite) []*pb.StorageStore {
	stores := slices.DeleteFunc(slices.Clone(site.Stores), func(store *pb.StorageStore) bool {
		return !IsStoreOnline(site, store) || GetStoreFill(store).CapacityBytes == 0
	})
	slices.SortStableFunc(stores, func(a, b *pb.StorageStore) int { return CompareFills(GetStoreFill(a), GetStoreFill(b)) })
	return stores
}

// PlanStoreMove returns one group of stripe in the emptiest other store of its site that leaves it a spare disk, or nil if
// those are about as full as its own. It does not charge the table.
func (p *Planner) PlanStoreMove(stripe *pb.Stripe, groupIndex int, fragmentBytes uint64) *pb.Group {
	current := stripe.Groups[groupIndex]
	site, groupBytes := p.Table.GetSite(current.Site), GetGroupBytes(current, fragmentBytes)
	// The pledge counts both copies until the old one is deleted.
	if !mayChangeStore(p.Table, stripe) || getFreeBytes(site) < groupBytes {
		return nil
	}
	sourceFill := GetStoreFill(getStore(site, current.Store))
	for _, store := range ListRunningStores(site) {
		if !sourceFill.Exceeds(GetStoreFill(store), groupBytes) || !KeepsSpareDisk(store, current, fragmentBytes) ||
			p.CountStoreFailures(site.Name, store.Name) > 0 {
			continue
		}
		diskIDs, excludedIDs := listHeldDisks(site, store, listPlacements(stripe, p.Table), fragmentBytes)
		if target := (candidate{site: site, store: store}); p.assignDisks(target, diskIDs, excludedIDs, fragmentBytes) {
			return newGroup(target, diskIDs)
		}
	}
	return nil
}

// KeepsSpareDisk reports whether rebalancing may move group to store.
func KeepsSpareDisk(store *pb.StorageStore, group *pb.Group, fragmentBytes uint64) bool {
	usableCount, _ := measureStore(store, fragmentBytes)
	return usableCount >= getRequiredDiskCount(len(group.Fragments)-1)
}

// getRequiredDiskCount leaves a group a spare disk for local repair, unless its store may have only two.
func getRequiredDiskCount(dataFragmentCount int) int {
	if dataFragmentCount == 1 {
		return 2
	}
	return dataFragmentCount + 2
}

// drawStore is selectStore for a new stripe. Concurrent planners share one view, so it draws among the stores whose fills
// are within half of the gap that rebalancing leaves. A store that is far emptier than the others of its site would get all of the
// site's writes, so it takes part only often enough to get maxWriteShare times a peer's.
func (p *Planner) drawStore(site *pb.StorageSite, dataFragmentCount int, fragmentBytes uint64) *pb.StorageStore {
	diskCount := getRequiredDiskCount(dataFragmentCount)
	emptiest := selectStore(site.Stores, diskCount, fragmentBytes)
	if !p.Table.HasV4Rules || len(site.Stores) < 2 || emptiest == nil {
		return emptiest
	}
	stores := slices.DeleteFunc(ListRunningStores(site), func(store *pb.StorageStore) bool {
		usableCount, _ := measureStore(store, fragmentBytes)
		return usableCount < diskCount
	})
	if len(stores) < 2 {
		return emptiest
	}
	median, peerCount := GetStoreFill(stores[len(stores)/2]), float64(len(stores)-1)
	var best *pb.StorageStore
	bestScore := math.Inf(1)
	for _, store := range stores {
		fill := GetStoreFill(store)
		// A larger store needs more writes only to keep its fill.
		weight := maxWriteShare * max(1, float64(fill.CapacityBytes)/float64(median.CapacityBytes))
		if median.Exceeds(fill, fragmentBytes*uint64(dataFragmentCount+1)) && p.Random.Float64() >= weight/(weight+peerCount) {
			continue
		}
		_, usedFraction := measureStore(store, fragmentBytes)
		if score := usedFraction + p.Random.Float64()*maxFillGap/2; score < bestScore {
			best, bestScore = store, score
		}
	}
	return best
}
