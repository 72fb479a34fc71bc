package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// listRestrictedSites returns the sites with a fragment of stripe on a failed disk or at a store that is down.
func (p *Planner) listRestrictedSites(stripe *pb.Stripe) map[string]bool {
	isRestricted := map[string]bool{}
	for _, placement := range listPlacements(stripe, p.Table) {
		store := p.Table.GetStore(placement.group.Site, placement.group.Store)
		if store.GetDown() || slices.ContainsFunc(placement.group.Fragments, func(fragment *pb.Fragment) bool { return GetDisk(store, fragment.DiskId).GetFailed() }) {
			isRestricted[placement.group.Site] = true
		}
	}
	return isRestricted
}

// IsDeletionImminent reports whether a site is about to confirm a deletion of stripe, as after an exchange. It may
// then be a target.
func (p *Planner) IsDeletionImminent(stripe *pb.Stripe) bool {
	isRestricted := p.listRestrictedSites(stripe)
	return slices.ContainsFunc(listPlacements(stripe, p.Table), func(placement groupPlacement) bool {
		site := p.Table.GetSite(placement.group.Site)
		return placement.retired && !isRestricted[site.Name] && IsStoreOnline(site, getStore(site, placement.group.Store)) &&
			!p.isDeletionPostponed(stripe, placement)
	})
}

// isDeletionPostponed reports whether the store of retired keeps its fragments, because the current group is at
// another store and is unavailable or unconfirmed.
func (p *Planner) isDeletionPostponed(stripe *pb.Stripe, retired groupPlacement) bool {
	current := stripe.Groups[retired.groupIndex]
	isSameStore := current.Site == retired.group.Site && current.Store == retired.group.Store
	return !isSameStore && (!p.Table.IsReadable(current) || !p.Table.IsConfirmed(current, stripe.Id))
}

// PlanExchange serves a group of stripe that has no target. A failed disk, a removed disk and a store that is down
// confirm no deletion, so a site that had a group there is legal only for that group. Moving that group back frees its
// present site for blockedIndex. PlanExchange returns such a move, or a nil target. isExcluded replaces p.IsExcluded.
// It does not charge the table.
func (p *Planner) PlanExchange(
	stripe *pb.Stripe, blockedIndex int, fragmentBytes uint64, isExcluded func(groupIndex int, site string) bool,
) (groupIndex int, target *pb.Group) {
	if p.IsDeletionImminent(stripe) {
		return 0, nil
	}
	planAtSite := func(stripe *pb.Stripe, groupIndex int, site string) []*pb.Group {
		planner := *p
		planner.IsExcluded = func(other string) bool { return other != site || isExcluded(groupIndex, site) }
		return planner.ListReplacements(stripe, groupIndex, fragmentBytes)
	}
	isRestricted := p.listRestrictedSites(stripe)
	for _, retired := range stripe.RetiredGroups {
		// A group moves only from an unrestricted site to a restricted one, so exchanges cannot cycle.
		groupIndex, current := int(retired.GroupIndex), stripe.Groups[retired.GroupIndex]
		isBarred := isRestricted[retired.Group.Site] || isExcluded(blockedIndex, retired.Group.Site)
		if !isBarred || groupIndex == blockedIndex || isRestricted[current.Site] || !p.Table.IsReadable(current) {
			continue
		}
		for _, target := range planAtSite(stripe, groupIndex, retired.Group.Site) {
			exchanged := proto.CloneOf(stripe)
			exchanged.Groups[groupIndex] = target
			p.Table.AddUsage(current, -int64(fragmentBytes))
			hasTarget := len(planAtSite(exchanged, blockedIndex, current.Site)) > 0
			p.Table.AddUsage(current, int64(fragmentBytes))
			if hasTarget {
				return groupIndex, target
			}
		}
	}
	return 0, nil
}
