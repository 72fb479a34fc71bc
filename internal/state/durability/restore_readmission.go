package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// abandonGroupsOutsideRegion marks as damaged, so that repair rebuilds them elsewhere, the groups that a recovered site
// may not hold with the regions of its admission. It leaves a group without which its stripe cannot be decoded.
func (t *transaction) abandonGroupsOutsideRegion(site *pb.StorageSite) error {
	if !t.table.IsFenced {
		return nil
	}
	var stripeIDs []uint64
	isAtSite := func(other *pb.StorageSite, _ *pb.StorageStore) bool { return other == site }
	err := ScanGroups(t.tx, t.table, isAtSite, 0, func(stripeID uint64, _ []IndexedGroup) error {
		stripeIDs = append(stripeIDs, stripeID)
		return nil
	})
	if err != nil {
		return err
	}
	for _, stripeID := range stripeIDs {
		stripe, err := GetStripeWithoutHashes(t.tx, stripeID)
		if err != nil {
			return err
		}
		groupIndex := slices.IndexFunc(stripe.Groups, func(group *pb.Group) bool { return group.Site == site.Name })
		group := stripe.Groups[groupIndex]
		if !group.Damaged && placement.IsOutsideRegion(t.table, stripe, group) && getSiteMargin(t.table, stripe) >= 0 {
			if err := t.markDamaged(stripe, groupIndex); err != nil {
				return err
			}
		}
	}
	return nil
}
