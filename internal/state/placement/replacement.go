package placement

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// failurePenalty ranks a store at which a repair has failed behind the owner's site and the present store.
const failurePenalty = 3

// overPledgePenalty ranks a move inside a site, whose pledge cannot hold both copies, behind the owner's site.
const overPledgePenalty = 2

// adoptingStorePenalty ranks a store that has received the disks of the group behind the owner's site.
const adoptingStorePenalty = 2

// removedFragmentPenalty ranks a site for which HasRemovedFragment holds behind a store with two failures.
const removedFragmentPenalty = 2*failurePenalty + 1

// ListReplacements returns the legal new placements of one group of stripe, one per site, fastest
// and least full first. It omits targets of last resort, such as the present store or one in FailedTargets,
// unless there is no other. It does not charge the table.
func (p *Planner) ListReplacements(stripe *pb.Stripe, groupIndex int, fragmentBytes uint64) []*pb.Group {
	var replacements []candidate
	diskIDsBySite := map[*pb.StorageSite][]uint64{}
	placements := listPlacements(stripe, p.Table)
	fragmentCount := int(stripe.Layout.DataFragmentCount) + 1
	for _, site := range p.Table.Sites {
		stores := listLegalStores(p.Table, stripe, site, placements, groupIndex)
		slices.SortStableFunc(stores, func(a, b *pb.StorageStore) int {
			_, fractionA := measureStore(a, fragmentBytes)
			_, fractionB := measureStore(b, fragmentBytes)
			return cmp.Or(p.CountStoreFailures(site.Name, a.Name)-p.CountStoreFailures(site.Name, b.Name),
				cmp.Compare(fractionA, fractionB))
		})
		for _, store := range stores {
			diskIDs, excludedIDs := listHeldDisks(site, store, placements, fragmentBytes)
			target, ok := p.newReplacement(stripe, groupIndex, site, store, fragmentBytes*uint64(fragmentCount))
			if ok && p.assignDisks(target, diskIDs, excludedIDs, fragmentBytes) {
				target.penalty += failurePenalty * p.CountStoreFailures(site.Name, store.Name)
				if site.Name != stripe.Groups[groupIndex].Site && HasRemovedFragment(p.Table, stripe, groupIndex, site.Name) {
					target.penalty += removedFragmentPenalty
				}
				replacements, diskIDsBySite[site] = append(replacements, target), diskIDs
				break
			}
		}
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

// newReplacement reports false if store cannot take the group, whatever its disks.
func (p *Planner) newReplacement(
	stripe *pb.Stripe, groupIndex int, site *pb.StorageSite, store *pb.StorageStore, groupBytes uint64,
) (target candidate, ok bool) {
	current := stripe.Groups[groupIndex]
	switch {
	case !IsStoreOnline(site, store), !isInRegion(site, stripe), p.IsExcluded != nil && p.IsExcluded(site.Name):
	case site.Name != current.Site:
		return p.newCandidate(stripe, site, store, groupBytes)
	case stripe.State != pb.StripeState_STRIPE_STATE_COMMITTED:
		target, ok = p.newCandidate(stripe, site, store, groupBytes)
		target.penalty++
	case store.Name != current.Store && CountFailedDisks(store, current) <= 1:
		// The disks of the group have moved to store, which adopts it unless too few of its fragments are intact.
		target, ok = p.rankCandidate(site, store, groupBytes), !p.Table.IsReadable(current)
		target.penalty = adoptingStorePenalty
	case store.Name == current.Store && p.canRebuildPartially(stripe, current):
		target, ok = p.rankCandidate(site, store, groupBytes), true
		target.penalty = -1
	case !p.Table.IsReadable(current):
		// A repair inside a site needs no pledge.
		target, ok = p.rankCandidate(site, store, groupBytes), true
		target.penalty++
	case store.Name != current.Store && !hasLeft(site) && site.UsedBytes-site.ReleasingBytes <= site.PledgeBytes:
		// A group that only has to leave some disks uses no link if it moves to another store of its site.
		target = p.rankCandidate(site, store, groupBytes)
		target.penalty = -1
		if groupBytes > getFreeBytes(site) {
			target.penalty = overPledgePenalty
		}
		ok = slices.ContainsFunc(current.Fragments, func(fragment *pb.Fragment) bool {
			return !isWorking(GetDisk(getStore(site, current.Store), fragment.DiskId))
		})
	}
	return target, ok
}

// canRebuildPartially reports whether the store of group, which is unreadable, needs at most half of it from other sites.
// It fetches one fragment fewer than it has lost, and local parity yields the last. A second unreadable group shares a
// whole decode instead.
func (p *Planner) canRebuildPartially(stripe *pb.Stripe, group *pb.Group) bool {
	site := p.Table.GetSite(group.Site)
	fetchedCount := CountFailedDisks(getStore(site, group.Store), group) - 1
	return p.Table.HasV4Rules && !group.Damaged && fetchedCount > 0 && 2*fetchedCount < len(group.Fragments) &&
		!hasLeft(site) && site.UsedBytes-site.ReleasingBytes <= site.PledgeBytes &&
		!slices.ContainsFunc(stripe.Groups, func(other *pb.Group) bool { return other != group && !p.Table.IsReadable(other) })
}

// CountStoreFailures returns the number of FailedTargets at a store.
func (p *Planner) CountStoreFailures(siteName, storeName string) (count int) {
	for _, target := range p.FailedTargets {
		if target.Site == siteName && target.Store == storeName {
			count++
		}
	}
	return count
}

func (p *Planner) countDiskFailures(diskID uint64) (count int) {
	for _, target := range p.FailedTargets {
		if slices.ContainsFunc(target.Fragments, func(fragment *pb.Fragment) bool { return fragment.DiskId == diskID }) {
			count++
		}
	}
	return count
}

// PlanLocalMove returns one group of stripe with its fragments on failed and evacuating disks moved
// to other disks of its store, or nil if there are too few. It does not charge the table.
func (p *Planner) PlanLocalMove(stripe *pb.Stripe, groupIndex int, fragmentBytes uint64) *pb.Group {
	return p.planDiskChange(stripe, groupIndex, fragmentBytes, isWorking)
}

// PlanLocalRebuild is PlanLocalMove for the fragments on failed disks alone. It returns nil if the group has none.
func (p *Planner) PlanLocalRebuild(stripe *pb.Stripe, groupIndex int, fragmentBytes uint64) *pb.Group {
	if current := stripe.Groups[groupIndex]; CountFailedDisks(p.Table.GetStore(current.Site, current.Store), current) == 0 {
		return nil
	}
	return p.planDiskChange(stripe, groupIndex, fragmentBytes, func(disk *pb.StorageDisk) bool { return !disk.GetFailed() })
}

func (p *Planner) planDiskChange(
	stripe *pb.Stripe, groupIndex int, fragmentBytes uint64, keepsFragment func(*pb.StorageDisk) bool,
) *pb.Group {
	current := stripe.Groups[groupIndex]
	target := candidate{site: p.Table.GetSite(current.Site), store: p.Table.GetStore(current.Site, current.Store)}
	_, excludedIDs := listHeldDisks(target.site, target.store, listPlacements(stripe, p.Table), fragmentBytes)
	diskIDs := make([]uint64, len(current.Fragments))
	for i, fragment := range current.Fragments {
		if keepsFragment(GetDisk(target.store, fragment.DiskId)) {
			diskIDs[i] = fragment.DiskId
		}
	}
	if !p.assignDisks(target, diskIDs, excludedIDs, fragmentBytes) {
		return nil
	}
	return newGroup(target, diskIDs)
}

// listLegalStores returns the stores of site at which Validate accepts the group, given suitable disks.
func listLegalStores(
	table *Table, stripe *pb.Stripe, site *pb.StorageSite, placements []groupPlacement, groupIndex int,
) []*pb.StorageStore {
	stores := slices.Clone(site.Stores)
	for _, placement := range placements {
		switch {
		case placement.group.Site != site.Name:
		case placement.groupIndex != groupIndex:
			return nil
		case !mayChangeStore(table, stripe):
			stores = slices.DeleteFunc(stores, func(store *pb.StorageStore) bool { return store.Name != placement.group.Store })
		}
	}
	return stores
}

// mayChangeStore reports whether a group of stripe may have placements in several stores of one site.
func mayChangeStore(table *Table, stripe *pb.Stripe) bool {
	return table.IsFenced && stripe.State == pb.StripeState_STRIPE_STATE_COMMITTED
}

// listHeldDisks serves a site that may hold bytes of the same group. diskIDs keeps each fragment on its
// disk where store can use that, also if it came from another store. excludedIDs lists the disks that cannot
// take another fragment.
func listHeldDisks(site *pb.StorageSite, store *pb.StorageStore, placements []groupPlacement, fragmentBytes uint64,
) (diskIDs, excludedIDs []uint64) {
	diskIDs = make([]uint64, len(placements[0].group.Fragments))
	for _, placement := range placements {
		if placement.group.Site != site.Name {
			continue
		}
		for i, fragment := range placement.group.Fragments {
			excludedIDs = append(excludedIDs, fragment.DiskId)
			disk := GetDisk(store, fragment.DiskId)
			if diskIDs[i] == 0 && disk != nil && canStore(disk, fragmentBytes) {
				diskIDs[i] = disk.Id
			}
		}
	}
	return diskIDs, excludedIDs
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
