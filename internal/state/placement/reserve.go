package placement

import (
	"cmp"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// unusableShareDivisor sets aside 1/50 of each site, for free bytes that fit no group.
	unusableShareDivisor = 50
	// negligibleShareDivisor: spare sites that could take less than a tenth of what the four largest sites hold
	// count as absent. Otherwise a tiny pledge would stop the writes of a region that accepts them without it.
	negligibleShareDivisor = 10
)

// CheckRepairRoom follows ReserveStripe. It returns an errcode.Placement error unless all stripes of the region
// would fit without its two largest sites, with at most one group of each at a site. Repair reaches such a
// placement by evictions. A region with only one spare site keeps room for one loss. See journal/decisions/repair-room.md.
func CheckRepairRoom(table *Table, stripe *pb.Stripe) error {
	if table.MayUseRepairRoom {
		return nil
	}
	fragmentBytes, err := GetFragmentBytes(stripe)
	if err != nil {
		return err
	}
	usage := newLayoutUsage(stripe, stripe.Layout, fragmentBytes)
	return cmp.Or(checkRegionRoom(table, stripe, usage), checkLayoutRoom(table, usage))
}

func checkRegionRoom(table *Table, stripe *pb.Stripe, usage *pb.LayoutUsage) error {
	capacities := listCapacities(table, stripe, usage)
	if len(capacities) <= minGroupCount {
		return nil
	}
	var usedBytes float64
	for _, site := range table.Sites {
		if isInRegion(site, stripe) {
			usedBytes += float64(site.UsedBytes - site.ReleasingBytes)
		}
	}
	// Narrower stripes have more legal sites, so it is safe to count all bytes at the greatest width.
	groupCount := max(len(stripe.Groups), getMaxGroupCount(table, stripe))
	negligibleBytes := capacities[len(capacities)-minGroupCount] / negligibleShareDivisor
	groupBytes := float64(GetGroupBytes(stripe.Groups[0], usage.GroupBytes/uint64(usage.FragmentCount)))
	for lostCount := ParityGroupCount; lostCount > 0; lostCount-- {
		survivors := capacities[:len(capacities)-lostCount]
		if groupCount == minGroupCount && getBytesPerPosition(survivors, groupCount) <= negligibleBytes {
			continue
		}
		for i, capacity := range survivors {
			survivors[i] = max(0, capacity-max(groupBytes, capacity/unusableShareDivisor))
		}
		if limit := float64(groupCount) * getBytesPerPosition(survivors, groupCount); usedBytes > limit {
			return newRefusal("too few pledged bytes in region %q: it would hold %s, but only %s could be repaired "+
				"after the loss of its %d largest sites, since a site takes one group of a stripe; %s",
				stripe.Region, humanize.IBytes(uint64(usedBytes)), humanize.IBytes(uint64(limit)), lostCount,
				describeRemedy(table, stripe, "raise the smaller pledges"))
		}
		break
	}
	return nil
}
