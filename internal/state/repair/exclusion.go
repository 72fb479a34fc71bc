package repair

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// exclusion is the reason, as `status` shows it, for which a site gets no group that the state machine would accept there.
// The planner returns only its most preferred targets, so every search for a target, an exchange or an eviction must
// apply the exclusions before it ranks the sites.
type exclusion string

const (
	exclusionNone         exclusion = ""
	exclusionRestoredRule exclusion = "is outside the region that the restored rules of the stripe's files require"
	exclusionSuspension   exclusion = "is a new site for a collection that awaits 'fedstore restore confirm'"
	exclusionRemovedDisk  exclusion = "may hold another group on a removed disk, until it erases that disk and runs " +
		"'fedstore disk remove DISK_ID --erased'"
	exclusionPause exclusion = "has paused repair"
)

// getExclusion returns exclusionPause only if no other exclusion applies.
func (p *pass) getExclusion(job *job, groupIndex int, site string) exclusion {
	isOutside := func(region string) bool { return !p.table.IsInRegion(site, job.stripe.CollectionId, region) }
	switch {
	case slices.ContainsFunc(job.requiredRegions, isOutside):
		return exclusionRestoredRule
	case job.keepsSites && !slices.ContainsFunc(job.stripe.Groups, func(group *pb.Group) bool { return group.Site == site }):
		return exclusionSuspension
	case (p.level != priorityNoMargin || job.unreadableCount == 0) && site != job.stripe.Groups[groupIndex].Site &&
		placement.HasRemovedFragment(p.table, job.stripe, groupIndex, site):
		return exclusionRemovedDisk
	case p.isRepairPaused(job, site):
		return exclusionPause
	default:
		return exclusionNone
	}
}

func (p *pass) isExcluded(job *job, groupIndex int, site string) bool {
	return p.getExclusion(job, groupIndex, site) != exclusionNone
}
