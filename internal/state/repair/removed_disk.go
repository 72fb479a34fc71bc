package repair

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// maxDeferringScanCount scans, whose pauses add up to about a minute, look for an alternative to a site with another
// group on a removed disk. Later ones use that site, so an exchange that fails does not stop a repair.
const maxDeferringScanCount = 7

// avoidsRemovedDisk reports whether the site of target has another group on a removed disk, and the stripe has
// the margin to wait for another.
func (p *pass) avoidsRemovedDisk(job *job, groupIndex int, target *pb.Group) bool {
	return p.level != priorityNoMargin && placement.HasRemovedFragment(p.table, job.stripe, groupIndex, target.Site)
}

// deferForRemovedDisk reports whether a group is left to a later scan, because an exchange is freeing a better site
// than that of target, and whether the exchange must wait for a window.
func (p *pass) deferForRemovedDisk(job *job, groupIndex int, target *pb.Group) (isDeferred, isBlocked bool) {
	if target == nil || target.Site == job.stripe.Groups[groupIndex].Site || !p.avoidsRemovedDisk(job, groupIndex, target) {
		return false, false
	}
	if p.scanCount >= maxDeferringScanCount {
		// A running exchange is awaited. A placement of this pass is none, and may fail in every scan.
		isExchange := func(pending *pb.GroupPlacement) bool {
			return pending.Method == pb.RepairMethod_REPAIR_METHOD_COPY &&
				placement.HasRemovedFragment(p.table, job.stripe, groupIndex, pending.Group.Site)
		}
		return len(job.placements) == 0 && slices.ContainsFunc(job.stripe.PendingGroups, isExchange), false
	}
	if len(job.stripe.PendingGroups) > 0 || p.planner.IsDeletionImminent(job.stripe) {
		return true, false
	}
	movedIndex, movedTarget := p.planner.PlanRemovedDiskExchange(job.stripe, groupIndex, job.fragmentBytes)
	return movedTarget != nil, movedTarget != nil && p.scheduleCopy(job, movedIndex, movedTarget)
}
