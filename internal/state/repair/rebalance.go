package repair

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// Rebalancing moves fragments of healthy stripes to emptier disks of their store, and groups to emptier stores and sites. Each move is
// an ordinary repair. See journal/decisions/rebalancing.md.

const (
	// rebalancingDelay follows each change of the sites, stores or disks, since such changes come in series.
	rebalancingDelay = time.Minute
	// stalledRepairDelay is how long repairs without progress, as for a stripe without a target, hold rebalancing back.
	stalledRepairDelay = time.Hour
	// maxRebalancingScanDelay spaces the scans that find no legal move, as when an emptier site is in another region.
	maxRebalancingScanDelay = 6 * time.Hour
)

// balance is the view of one pass on the targets of rebalancing.
type balance struct {
	// siteFills has the sites that are up. targetSites are those that some site exceeds, the emptiest first.
	siteFills   map[*pb.StorageSite]placement.Fill
	targetSites []*pb.StorageSite
	// targetDisks has the disks that some disk of their store exceeds.
	targetDisks map[*pb.StorageStore][]*pb.StorageDisk
	// fullerStores has the stores that exceed another of their site.
	fullerStores map[*pb.StorageStore]bool
}

// selectUnbalancedStores sets p.balance, and returns the stores whose indexes the scan merges.
func (p *pass) selectUnbalancedStores() map[*pb.StorageStore]bool {
	if !p.mayRebalance {
		return nil
	}
	p.balance = balance{
		siteFills: map[*pb.StorageSite]placement.Fill{}, targetDisks: map[*pb.StorageStore][]*pb.StorageDisk{},
		fullerStores: map[*pb.StorageStore]bool{},
	}
	stores := map[*pb.StorageStore]bool{}
	for _, site := range p.table.Sites {
		if fill := p.table.GetSiteFill(site); site.State == pb.SiteState_SITE_STATE_UP && fill.CapacityBytes > 0 &&
			!p.isPaused(p.getSettings(site).GetRebalancingPauseEndNs()) {
			p.balance.siteFills[site] = fill
			for _, store := range site.Stores {
				if disks := listTargetDisks(store); len(disks) > 0 && !store.Down {
					p.balance.targetDisks[store], stores[store] = disks, true
				}
			}
			runningStores := placement.ListRunningStores(site)
			for _, store := range runningStores {
				if placement.GetStoreFill(store).Exceeds(placement.GetStoreFill(runningStores[0]), 0) {
					p.balance.fullerStores[store], stores[store] = true, true
				}
			}
		}
	}
	for _, target := range p.table.Sites {
		if slices.ContainsFunc(p.table.Sites, func(source *pb.StorageSite) bool { return p.shouldMove(source, target, 0) }) {
			p.balance.targetSites = append(p.balance.targetSites, target)
		}
	}
	// The indexes of all stores show which sites a stripe lacks, without its manifest.
	for _, site := range p.table.Sites {
		for _, store := range site.Stores {
			if len(p.balance.targetSites) > 0 {
				stores[store] = true
			}
		}
	}
	return stores
}

// mayLeaveStore decides from the index whether the site of group has an emptier store.
func (p *pass) mayLeaveStore(group stripestate.IndexedGroup) bool {
	return p.balance.fullerStores[group.Store]
}

func listTargetDisks(store *pb.StorageStore) []*pb.StorageDisk {
	return slices.DeleteFunc(placement.ListUsableDisks(store), func(target *pb.StorageDisk) bool {
		return !slices.ContainsFunc(store.Disks, newExceedsCheck(target))
	})
}

func newExceedsCheck(target *pb.StorageDisk) func(*pb.StorageDisk) bool {
	return func(source *pb.StorageDisk) bool {
		return placement.GetDiskFill(source).Exceeds(placement.GetDiskFill(target), 0)
	}
}

func (p *pass) shouldMove(source, target *pb.StorageSite, groupBytes uint64) bool {
	sourceFill, isSource := p.balance.siteFills[source]
	targetFill, isTarget := p.balance.siteFills[target]
	return isSource && isTarget && !p.mayNeedRoomForRepair(target) && placement.ShouldMoveToSite(source, target, sourceFill, targetFill, groupBytes)
}

// mayNeedRoomForRepair reports whether a stalled repair may be waiting for site.
func (p *pass) mayNeedRoomForRepair(site *pb.StorageSite) bool {
	return p.isRepairStalled && (slices.Contains(*p.evictingSites, site.Name) || p.isPaused(p.getSettings(site).GetRepairPauseEndNs()))
}

// mayMoveInsideStore decides from the index whether a fragment of group has an emptier disk.
func (p *pass) mayMoveInsideStore(group stripestate.IndexedGroup) bool {
	return slices.ContainsFunc(p.balance.targetDisks[group.Store], func(target *pb.StorageDisk) bool {
		return group.CountDisks(func(disk *pb.StorageDisk) bool { return disk == target }) == 0 &&
			group.CountDisks(newExceedsCheck(target)) > 0
	})
}

