package placement

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// HasRemovedFragment reports whether site may have a fragment of a group of stripe other than groupIndex on a removed
// disk whose erasure nobody has attested. The site takes the group only if the stripe has no margin left.
func HasRemovedFragment(table *Table, stripe *pb.Stripe, groupIndex int, site string) bool {
	return slices.ContainsFunc(stripe.RetiredGroups, func(retired *pb.GroupPlacement) bool {
		return retired.Group.Site == site && int(retired.GroupIndex) != groupIndex && hasRemovedDisk(table, retired.Group)
	})
}

func hasRemovedDisk(table *Table, group *pb.Group) bool {
	store := table.GetStore(group.Site, group.Store)
	return slices.ContainsFunc(group.Fragments, func(fragment *pb.Fragment) bool {
		return IsDiskRemoved(store, fragment.DiskId)
	})
}
