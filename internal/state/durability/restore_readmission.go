package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// detectGroupsOutsideRegion sets site.HasGroupsOutsideRegion, so that repair moves those groups.
func (t *transaction) detectGroupsOutsideRegion(site *pb.StorageSite) error {
	if !t.table.IsFenced {
		return nil
	}
	site.HasGroupsOutsideRegion = false
	isAtSite := func(other *pb.StorageSite, _ *pb.StorageStore) bool { return other == site }
	return ScanGroups(t.tx, t.table, isAtSite, 0, func(stripeID uint64, _ []IndexedGroup) error {
		stripe, err := GetStripeWithoutHashes(t.tx, stripeID)
		site.HasGroupsOutsideRegion = slices.ContainsFunc(stripe.GetGroups(), func(group *pb.Group) bool {
			return group.Site == site.Name && placement.IsOutsideRegion(t.table, stripe, group)
		})
		if site.HasGroupsOutsideRegion {
			return kv.ErrStopScan
		}
		return err
	})
}
