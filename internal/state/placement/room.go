package placement

import "github.com/fedstore/fedstore/internal/base/pb"

// FullStore is a legal target for a group, but lacks the room for it.
type FullStore struct {
	Site  *pb.StorageSite
	Store *pb.StorageStore
	// Sources are the stores whose groups make room by leaving: Store, and then the site's others if its
	// pledge, which they share, is the limit.
	Sources []*pb.StorageStore
	// requiredBytes is how much must leave the site. If disks are the limit, it is an estimate.
	requiredBytes uint64
}

// ListFullStores returns the stores that could take a group of stripe, which has no replacement, if
// groups of other stripes left them. It omits sites over their pledge, which are already moving groups.
func ListFullStores(table *Table, stripe *pb.Stripe, groupIndex int, fragmentBytes uint64) (stores []FullStore) {
	placements, groupBytes := listPlacements(stripe, table), GetGroupBytes(stripe.Groups[groupIndex], fragmentBytes)
	for _, site := range table.Sites {
		if site.State != pb.SiteState_SITE_STATE_UP || !isInRegion(site, stripe) ||
			site.UsedBytes > site.PledgeBytes || GetCapacity(site) < groupBytes {
			continue
		}
		if current := stripe.Groups[groupIndex]; current.Site == site.Name && table.IsReadable(current) {
			continue // The group is to leave this site.
		}
		requiredBytes := groupBytes
		if freeBytes := getFreeBytes(site); freeBytes < groupBytes {
			requiredBytes -= freeBytes
		}
		for _, store := range listLegalStores(table, stripe, site, placements, groupIndex) {
			usableCount := 0
			for _, disk := range store.Disks {
				if isWorking(disk) && !disk.Slow && disk.CapacityBytes >= fragmentBytes {
					usableCount++
				}
			}
			if store.Down || usableCount < len(stripe.Groups[groupIndex].Fragments) {
				continue
			}
			sources := []*pb.StorageStore{store}
			for _, sibling := range site.Stores {
				if sibling != store && !sibling.Down && getFreeBytes(site) < groupBytes {
					sources = append(sources, sibling)
				}
			}
			stores = append(stores, FullStore{Site: site, Store: store, Sources: sources, requiredBytes: requiredBytes})
		}
	}
	return stores
}

// IsRoomPending reports whether enough bytes are already being moved to other sites.
func (f FullStore) IsRoomPending() bool {
	leavingBytes := f.Site.ReleasingBytes
	for _, store := range f.Site.Stores {
		leavingBytes -= store.LocalRepairs.GetBytes()
	}
	return leavingBytes >= f.requiredBytes
}