// selectLeavingGroup returns the index in groups of the one at the fullest site, if a site without one is emptier, or -1.
func (p *pass) selectLeavingGroup(groups []stripestate.IndexedGroup) int {
	fullest := -1
	for _, target := range p.balance.targetSites {
		if slices.ContainsFunc(groups, func(group stripestate.IndexedGroup) bool { return group.Site == target }) {
			continue
		}
		for i, group := range groups {
			if p.shouldMove(group.Site, target, 0) &&
				(fullest < 0 || placement.CompareFills(p.balance.siteFills[group.Site], p.balance.siteFills[groups[fullest].Site]) > 0) {
				fullest = i
			}
		}
	}
	return fullest
}

// scheduleRebalancing is scheduleStripe for priorityRebalancing.
func (p *pass) scheduleRebalancing(stripeID uint64, groups []stripestate.IndexedGroup) (isBlocked bool, _ error) {
	leavingIndex := p.selectLeavingGroup(groups)
	if leavingIndex < 0 && !slices.ContainsFunc(groups, p.mayLeaveStore) && !slices.ContainsFunc(groups, p.mayMoveInsideStore) {
		return false, nil
	}
	p.cost += manifestCost
	job, err := p.loadJob(stripeID)
	if err != nil {
		return false, err
	}
	for _, group := range groups {
		p.history.visitGroup(p.level, job.stripe, group.GetGroupIndex())
	}
	isImpaired := func(group *pb.Group) bool { return !p.table.IsReadable(group) || !p.table.IsConfirmed(group, stripeID) }
	if job.isSuspended || slices.ContainsFunc(job.stripe.Groups, isImpaired) {
		return false, nil
	}
	defer p.addProposal(job)
	if leavingIndex >= 0 && len(job.stripe.PendingGroups) == 0 && p.moveToEmptierSite(job, groups[leavingIndex]) {
		return true, nil
	}
	for _, group := range groups {
		isIdle := func() bool { return placement.GetPendingGroup(job.stripe, uint32(group.GetGroupIndex())) == nil }
		if p.mayLeaveStore(group) && isIdle() && p.moveToEmptierStore(job, group) {
			isBlocked = true
		} else if p.mayMoveInsideStore(group) && isIdle() {
			isBlocked = p.moveToEmptierDisk(job, group) || isBlocked
		}
	}
	return isBlocked, nil
}

// selectMovedGroup is selectGroup, and reports false if the moves of the group keep failing.
func (p *pass) selectMovedGroup(job *job, groupIndex int) bool {
	p.selectGroup(job, groupIndex)
	return len(p.history.visitGroup(p.level, job.stripe, groupIndex)) < minReportedFailureCount
}

func (p *pass) moveToEmptierSite(job *job, group stripestate.IndexedGroup) (isBlocked bool) {
	groupIndex := group.GetGroupIndex()
	if !p.selectMovedGroup(job, groupIndex) {
		return false
	}
	planner, groupBytes := p.planner, placement.GetGroupBytes(job.stripe.Groups[groupIndex], job.fragmentBytes)
	planner.IsExcluded = func(site string) bool {
		return site == planner.OwnerSite || !p.shouldMove(group.Site, p.table.GetSite(site), groupBytes) ||
			p.isExcluded(job, groupIndex, site)
	}
	for _, target := range planner.ListReplacements(job.stripe, groupIndex, job.fragmentBytes) {
		site := p.table.GetSite(target.Site)
		if p.hasFailedAt(target.Site, target.Store) ||
			!placement.KeepsSpareDisk(p.table.GetStore(target.Site, target.Store), target, job.fragmentBytes) {
			continue
		}
		if isBlocked = p.isRateExceeded(site) || p.scheduleCopy(job, groupIndex, target); len(job.placements) > 0 {
			p.chargeRate(site, groupBytes)
			p.balance.siteFills[site], p.balance.siteFills[group.Site] = p.table.GetSiteFill(site), p.table.GetSiteFill(group.Site)
			break
		}
	}
	return isBlocked
}

func (p *pass) moveToEmptierStore(job *job, group stripestate.IndexedGroup) (isBlocked bool) {
	groupIndex, placementCount := group.GetGroupIndex(), len(job.placements)
	if !p.selectMovedGroup(job, groupIndex) {
		return false
	}
	target := p.planner.PlanStoreMove(job.stripe, groupIndex, job.fragmentBytes)
	if target == nil {
		return false
	}
	if isBlocked = p.isRateExceeded(group.Site) || p.scheduleCopy(job, groupIndex, target); len(job.placements) > placementCount {
		p.chargeRate(group.Site, placement.GetGroupBytes(target, job.fragmentBytes))
	}
	return isBlocked
}

func (p *pass) moveToEmptierDisk(job *job, group stripestate.IndexedGroup) (isBlocked bool) {
	if !p.selectMovedGroup(job, group.GetGroupIndex()) {
		return false
	}
	return p.scheduleLocalMove(job, group.GetGroupIndex(), p.planner.PlanBalancingMove(job.stripe, group.GetGroupIndex(), job.fragmentBytes))
}
