package stripestate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// CountStripes classifies the stripes by margin. With no failed or unconfirmed disk in use and at most
// two stores offline it reads counters only; otherwise it merges the indexes of the affected stores.
func CountStripes(reader kv.Reader, table *keyspace.SiteTable) (*pb.StripeCounts, error) {
	header, err := keyspace.GetHeader(reader)
	if err != nil {
		return nil, err
	}
	counts := &pb.StripeCounts{
		Total: header.CommittedStripeCount, Reserved: header.ReservedStripeCount, ByMargin: make([]uint64, placement.ParityGroupCount+1),
	}
	var offlineStores []*pb.StorageStore
	needsScan := false
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			if GetSharedStripeCount(store, store) == 0 {
				continue
			}
			if !placement.IsStoreOnline(site, store) {
				offlineStores = append(offlineStores, store)
			} else if isImpaired(site, store) {
				needsScan = true
			}
		}
	}
	if needsScan || len(offlineStores) > placement.ParityGroupCount {
		err = ScanGroups(reader, table, isImpaired, 0, func(stripeID uint64, groups []IndexedGroup) error {
			addStripe(counts, stripeID, groups)
			return nil
		})
	} else {
		if len(offlineStores) == 2 {
			counts.ByMargin[0] = GetSharedStripeCount(offlineStores[0], offlineStores[1])
		}
		for _, store := range offlineStores {
			counts.ByMargin[1] += GetSharedStripeCount(store, store) - counts.ByMargin[0]
		}
		counts.Degraded = counts.ByMargin[0] + counts.ByMargin[1]
	}
	counts.ByMargin[2] = counts.Total - counts.Unreadable - counts.ByMargin[0] - counts.ByMargin[1]
	return counts, err
}

// isImpaired reports whether some fragment in store may be unavailable.
func isImpaired(site *pb.StorageSite, store *pb.StorageStore) bool {
	return !placement.IsStoreOnline(site, store) || store.DamagedGroupCount > 0 || HasUnconfirmedDisk(store) ||
		slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool { return disk.Failed && disk.UsedBytes > 0 })
}

// addStripe counts a stripe, given its groups in impaired stores.
func addStripe(counts *pb.StripeCounts, stripeID uint64, groups []IndexedGroup) {
	margin, degraded, isUnconfirmed := placement.ParityGroupCount, false, false
	for _, group := range groups {
		if !group.IsReadable() {
			margin--
		} else if !group.isConfirmed(stripeID) {
			margin, isUnconfirmed = margin-1, true
		}
		degraded = degraded || group.CountDisks((*pb.StorageDisk).GetFailed) > 0
	}
	if isUnconfirmed {
		counts.Unconfirmed++
	}
	switch {
	case margin < 0:
		counts.Unreadable++
	case margin < placement.ParityGroupCount:
		counts.ByMargin[margin]++
		counts.Degraded++
	case degraded:
		counts.Degraded++
	}
}
