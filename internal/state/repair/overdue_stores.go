package repair

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// ListOverdueStores returns the stores of table that are lost, or offline beyond their grace period. All their groups are rebuilt.
func ListOverdueStores(reader kv.Reader, table *keyspace.SiteTable, nowNanos int64) (stores []*pb.StorageStore, _ error) {
	header, err := keyspace.GetHeader(reader)
	if err != nil {
		return nil, err
	}
	p := newPolicy(table, header, nowNanos)
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			if p.isOverdue(site, store, 1) {
				stores = append(stores, store)
			}
		}
	}
	return stores, nil
}

// FailOverdueStores marks the disks of the overdue stores as failed in table, which must be a private copy. A plan of new
// stripes then counts them neither as spare sites nor as room for repair.
func FailOverdueStores(reader kv.Reader, table *keyspace.SiteTable, nowNanos int64) error {
	stores, err := ListOverdueStores(reader, table, nowNanos)
	for _, store := range stores {
		for _, disk := range store.Disks {
			disk.Failed = true
		}
	}
	return err
}

// UnrepairableCheck reports whether a stripe has a group in an overdue store or on overdue disks, and no site can take that group.
type UnrepairableCheck func(stripeID uint64) (bool, error)

// NewUnrepairableCheck returns nil if the overdue stores and disks have no groups, or while their repair makes progress. A site
// that has only paused repair counts as a target.
func NewUnrepairableCheck(reader kv.Reader, planner placement.Planner, nowNanos int64) (UnrepairableCheck, error) {
	table := planner.Table
	header, err := keyspace.GetHeader(reader)
	if err != nil {
		return nil, err
	}
	p := newPolicy(table, header, nowNanos)
	var stores []*pb.StorageStore
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			if site.ReleasingBytes == 0 && stripestate.GetSharedStripeCount(store, store) > 0 &&
				(p.isOverdue(site, store, 1) || countUsedDisks(store, p.isDiskOverdue) > 1) {
				stores = append(stores, store)
			}
		}
	}
	if len(stores) == 0 {
		return nil, nil
	}
	return func(stripeID uint64) (bool, error) {
		for _, store := range stores {
			_, hasGroup, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixStoreGroup, uint64(store.Id), stripeID))
			if err != nil {
				return false, err
			}
			if hasGroup {
				if isMissing, err := p.isTargetMissing(reader, planner, stripeID, store); isMissing || err != nil {
					return isMissing, err
				}
			}
		}
		return false, nil
	}, nil
}

// isDiskOverdue reports whether disk has failed, and its grace period has ended.
func (p policy) isDiskOverdue(disk *pb.StorageDisk) bool {
	return disk.GetFailed() && p.hasElapsed(disk.FailedSinceNs, p.gracePeriod)
}

// isGroupLost reports whether the store of group is overdue, or more of its disks than its local parity covers.
func (p policy) isGroupLost(table *keyspace.SiteTable, group *pb.Group) bool {
	store, overdueCount := table.GetStore(group.Site, group.Store), 0
	for _, fragment := range group.Fragments {
		if p.isDiskOverdue(placement.GetDisk(store, fragment.DiskId)) {
			overdueCount++
		}
	}
	return overdueCount > 1 || p.isOverdue(table.GetSite(group.Site), store, 1)
}

// isTargetMissing reports whether the group of a stripe in store is lost, and has neither a target nor an exchange.
func (p policy) isTargetMissing(reader kv.Reader, planner placement.Planner, stripeID uint64, store *pb.StorageStore) (bool, error) {
	stripe, fragmentBytes, err := stripestate.LoadCommittedStripe(reader, stripeID)
	if stripe == nil || len(stripe.PendingGroups) > 0 || planner.IsDeletionImminent(stripe) {
		return false, err
	}
	lostIndex := slices.IndexFunc(stripe.Groups, func(group *pb.Group) bool { return planner.Table.GetStore(group.Site, group.Store) == store })
	isExcluded := func(groupIndex int, site string) bool {
		return placement.HasRemovedFragment(planner.Table, stripe, groupIndex, site)
	}
	planner.IsExcluded = func(site string) bool { return isExcluded(lostIndex, site) }
	if lostIndex < 0 || !p.isGroupLost(planner.Table, stripe.Groups[lostIndex]) ||
		len(planner.ListReplacements(stripe, lostIndex, fragmentBytes)) > 0 {
		return false, err
	}
	_, exchange := planner.PlanExchange(stripe, lostIndex, fragmentBytes, isExcluded)
	return exchange == nil, err
}
