package stripestate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// DetectGroupsOutsideRegion sets site.HasGroupsOutsideRegion, so that repair moves those groups.
func (t *Transaction) DetectGroupsOutsideRegion(site *pb.StorageSite) error {
	if !t.Table.IsFenced {
		return nil
	}
	site.HasGroupsOutsideRegion = false
	isAtSite := func(other *pb.StorageSite, _ *pb.StorageStore) bool { return other == site }
	return ScanGroups(t.Tx, t.Table, isAtSite, 0, func(stripeID uint64, _ []IndexedGroup) error {
		stripe, err := GetStripeWithoutHashes(t.Tx, stripeID)
		site.HasGroupsOutsideRegion = slices.ContainsFunc(stripe.GetGroups(), func(group *pb.Group) bool {
			return group.Site == site.Name && placement.IsOutsideRegion(t.Table, stripe, group)
		})
		if site.HasGroupsOutsideRegion {
			return kv.ErrStopScan
		}
		return err
	})
}
