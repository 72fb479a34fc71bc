package placement

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// maxFillGap is the difference of the used fractions of two disks, stores or sites that rebalancing leaves.
	maxFillGap = 0.04
	// minGapUnitCount fragments or groups must fit the gap too, so that a move never reverses it.
	minGapUnitCount = 8
	// maxWriteShare is the multiple of its peers' writes that a disk or site gets while rebalancing fills it.
	maxWriteShare = 1.7
	// restingScore ranks one that sits out a write behind every used fraction.
	restingScore = 1000
	// A disk sits out only while each fragment position of its store has 1/minRestingRoomDivisor of that disk free.
	minRestingRoomDivisor = 10
)

// Fill is the use of a disk or a site.
type Fill struct{ UsedBytes, CapacityBytes uint64 }

func (f Fill) getFraction() float64 { return float64(f.UsedBytes) / float64(max(f.CapacityBytes, 1)) }

// CompareFills orders the emptier first.
func CompareFills(a, b Fill) int { return cmp.Compare(a.getFraction(), b.getFraction()) }

// Exceeds reports whether a fragment or group of unitBytes should move from f to target.
func (f Fill) Exceeds(target Fill, unitBytes uint64) bool {
	gap := f.getFraction() - target.getFraction()
	return gap > maxFillGap && gap*float64(min(f.CapacityBytes, target.CapacityBytes)) > minGapUnitCount*float64(unitBytes)
}

// GetDiskFill returns the use of disk.
func GetDiskFill(disk *pb.StorageDisk) Fill {
	return Fill{disk.GetUsedBytes(), disk.GetCapacityBytes()}
}

// GetSiteFill returns the use of site once its pending repairs have ended.
func (t *Table) GetSiteFill(site *pb.StorageSite) Fill {
	return Fill{site.UsedBytes - site.ReleasingBytes, t.GetUsableBytes(site)}
}

// ShouldMoveToSite reports whether a group of groupBytes should move from source to target, which have the given fills.
// A target with a much slower link stays as empty as the placement of new stripes leaves it.
func ShouldMoveToSite(source, target *pb.StorageSite, sourceFill, targetFill Fill, groupBytes uint64) bool {
	if link := target.LinkBytesPerSecond; link > 0 && link < source.LinkBytesPerSecond/2 &&
		sourceFill.getFraction()-targetFill.getFraction() <= maxUseDeficit+maxFillGap {
		return false
	}
	return sourceFill.Exceeds(targetFill, groupBytes)
}

// ListUsableDisks returns the disks of store that take new fragments, the emptiest first.
func ListUsableDisks(store *pb.StorageStore) []*pb.StorageDisk {
	disks := slices.DeleteFunc(slices.Clone(store.Disks), func(disk *pb.StorageDisk) bool { return !canStore(disk, 0) })
	slices.SortStableFunc(disks, func(a, b *pb.StorageDisk) int { return CompareFills(GetDiskFill(a), GetDiskFill(b)) })
	return disks
}

// PlanBalancingMove returns one group of stripe with the fragment on its fullest disk moved to the emptiest other disk of
// its store, or nil if those are about equally full. It does not charge the table.
func (p *Planner) PlanBalancingMove(stripe *pb.Stripe, groupIndex int, fragmentBytes uint64) *pb.Group {
	current := stripe.Groups[groupIndex]
	site, store := p.Table.GetSite(current.Site), p.Table.GetStore(current.Site, current.Store)
	_, heldIDs := listHeldDisks(site, store, listPlacements(stripe, p.Table), fragmentBytes)
	getFill := func(fragment *pb.Fragment) Fill { return GetDiskFill(GetDisk(store, fragment.DiskId)) }
	fullest := slices.MaxFunc(current.Fragments, func(a, b *pb.Fragment) int { return CompareFills(getFill(a), getFill(b)) })
	sourceRoom := getDiskRoom(GetDisk(store, fullest.DiskId), fragmentBytes)
	// Bytes that are freed beyond this are of no use to whole groups.
	isRoomUsable := sourceRoom < getRoomPerFragment(store, p.Table.getMaxFragmentCount(site, len(current.Fragments)), fragmentBytes)
	for _, disk := range ListUsableDisks(store) {
		keepsRoom := isRoomUsable || getDiskRoom(disk, fragmentBytes) > sourceRoom
		if keepsRoom && canStore(disk, fragmentBytes) && !slices.Contains(heldIDs, disk.Id) && p.countDiskFailures(disk.Id) == 0 &&
			getFill(fullest).Exceeds(GetDiskFill(disk), fragmentBytes) {
			diskIDs := make([]uint64, len(current.Fragments))
			for i, fragment := range current.Fragments {
				diskIDs[i] = fragment.DiskId
			}
			diskIDs[slices.Index(current.Fragments, fullest)] = disk.Id
			return newGroup(candidate{site: site, store: store}, diskIDs)
		}
	}
	return nil
}

// drawRestingIndexes selects those of fills that sit out one write of unitBytes to selectedCount of them. Otherwise one
// that is far emptier than the rest would take part in every write, and bound them all by its own rate.
func (p *Planner) drawRestingIndexes(fills []Fill, selectedCount int, unitBytes uint64) (indexes []int) {
	if !p.Table.HasV4Rules || len(fills) <= selectedCount {
		return nil
	}
	median := slices.SortedFunc(slices.Values(fills), CompareFills)[len(fills)/2]
	peerShare := float64(selectedCount-1) / float64(len(fills)-1)
	for i, fill := range fills {
		// A larger one needs more writes only to keep its fill.
		share := maxWriteShare * peerShare * max(1, float64(fill.CapacityBytes)/float64(max(median.CapacityBytes, 1)))
		if share < 1 && len(fills)-len(indexes) > selectedCount && median.Exceeds(fill, unitBytes) && p.Random.Float64() >= share {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// CountUnbalancedBytes estimates from counters the fragment bytes that rebalancing would move, if all moves were legal.
func (t *Table) CountUnbalancedBytes() (unbalancedBytes uint64) {
	var siteFills []Fill
	for _, site := range t.Sites {
		if fill := t.GetSiteFill(site); site.State == pb.SiteState_SITE_STATE_UP && fill.CapacityBytes > 0 {
			siteFills = append(siteFills, fill)
		}
		var storeFills []Fill
		for _, store := range ListRunningStores(site) {
			storeFills = append(storeFills, GetStoreFill(store))
		}
		unbalancedBytes += countDeficitBytes(storeFills)
		for _, store := range site.Stores {
			var diskFills []Fill
			for _, disk := range ListUsableDisks(store) {
				diskFills = append(diskFills, GetDiskFill(disk))
			}
			unbalancedBytes += countDeficitBytes(diskFills)
		}
	}
	return unbalancedBytes + countDeficitBytes(siteFills)
}

// countDeficitBytes returns the bytes that fills lack to come within maxFillGap of their mean.
func countDeficitBytes(fills []Fill) (deficitBytes uint64) {
	var usedBytes, capacityBytes float64
	for _, fill := range fills {
		usedBytes, capacityBytes = usedBytes+float64(fill.UsedBytes), capacityBytes+float64(fill.CapacityBytes)
	}
	for _, fill := range fills {
		deficitBytes += uint64(max(0, usedBytes/max(capacityBytes, 1)-maxFillGap-fill.getFraction()) * float64(fill.CapacityBytes))
	}
	return deficitBytes
}
