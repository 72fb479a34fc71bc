package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// PlanExchange serves a group of stripe that has no legal target. A failed disk confirms no deletion,
// so a site that had a group on it is legal only for that group. Moving that group back frees its
// present site for blockedIndex. PlanExchange returns such a move, or a nil target. It does not charge
// the table.
func (p *Planner) PlanExchange(stripe *pb.Stripe, blockedIndex int, fragmentBytes uint64) (groupIndex int, target *pb.Group) {
	isRestricted, placements := map[string]bool{}, listPlacements(stripe, p.Table)
	for _, placement := range placements {
		store := p.Table.GetStore(placement.group.Site, placement.group.Store)
		if slices.ContainsFunc(placement.group.Fragments, func(fragment *pb.Fragment) bool { return GetDisk(store, fragment.DiskId).GetFailed() }) {
			isRestricted[placement.group.Site] = true
		}
	}
	// A site that is about to confirm a deletion, as after an exchange, may then be a target.
	if slices.ContainsFunc(placements, func(placement groupPlacement) bool {
		site := p.Table.GetSite(placement.group.Site)
		return placement.retired && !isRestricted[site.Name] && IsStoreOnline(site, getStore(site, placement.group.Store))
	}) {
		return 0, nil
	}
	for _, retired := range stripe.RetiredGroups {
		// A group moves only from an unrestricted site to a restricted one, so exchanges cannot cycle.
		groupIndex, current := int(retired.GroupIndex), stripe.Groups[retired.GroupIndex]
		if !isRestricted[retired.Group.Site] || isRestricted[current.Site] || !p.Table.IsReadable(current) {
			continue
		}
		for _, target := range p.ListReplacements(stripe, groupIndex, fragmentBytes) {
			if target.Site != retired.Group.Site {
				continue
			}
			exchanged := proto.CloneOf(stripe)
			exchanged.Groups[groupIndex] = target
			p.Table.AddUsage(current, -int64(fragmentBytes))
			hasTarget := len(p.ListReplacements(exchanged, blockedIndex, fragmentBytes)) > 0
			p.Table.AddUsage(current, int64(fragmentBytes))
			if hasTarget {
				return groupIndex, target
			}
		}
	}
	return 0, nil
}
