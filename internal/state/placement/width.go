package placement

import (
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// minCapacityShare lets a wider layout, which has less overhead, cost a little of a region's capacity.
const minCapacityShare = 0.9

// GetCapacity returns the pledge of site, or the size of its disks if that is less.
func GetCapacity(site *pb.StorageSite) uint64 {
	return sumCapacity(site, func(*pb.StorageDisk) bool { return true })
}

// sumCapacity is GetCapacity for the disks that satisfy matches.
func sumCapacity(site *pb.StorageSite, matches func(*pb.StorageDisk) bool) (capacityBytes uint64) {
	for _, store := range site.Stores {
		for _, disk := range store.Disks {
			if matches(disk) {
				capacityBytes += min(disk.CapacityBytes, site.PledgeBytes-capacityBytes)
			}
		}
	}
	return capacityBytes
}

func isWorking(disk *pb.StorageDisk) bool { return !disk.GetFailed() && !disk.GetEvacuating() }

func hasLeft(site *pb.StorageSite) bool {
	return site.State == pb.SiteState_SITE_STATE_LOST || site.State == pb.SiteState_SITE_STATE_DRAINING
}

// listCapacities returns, in ascending order, the capacities of the sites that remain in the region of stripe.
func listCapacities(table *Table, stripe *pb.Stripe, added *pb.LayoutUsage) (capacities []float64) {
	for _, site := range table.Sites {
		if isInRegion(site, stripe) && !hasLeft(site) {
			capacities = append(capacities, float64(table.getAdmissionCapacity(site, added)))
		}
	}
	slices.Sort(capacities)
	return capacities
}

// getMaxGroupCount returns the widest stripe that stays repairable as the region of stripe fills. A stripe
// that spans all large sites can be repaired only at small ones, so uneven pledges need narrower stripes.
// CheckRepairRoom uses it in the state machine, so a change needs a federation version.
func getMaxGroupCount(table *Table, stripe *pb.Stripe) int {
	capacities := listCapacities(table, stripe, nil)
	survivors := capacities[:max(len(capacities)-ParityGroupCount, 0)]
	widest, bestPayload := minGroupCount, 0.0
	for groupCount := minGroupCount; groupCount <= maxGroupCount; groupCount++ {
		payload := float64(groupCount-ParityGroupCount) * getBytesPerPosition(survivors, groupCount)
		bestPayload = max(bestPayload, payload)
		if payload > 0 && payload >= minCapacityShare*bestPayload {
			widest = groupCount
		}
	}
	return widest
}

// getBytesPerPosition returns the most that each of groupCount positions can hold on sites of the ascending
// capacities, if no site holds two groups of a stripe. The largest sites can fill only one position each.
func getBytesPerPosition(capacities []float64, groupCount int) float64 {
	if len(capacities) < groupCount {
		return 0
	}
	sum, limit := 0.0, math.Inf(1)
	for i, capacity := range capacities {
		sum += capacity
		if positionCount := groupCount - (len(capacities) - 1 - i); positionCount > 0 {
			limit = min(limit, sum/float64(positionCount))
		}
	}
	return limit
}
