package placement

import (
	"cmp"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Stripes differ in the sites that can take their groups, because of their regions and the disks that a group
// needs. The room of a whole region therefore does not show that each kind of stripe can be repaired.

func newLayoutUsage(stripe *pb.Stripe, layout *pb.Layout, fragmentBytes uint64) *pb.LayoutUsage {
	fragmentCount := layout.DataFragmentCount + 1
	return &pb.LayoutUsage{
		Region: stripe.Region, CollectionRegion: stripe.CollectionRegion, FragmentCount: fragmentCount,
		GroupCount: layout.DataGroupCount + ParityGroupCount, GroupBytes: fragmentBytes * uint64(fragmentCount),
	}
}

// AddLayoutUsage returns usages with stripe added if sign is 1, or removed if it is -1.
func AddLayoutUsage(usages []*pb.LayoutUsage, stripe *pb.Stripe, fragmentBytes uint64, sign int) []*pb.LayoutUsage {
	change := newLayoutUsage(stripe, stripe.Layout, fragmentBytes)
	index, found := slices.BinarySearchFunc(usages, change, func(a, b *pb.LayoutUsage) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.CollectionRegion, b.CollectionRegion),
			cmp.Compare(a.FragmentCount, b.FragmentCount), cmp.Compare(a.GroupCount, b.GroupCount))
	})
	switch {
	case !found && sign > 0:
		return slices.Insert(usages, index, change)
	case !found:
	case sign > 0:
		usages[index].GroupBytes += change.GroupBytes
	case usages[index].GroupBytes > change.GroupBytes:
		usages[index].GroupBytes -= change.GroupBytes
	default:
		return slices.Delete(usages, index, index+1)
	}
	return usages
}

// siteRoom is a site that remains in the federation.
type siteRoom struct {
	site          *pb.StorageSite
	capacityBytes uint64
	// diskCount is the number of working disks of its largest store.
	diskCount int
}

// listSiteRooms returns the sites in ascending order of their capacity for the admission of added.
func listSiteRooms(table *Table, added *pb.LayoutUsage) (rooms []siteRoom) {
	for _, site := range table.Sites {
		if !hasLeft(site) {
			rooms = append(rooms, siteRoom{site, table.getAdmissionCapacity(site, added), getMaxDiskCount(site)})
		}
	}
	slices.SortStableFunc(rooms, func(a, b siteRoom) int { return cmp.Compare(a.capacityBytes, b.capacityBytes) })
	return rooms
}

// getMaxDiskCount returns the most working disks in one store of site.
func getMaxDiskCount(site *pb.StorageSite) (maxCount int) {
	for _, store := range site.Stores {
		count := 0
		for _, disk := range store.Disks {
			if isWorking(disk) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// demand is a usage with the sites that can take its groups, as ascending indexes of the result of listSiteRooms.
type demand struct {
	*pb.LayoutUsage
	legalIndexes []int
	// significantIndexes omits the sites whose capacity is negligible.
	significantIndexes []int
}

func newDemand(usage *pb.LayoutUsage, rooms []siteRoom) demand {
	result := demand{LayoutUsage: usage}
	stripe := &pb.Stripe{Region: usage.Region, CollectionRegion: usage.CollectionRegion}
	for index, room := range rooms {
		if room.diskCount >= int(usage.FragmentCount) && isInRegion(room.site, stripe) {
			result.legalIndexes = append(result.legalIndexes, index)
		}
	}
	indexes := result.legalIndexes
	for len(indexes) > minGroupCount &&
		rooms[indexes[0]].capacityBytes <= rooms[indexes[len(indexes)-minGroupCount]].capacityBytes/negligibleShareDivisor {
		indexes = indexes[1:]
	}
	result.significantIndexes = indexes
	return result
}

// checkLayoutRoom returns an errcode.Placement error if added, which table.Usages does not include, needs room
// that the repair of some kind of stripe needs after the loss of its two largest legal sites, or of the two
// largest that it shares with another kind.
func checkLayoutRoom(table *Table, added *pb.LayoutUsage) error {
	if !table.IsFenced || table.MayUseRepairRoom {
		return nil
	}
	rooms := listSiteRooms(table, added)
	maxSiteBytes := 2 * added.GroupBytes
	for _, usage := range table.Usages {
		maxSiteBytes += usage.GroupBytes
	}
	if len(rooms) == 0 || rooms[0].capacityBytes/2 >= maxSiteBytes {
		return nil // Every site could hold a group of every stripe.
	}
	demands := []demand{newDemand(added, rooms)}
	for _, usage := range table.Usages {
		demands = append(demands, newDemand(usage, rooms))
	}
	// Stripes without a spare site have no room to keep.
	var distinct []demand
	for _, current := range demands {
		hasSameSites := func(other demand) bool { return slices.Equal(other.legalIndexes, current.legalIndexes) }
		if len(current.significantIndexes) > minGroupCount && !slices.ContainsFunc(distinct, hasSameSites) {
			distinct = append(distinct, current)
		}
	}
	for i, current := range distinct {
		for _, other := range distinct[:i+1] {
			sharedIndexes := slices.DeleteFunc(slices.Clone(current.legalIndexes), func(index int) bool {
				return !slices.Contains(other.legalIndexes, index)
			})
			if lacksRoom(rooms, demands, sharedIndexes) {
				return newRefusal("too few pledged bytes in region %q: groups of %s would leave too little room to repair "+
					"the loss of two of the %d sites of region %q that have %d working disks; %s",
					added.Region, humanize.IBytes(added.GroupBytes), len(current.legalIndexes), current.Region,
					current.FragmentCount, describeRemedy(table, &pb.Stripe{Region: current.Region}, "raise their pledges"))
			}
		}
	}
	return nil
}

// lacksRoom removes the two largest sites of legalIndexes. It reports whether the smallest of the rest, for any
// number of them, cannot hold the groups for which no other site is left, and some of those belong to demands[0].
func lacksRoom(rooms []siteRoom, demands []demand, legalIndexes []int) bool {
	survivorCount := max(len(legalIndexes)-ParityGroupCount, 0)
	countSurvivors := func(indexes []int) int {
		count := len(indexes)
		for _, lostIndex := range legalIndexes[survivorCount:] {
			if slices.Contains(indexes, lostIndex) {
				count--
			}
		}
		return count
	}
	var maxSiteBytes, requiredBytes, capacityBytes uint64
	spareCounts := make([]int, len(demands))
	for i, current := range demands {
		repairableCount := min(int(current.GroupCount), countSurvivors(current.significantIndexes))
		spareCounts[i] = countSurvivors(current.legalIndexes) - repairableCount
		maxSiteBytes += current.GroupBytes
	}
	order := slices.Clone(legalIndexes[:survivorCount])
	for index := range rooms {
		if !slices.Contains(legalIndexes, index) {
			order = append(order, index)
		}
	}
	for _, index := range order {
		siteBytes := rooms[index].capacityBytes
		siteBytes -= min(siteBytes, max(demands[0].GroupBytes, siteBytes/unusableShareDivisor))
		capacityBytes += min(siteBytes, maxSiteBytes) // pledges may be near the maximum of uint64
		for i, current := range demands {
			if _, isLegal := slices.BinarySearch(current.legalIndexes, index); isLegal {
				spareCounts[i]--
				if spareCounts[i] < 0 {
					requiredBytes += current.GroupBytes
				}
			}
		}
		if requiredBytes > capacityBytes && spareCounts[0] < 0 {
			return true
		}
		// The new stripe has no part in this deficit, and later sites cannot make up for it.
		requiredBytes = min(requiredBytes, capacityBytes)
	}
	return false
}
