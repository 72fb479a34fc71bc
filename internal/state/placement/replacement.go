package placement

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// ListReplacements returns the legal new placements of one group of stripe, one per site, fastest
// and least full first. It omits sites of last resort, such as the present one, unless there is no other. It
// does not charge the table.
func (p *Planner) ListReplacements(stripe *pb.Stripe, groupIndex int, fragmentBytes uint64) []*pb.Group {
	var replacements []candidate
	diskIDsBySite := map[*pb.StorageSite][]uint64{}
	placements := listPlacements(stripe, p.Table)
	fragmentCount := int(stripe.Layout.DataFragmentCount) + 1
	for _, site := range p.Table.Sites {
		store, diskIDs, excludedIDs := selectReplacementStore(site, placements, groupIndex, fragmentBytes)
		if store == nil || store.Down {
			continue
		}
		target, ok := p.newCandidate(stripe, site, store, fragmentBytes*uint64(fragmentCount))
		if !ok || !p.assignDisks(store, diskIDs, excludedIDs, fragmentBytes) {
			continue
		}
		if site.Name == stripe.Groups[groupIndex].Site {
			target.penalty++
		}
		replacements, diskIDsBySite[site] = append(replacements, target), diskIDs
	}
	p.estimateDelays(replacements, fragmentBytes*uint64(fragmentCount-1), len(stripe.Groups))
	slices.SortFunc(replacements, compareCandidates)
	var groups []*pb.Group
	for _, replacement := range replacements {
		if replacement.penalty == replacements[0].penalty {
			groups = append(groups, newGroup(replacement, diskIDsBySite[replacement.site]))
		}
	}
	return groups
}

// PlanLocalMove returns one group of stripe with its fragments on failed and evacuating disks moved
// to other disks of its store, or nil if there are too few. It does not charge the table.
func (p *Planner) PlanLocalMove(stripe *pb.Stripe, groupIndex int, fragmentBytes uint64) *pb.Group {
	current := stripe.Groups[groupIndex]
	target := candidate{site: p.Table.GetSite(current.Site), store: p.Table.GetStore(current.Site, current.Store)}
	_, _, excludedIDs := selectReplacementStore(target.site, listPlacements(stripe, p.Table), groupIndex, fragmentBytes)
	diskIDs := make([]uint64, len(current.Fragments))
	for i, fragment := range current.Fragments {
		if disk := GetDisk(target.store, fragment.DiskId); !disk.GetFailed() && !disk.GetEvacuating() {
			diskIDs[i] = fragment.DiskId
		}
	}
	if !p.assignDisks(target.store, diskIDs, excludedIDs, fragmentBytes) {
		return nil
	}
	return newGroup(target, diskIDs)
}

// selectReplacementStore returns the store of site that may take the group, or nil. If the site may
// hold bytes of the same group, diskIDs keeps each fragment on its disk where that is usable, and
// excludedIDs lists the disks that cannot take another fragment.
func selectReplacementStore(site *pb.StorageSite, placements []groupPlacement, groupIndex int, fragmentBytes uint64) (store *pb.StorageStore, diskIDs, excludedIDs []uint64) {
	diskIDs = make([]uint64, len(placements[0].group.Fragments))
	for _, placement := range placements {
		if placement.group.Site != site.Name {
			continue
		}
		if placement.groupIndex != groupIndex {
			return nil, nil, nil
		}
		store = getStore(site, placement.group.Store)
		for i, fragment := range placement.group.Fragments {
			excludedIDs = append(excludedIDs, fragment.DiskId)
			if disk := GetDisk(store, fragment.DiskId); diskIDs[i] == 0 && disk != nil && canStore(disk, fragmentBytes) {
				diskIDs[i] = disk.Id
			}
		}
	}
	if store == nil {
		store = selectStore(site, len(diskIDs), fragmentBytes)
	}
	return store, diskIDs, excludedIDs
}

// PlanReassignment returns a new placement for one group of a reserved stripe, and moves the
// group's charge in the table to it. If nothing better is legal, it has the present disks.
func (p *Planner) PlanReassignment(stripe *pb.Stripe, groupIndex int) (*pb.Group, error) {
	fragmentBytes, err := GetFragmentBytes(stripe)
	if err != nil {
		return nil, err
	}
	current := stripe.Groups[groupIndex]
	p.Table.AddUsage(current, -int64(fragmentBytes))
	replacements := p.ListReplacements(stripe, groupIndex, fragmentBytes)
	if len(replacements) == 0 {
		return nil, newRefusal("no site in region %q can take group %d of stripe %d from site %q: each is down, holds another group, or lacks %d working disks or pledged bytes",
			stripe.Region, groupIndex, stripe.Id, current.Site, len(current.Fragments))
	}
	p.Table.AddUsage(replacements[0], int64(fragmentBytes))
	return replacements[0], nil
}

// HasSameDisks reports whether two groups name the same disks of the same store, in the same order.
func HasSameDisks(a, b *pb.Group) bool {
	return a.Site == b.Site && a.Store == b.Store &&
		slices.EqualFunc(a.Fragments, b.Fragments, func(a, b *pb.Fragment) bool { return a.DiskId == b.DiskId })
}
