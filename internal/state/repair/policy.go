// Package repair decides which groups to rebuild or move, in which order, where and how. It is
// pure: it reads the durability key space and a time, and returns commands, which the state machine
// validates again. The pending groups in the log are its only state that must survive a restart.
package repair

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/downtime"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// repairAction is what a group requires.
type repairAction int

const (
	actionNone repairAction = iota
	// actionRebuild: the group is unreadable, and waiting for it has ended.
	actionRebuild
	// actionMove: the group is readable but must leave its site.
	actionMove
	// actionLocalMove: a fragment is on a disk that has failed or is being removed.
	actionLocalMove
)

// policy classifies groups at one time.
type policy struct {
	nowNanos    int64
	gracePeriod time.Duration
	isFenced    bool
}

func newPolicy(table *keyspace.SiteTable, header *pb.DurabilityHeader, nowNanos int64) policy {
	return policy{nowNanos: nowNanos, gracePeriod: time.Duration(header.RepairGracePeriodNs), isFenced: table.IsFenced}
}

func (p policy) hasElapsed(sinceNanos int64, duration time.Duration) bool {
	return time.Duration(p.nowNanos-sinceNanos) >= duration || kv.IsFutureTime(sinceNanos, p.nowNanos)
}

// isOverdue reports whether the groups of an offline store are to be rebuilt for a stripe with margin.
func (p policy) isOverdue(site *pb.StorageSite, store *pb.StorageStore, margin int) bool {
	if placement.IsStoreLost(store) {
		return true
	}
	switch {
	case site.State == pb.SiteState_SITE_STATE_LOST:
		return true
	case site.State == pb.SiteState_SITE_STATE_AWAY:
		return false
	case site.State == pb.SiteState_SITE_STATE_UNREACHABLE && margin <= 0 &&
		p.hasBeenDownFor(site.UrgentOutages, site.StateSinceNs, p.getUrgentDelay()):
		return true // The end of the site's grace period shows as the state LOST.
	}
	sinceNanos := store.DownSinceNs
	if !p.isFenced {
		sinceNanos = max(sinceNanos, site.StateSinceNs) // DownSinceNs may precede the end of an announced absence.
	}
	return store.Down && (p.hasBeenDownFor(store.Outages, sinceNanos, p.gracePeriod) ||
		margin <= 0 && p.hasBeenDownFor(store.UrgentOutages, sinceNanos, p.getUrgentDelay()))
}

func (p policy) getUrgentDelay() time.Duration { return min(p.gracePeriod, downtime.MaxUrgentDelay) }

// hasBeenDownFor reports whether the recent outages, and the one that runs since sinceNanos, add up to delay.
func (p policy) hasBeenDownFor(outages []*pb.Outage, sinceNanos int64, delay time.Duration) bool {
	return p.hasElapsed(sinceNanos, downtime.GetRemainingGrace(outages, sinceNanos, delay))
}

func isOverPledge(site *pb.StorageSite) bool {
	return site.UsedBytes-site.ReleasingBytes > site.PledgeBytes
}

func isUnusable(disk *pb.StorageDisk) bool { return disk.GetFailed() || disk.GetEvacuating() }

// mustVacate reports whether a group on disk leaves the site when its store has no spare disk. A
// failed disk first has the grace period to be replaced.
func (p policy) mustVacate(disk *pb.StorageDisk) bool {
	return disk.GetEvacuating() || p.isDiskOverdue(disk)
}

func (p policy) getRepairAction(group stripestate.IndexedGroup, margin int) repairAction {
	switch {
	case !placement.IsStoreOnline(group.Site, group.Store):
		if p.isOverdue(group.Site, group.Store, margin) {
			return actionRebuild
		}
		return actionNone
	case !group.IsReadable():
		return actionRebuild
	case group.Site.State == pb.SiteState_SITE_STATE_DRAINING:
		return actionMove
	case group.CountDisks(isUnusable) > 0:
		return actionLocalMove
	case isOverPledge(group.Site):
		return actionMove
	default:
		return actionNone
	}
}

// countUsedDisks returns the number of disks of store that hold fragments and satisfy match.
func countUsedDisks(store *pb.StorageStore, match func(*pb.StorageDisk) bool) int {
	count := 0
	for _, disk := range store.Disks {
		if disk.UsedBytes > 0 && match(disk) {
			count++
		}
	}
	return count
}

// mayHaveUnreadableGroups selects the stores that determine the margins.
func mayHaveUnreadableGroups(site *pb.StorageSite, store *pb.StorageStore) bool {
	return !placement.IsStoreOnline(site, store) || stripestate.MayHaveDamagedGroups(store)
}

// mayNeedRebuild reports whether getRepairAction can return actionRebuild for a group of store at margin.
func (p policy) mayNeedRebuild(site *pb.StorageSite, store *pb.StorageStore, margin int) bool {
	return mayHaveUnreadableGroups(site, store) && (placement.IsStoreOnline(site, store) || p.isOverdue(site, store, margin))
}

// mayNeedMove reports whether a readable group of store may have to leave its site.
func (p policy) mayNeedMove(site *pb.StorageSite, store *pb.StorageStore) bool {
	return placement.IsStoreOnline(site, store) &&
		(site.State == pb.SiteState_SITE_STATE_DRAINING || isOverPledge(site) || site.HasGroupsOutsideRegion ||
			countUsedDisks(store, p.mustVacate) > 0)
}

func mayNeedLocalMove(site *pb.StorageSite, store *pb.StorageStore) bool {
	return placement.IsStoreOnline(site, store) && countUsedDisks(store, isUnusable) > 0
}

// CountRemainingBytes estimates from counters the fragment bytes that repair has yet to write. It
// omits damaged groups, and those of sites that it is still waiting for.
func CountRemainingBytes(table *keyspace.SiteTable, header *pb.DurabilityHeader, nowNanos int64) uint64 {
	p := newPolicy(table, header, nowNanos)
	var remainingBytes uint64
	for _, site := range table.Sites {
		remainingBytes += p.countRemainingSiteBytes(site)
	}
	return remainingBytes
}

func (p policy) countRemainingSiteBytes(site *pb.StorageSite) (siteBytes uint64) {
	for _, store := range site.Stores {
		isOnline := placement.IsStoreOnline(site, store)
		isVacated := !isOnline && p.isOverdue(site, store, 1) || site.State == pb.SiteState_SITE_STATE_DRAINING
		for _, disk := range store.Disks {
			if isVacated || isOnline && isUnusable(disk) {
				siteBytes += disk.UsedBytes
			}
		}
	}
	if isOverPledge(site) && slices.ContainsFunc(site.Stores, func(store *pb.StorageStore) bool { return placement.IsStoreOnline(site, store) }) {
		siteBytes = max(siteBytes, site.UsedBytes-site.PledgeBytes)
	}
	return siteBytes
}
