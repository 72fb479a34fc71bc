package placement

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// A group needs room on distinct disks of one store, so free bytes on too few disks are no capacity. The state machine
// uses these functions, so a change needs a federation version. See journal/decisions/repair-room.md.

// maxCountedDiskBytes lets the free bytes of 1,000 disks add up without overflow.
const maxCountedDiskBytes = 1 << 54

// getDiskRoom returns the bytes that disk can still take in whole fragments. It counts a slow disk, which is expected
// to recover.
func getDiskRoom(disk *pb.StorageDisk, fragmentBytes uint64) uint64 {
	if !isWorking(disk) || disk.Full && !disk.Slow {
		return 0
	}
	usableBytes := disk.CapacityBytes - min(disk.UnusableBytes, disk.CapacityBytes)
	freeBytes := min(usableBytes-min(disk.UsedBytes, usableBytes), maxCountedDiskBytes)
	return freeBytes - freeBytes%fragmentBytes
}

// getRoomPerFragment returns the bytes that store can take at each of the fragmentCount positions of its groups.
// A disk with more room than that fills one position, and its remainder is of no use.
func getRoomPerFragment(store *pb.StorageStore, fragmentCount int, fragmentBytes uint64) uint64 {
	for limit := uint64(maxCountedDiskBytes); ; {
		var sharedBytes uint64
		positionCount := fragmentCount
		for _, disk := range store.Disks {
			if room := getDiskRoom(disk, fragmentBytes); room > limit {
				positionCount--
			} else {
				sharedBytes += room
			}
		}
		// Fewer than positionCount disks can exceed their share, so positionCount stays positive.
		share := sharedBytes / uint64(positionCount)
		if share >= limit {
			return limit
		}
		limit = share
	}
}

// getMaxFragmentCount returns the most fragments of a group that site may have to take. It considers the stripes of
// t.Usages, and a new one with addedCount fragments in each group.
func (t *Table) getMaxFragmentCount(site *pb.StorageSite, addedCount int) int {
	diskCount, maxCount := getMaxDiskCount(site), 1
	if addedCount <= diskCount {
		maxCount = max(maxCount, addedCount)
	}
	for _, usage := range t.Usages {
		if count := int(usage.FragmentCount); count > maxCount && count <= diskCount &&
			isInRegion(site, &pb.Stripe{Region: usage.Region, CollectionRegion: usage.CollectionRegion}) {
			maxCount = count
		}
	}
	return maxCount
}

// GetUsableBytes returns the part of the pledge of site that its working disks hold, or could take as whole groups.
func (t *Table) GetUsableBytes(site *pb.StorageSite) uint64 { return t.countUsableBytes(site, nil) }

func (t *Table) countUsableBytes(site *pb.StorageSite, added *pb.LayoutUsage) (usableBytes uint64) {
	fragmentCount, fragmentBytes := t.getMaxFragmentCount(site, int(added.GetFragmentCount())), uint64(1)
	if added != nil {
		fragmentBytes = added.GroupBytes / uint64(added.FragmentCount)
	}
	for _, store := range site.Stores {
		usableBytes += uint64(fragmentCount) * getRoomPerFragment(store, fragmentCount, fragmentBytes)
		for _, disk := range store.Disks {
			if isWorking(disk) {
				usableBytes += disk.UsedBytes
			}
		}
		usableBytes = min(usableBytes, site.PledgeBytes)
	}
	return usableBytes
}

// getAdmissionCapacity returns the capacity of site under the table's federation version, for the admission of added,
// which is nil for a stripe that has no layout yet.
func (t *Table) getAdmissionCapacity(site *pb.StorageSite, added *pb.LayoutUsage) uint64 {
	switch {
	case t.HasV4Rules:
		return t.countUsableBytes(site, added)
	case t.IsFenced:
		return sumCapacity(site, isWorking)
	}
	return GetCapacity(site)
}

// describeRemedy returns pledgeRemedy, unless the disks of some sites of the region of stripe are their limit.
func describeRemedy(table *Table, stripe *pb.Stripe, pledgeRemedy string) string {
	var smallest *pb.StorageSite
	var smallestBytes uint64
	limitedCount := 0
	for _, site := range table.Sites {
		if usableBytes := table.GetUsableBytes(site); isInRegion(site, stripe) && !hasLeft(site) && usableBytes < site.PledgeBytes {
			if limitedCount++; smallest == nil || usableBytes < smallestBytes {
				smallest, smallestBytes = site, usableBytes
			}
		}
	}
	if smallest == nil {
		return pledgeRemedy
	}
	return fmt.Sprintf("%s, or add disks at the %d sites that cannot fill theirs: %s can hold %s of %s in groups on %d distinct disks",
		pledgeRemedy, limitedCount, smallest.Name, humanize.IBytes(smallestBytes), humanize.IBytes(smallest.PledgeBytes),
		table.getMaxFragmentCount(smallest, 0))
}
