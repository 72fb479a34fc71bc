package stripestate

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// GetCountCost returns the number of index entries that CountStripes visits. It reads counters only, unless a disk in
// use has failed or is unconfirmed, or over two stores are offline.
func GetCountCost(table *keyspace.SiteTable) (entryCount uint64) {
	offlineCount, needsScan := 0, false
	for site, store := range listImpairedStores(table) {
		entryCount += GetSharedStripeCount(store, store)
		if placement.IsStoreOnline(site, store) {
			needsScan = true
		} else {
			offlineCount++
		}
	}
	if !needsScan && offlineCount <= placement.ParityGroupCount {
		return 0
	}
	return entryCount
}

func listImpairedStores(table *keyspace.SiteTable) iter.Seq2[*pb.StorageSite, *pb.StorageStore] {
	return func(yield func(*pb.StorageSite, *pb.StorageStore) bool) {
		for _, site := range table.Sites {
			for _, store := range site.Stores {
				if GetSharedStripeCount(store, store) > 0 && isImpaired(site, store) && !yield(site, store) {
					return
				}
			}
		}
	}
}

// DescribeImpairments returns a text that changes with every failure that can raise the result of CountStripes.
func DescribeImpairments(table *keyspace.SiteTable) string {
	var text strings.Builder
	for site, store := range listImpairedStores(table) {
		fmt.Fprintln(&text, store.Id, placement.IsStoreOnline(site, store), store.DamageLogIndex)
		for _, disk := range store.Disks {
			if disk.Failed || disk.UnconfirmedLogIndex != 0 {
				fmt.Fprintln(&text, disk.Id, disk.Failed, disk.UnconfirmedLogIndex)
			}
		}
	}
	return text.String()
}

func newCounts(reader kv.Reader) (*pb.StripeCounts, error) {
	header, err := keyspace.GetHeader(reader)
	return &pb.StripeCounts{
		Total: header.GetCommittedStripeCount(), Reserved: header.GetReservedStripeCount(), ByMargin: make([]uint64, placement.ParityGroupCount+1),
	}, err
}

// CountStripes classifies the stripes by margin, at the cost of GetCountCost.
func CountStripes(reader kv.Reader, table *keyspace.SiteTable) (*pb.StripeCounts, error) {
	return CountStripesUntilDone(context.Background(), reader, table)
}

// CountStripesUntilDone is CountStripes, but fails once ctx has ended.
func CountStripesUntilDone(ctx context.Context, reader kv.Reader, table *keyspace.SiteTable) (*pb.StripeCounts, error) {
	counts, err := newCounts(reader)
	if err != nil {
		return nil, err
	}
	if GetCountCost(table) > 0 {
		err = ScanGroups(reader, table, isImpaired, 0, func(stripeID uint64, groups []IndexedGroup) error {
			return cmp.Or(addStripe(reader, table, counts, stripeID, groups), ctx.Err())
		})
	} else {
		var offlineStores []*pb.StorageStore
		for _, store := range listImpairedStores(table) {
			offlineStores = append(offlineStores, store)
		}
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

// EstimateStripeCounts reads counters only. For each margin, at least as many stripes have that or a lower one in its
// result as in that of CountStripes.
func EstimateStripeCounts(reader kv.Reader, table *keyspace.SiteTable) (*pb.StripeCounts, error) {
	counts, err := newCounts(reader)
	if err != nil {
		return nil, err
	}
	// A stripe has at most one group at a site. lostCounts bounds the groups of each site that give no margin.
	lostCounts := map[*pb.StorageSite]uint64{}
	for site, store := range listImpairedStores(table) {
		stripeCount, failedCount := GetSharedStripeCount(store, store), 0
		for _, disk := range store.Disks {
			if disk.Failed && disk.UsedBytes > 0 {
				failedCount++
			}
		}
		counts.Degraded = min(counts.Degraded+stripeCount, counts.Total)
		if HasUnconfirmedDisk(store) {
			counts.Unconfirmed = min(counts.Unconfirmed+stripeCount, counts.Total)
		} else if placement.IsStoreOnline(site, store) && failedCount < 2 {
			stripeCount = store.DamagedGroupCount
		}
		lostCounts[site] += stripeCount
	}
	// countWithLosses bounds the stripes that lack lossCount groups. All but the largest lossCount-1 sites hold one of each.
	ascending := slices.Sorted(maps.Values(lostCounts))
	countWithLosses := func(lossCount int) (stripeCount uint64) {
		for _, count := range ascending[:max(len(ascending)-lossCount+1, 0)] {
			stripeCount += count
		}
		return min(stripeCount, counts.Total)
	}
	counts.IsEstimate, counts.Unreadable = true, countWithLosses(3)
	counts.ByMargin = []uint64{
		countWithLosses(2) - countWithLosses(3), countWithLosses(1) - countWithLosses(2), counts.Total - countWithLosses(1),
	}
	counts.Degraded -= min(counts.Degraded, counts.Unreadable)
	return counts, nil
}

// MayHaveDamagedGroups reports whether a group in store may have lost more than its local parity can rebuild.
func MayHaveDamagedGroups(store *pb.StorageStore) bool {
	failedCount := 0
	for _, disk := range store.Disks {
		if disk.Failed && disk.UsedBytes > 0 {
			failedCount++
		}
	}
	return store.DamagedGroupCount > 0 || failedCount > 1
}

// isImpaired reports whether some fragment in store may be unavailable.
func isImpaired(site *pb.StorageSite, store *pb.StorageStore) bool {
	return !placement.IsStoreOnline(site, store) || store.DamagedGroupCount > 0 || HasUnconfirmedDisk(store) ||
		slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool { return disk.Failed && disk.UsedBytes > 0 })
}

// addStripe counts a stripe, given its groups in impaired stores.
func addStripe(reader kv.Reader, table *keyspace.SiteTable, counts *pb.StripeCounts, stripeID uint64, groups []IndexedGroup) error {
	margin, degraded, isUnconfirmed, partlyReadableCount := placement.ParityGroupCount, false, false, 0
	for _, group := range groups {
		if !group.IsReadable() && group.MayHaveReadableRows() {
			partlyReadableCount++
		}
		if !group.IsReadable() {
			margin--
		} else if !group.isConfirmed(stripeID) {
			margin, isUnconfirmed = margin-1, true
		}
		degraded = degraded || group.CountDisks((*pb.StorageDisk).GetFailed) > 0
	}
	if margin < 0 && margin+partlyReadableCount >= 0 { // Only the manifest has the damaged rows.
		stripe, err := GetStripeWithoutHashes(reader, stripeID)
		if err != nil {
			return err
		}
		if stripe != nil && table.CanReadAllRows(stripe) {
			margin = 0
		}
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
	return nil
}
