package stripestate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// FindDependentStripe returns a stripe that would be unreadable without siteName, or 0. It skips a stripe only
// if that stays unreadable after the return of every group that isGroupGone does not rule out.
func FindDependentStripe(
	reader kv.Reader, table *keyspace.SiteTable, registry *pb.SiteRegistry, siteName string,
) (dependentID uint64, _ error) {
	if CountImpairedSites(table, siteName) < placement.ParityGroupCount {
		return 0, nil
	}
	include := func(site *pb.StorageSite, store *pb.StorageStore) bool {
		return site.Name == siteName || isImpaired(site, store)
	}
	err := ScanGroups(reader, table, include, 0, func(stripeID uint64, groups []IndexedGroup) error {
		hasGroup, unreadableCount, goneCount := false, 0, 0
		for _, group := range groups {
			if isGroupGone(group, registry) {
				goneCount++
			}
			if group.Site.Name == siteName {
				hasGroup = true
			} else if !group.IsReadable() || !group.isConfirmed(stripeID) {
				unreadableCount++
			}
		}
		if !hasGroup || unreadableCount < placement.ParityGroupCount {
			return nil
		}
		if goneCount > placement.ParityGroupCount {
			return nil
		}
		dependentID = stripeID
		return kv.ErrStopScan
	})
	return dependentID, err
}

// isGroupGone reports whether group is known to be damaged, or an administrator has given up its site, its store
// or two of its disks. Anything that is only lost or failed may return.
func isGroupGone(group IndexedGroup, registry *pb.SiteRegistry) bool {
	isRetired := func(site *pb.Site) bool { return site.Name == group.Site.Name && site.Retired }
	isGivenUp := func(disk *pb.StorageDisk) bool { return disk.GetFailed() && disk.GetEvacuating() }
	return group.value[0]&damagedFlag != 0 || slices.ContainsFunc(registry.GetSites(), isRetired) ||
		placement.IsStoreLost(group.Store) || group.CountDisks(isGivenUp) > 1
}
