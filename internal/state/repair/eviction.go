package repair

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// An eviction copies a group of a healthy stripe from a full site to one with room, so that the full site
// can take a lost or leaving group for which every site with room is illegal. See journal/decisions/repair-room.md.

// maxEvictionDepth is the number of evictions that may precede one, each making room for the next.
const maxEvictionDepth = 2

// evictionOrder lists the sites that have had to evict. An evicted group goes only to a later or unlisted site,
// so evictions cannot cycle.
type evictionOrder []string

func (o *evictionOrder) addSite(site string) {
	if !slices.Contains(*o, site) {
		*o = append(*o, site)
	}
}

// mayMove requires that sourceSite is listed.
func (o *evictionOrder) mayMove(sourceSite, targetSite string) bool {
	return !slices.Contains((*o)[:slices.Index(*o, sourceSite)+1], targetSite)
}

// scheduleEvictions makes room for a group with no target, and reports whether its repair must wait for that.
func (p *pass) scheduleEvictions(job *job, groupIndex int) (isBlocked bool, err error) {
	if p.evictionCursors == nil {
		return false, nil
	}
	stores := placement.ListFullStores(p.table, job.stripe, groupIndex, job.fragmentBytes)
	stores = slices.DeleteFunc(stores, func(full placement.FullStore) bool {
		return p.hasFailedAt(full.Site.Name, full.Store.Name) || p.isExcluded(job, groupIndex, full.Site.Name) ||
			p.evictionDepth > 0 && !p.evictingSites.mayMove(job.stripe.Groups[groupIndex].Site, full.Site.Name)
	})
	if slices.ContainsFunc(stores, placement.FullStore.IsRoomPending) {
		return true, nil
	}
	defer func(ownerSite string) { p.planner.OwnerSite = ownerSite }(p.planner.OwnerSite)
	for _, full := range stores {
		for _, source := range full.Sources {
			if isBlocked, err = p.evictFromStore(full, source); isBlocked || err != nil {
				return isBlocked, err
			}
		}
	}
	return false, nil
}

// evictFromStore advances the cursor of source until enough groups are leaving for full. It reports false if
// source has no more groups to offer in this scan.
func (p *pass) evictFromStore(full placement.FullStore, source *pb.StorageStore) (isBlocked bool, err error) {
	p.evictingSites.addSite(full.Site.Name)
	storeID := source.Id
	include := func(_ *pb.StorageSite, store *pb.StorageStore) bool { return store == source }
	visit := func(stripeID uint64, groups []stripestate.IndexedGroup) (err error) {
		// The last proposal of the batch is left for the stripe that is being rebuilt.
		isBlocked = p.isExhausted() || len(p.proposals)+1 >= stripestate.MaxRepairBatchSize
		if !isBlocked {
			if isBlocked, err = p.evictGroup(stripeID, groups[0].GetGroupIndex()); err != nil {
				return err
			}
		}
		if !isBlocked {
			// The cursor stays before the last eviction, so that a failed one is repeated at another target.
			isBlocked = full.IsRoomPending()
			if !isBlocked || !p.history.hasFewAttempts(groupKey{stripeID, groups[0].GetGroupIndex()}) {
				p.evictionCursors[storeID] = stripeID
			}
		}
		if isBlocked {
			return kv.ErrStopScan
		}
		return nil
	}
	err = stripestate.ScanGroups(p.input.Reader, p.table, include, p.evictionCursors[storeID], visit)
	return isBlocked, err
}

// evictGroup proposes to copy a group to another site, if its stripe is healthy and has a target. It reports
// whether the copy must wait for a window.
func (p *pass) evictGroup(stripeID uint64, groupIndex int) (isBlocked bool, err error) {
	p.cost += manifestCost
	job, err := p.loadJob(stripeID)
	if err != nil {
		return false, err
	}
	if len(job.stripe.PendingGroups) > 0 || job.unreadableCount > 0 {
		return false, nil
	}
	sourceSite := job.stripe.Groups[groupIndex].Site
	p.selectGroup(job, groupIndex)
	planner := p.planner
	planner.IsExcluded = func(site string) bool {
		return !p.evictingSites.mayMove(sourceSite, site) || p.isExcluded(job, groupIndex, site)
	}
	targets := planner.ListReplacements(job.stripe, groupIndex, job.fragmentBytes)
	targets = slices.DeleteFunc(targets, func(target *pb.Group) bool {
		return p.getStoreFailureCount(p.table.GetStore(target.Site, target.Store)) >= minReportedFailureCount
	})
	// Each scan goes one step deeper, so that no group moves for which a shorter chain exists.
	if p.evictionDepth < min(p.scanCount-1, maxEvictionDepth) &&
		(len(targets) == 0 || p.hasFailedAt(targets[0].Site, targets[0].Store)) {
		p.evictionDepth++
		isBlocked, err = p.scheduleEvictions(job, groupIndex)
		p.evictionDepth--
		if isBlocked || err != nil || p.changedStripes[stripeID] != nil {
			return isBlocked, err
		}
	}
	for _, target := range targets {
		if isBlocked = p.scheduleCopy(job, groupIndex, target); len(job.placements) > 0 {
			p.addProposal(job)
			break
		}
	}
	return isBlocked, nil
}
