package repair

import (
	"fmt"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// avoidsRemovedDisk reports whether the site of target has another group on a removed disk, and the stripe has
// the margin to wait for another.
func (p *pass) avoidsRemovedDisk(job *job, groupIndex int, target *pb.Group) bool {
	return p.level != priorityNoMargin && placement.HasRemovedFragment(p.table, job.stripe, groupIndex, target.Site)
}

// deferForRemovedDisk reports whether a group is left to a later scan, until an exchange has freed a better site than that
// of target or its disk is erased, and whether the exchange must wait for a window.
func (p *pass) deferForRemovedDisk(job *job, groupIndex int, target *pb.Group) (isDeferred, isBlocked bool) {
	if target == nil || target.Site == job.stripe.Groups[groupIndex].Site || !p.avoidsRemovedDisk(job, groupIndex, target) {
		return false, false
	}
	if len(job.stripe.PendingGroups) > 0 || p.planner.IsDeletionImminent(job.stripe) {
		return true, false
	}
	movedIndex, movedTarget := p.planner.PlanRemovedDiskExchange(job.stripe, groupIndex, job.fragmentBytes)
	if p.obstacles.missingTarget == "" && (movedTarget == nil || p.scanCount >= minReportedFailureCount) {
		p.obstacles.missingTarget = fmt.Sprintf("only site %q can take group %d of stripe %d, but a disk that it has removed may "+
			"hold another group; erase that disk and run 'fedstore disk remove DISK_ID --erased' there, or add a site",
			target.Site, groupIndex, job.stripe.Id)
	}
	return true, movedTarget != nil && p.scheduleCopy(job, movedIndex, movedTarget)
}
