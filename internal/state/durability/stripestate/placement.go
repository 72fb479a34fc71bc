package stripestate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// IsWorking reports whether none of the site, store and disks of group is known to be down, or has
// returned since the reservation at logIndex.
func (t *Transaction) IsWorking(group *pb.Group, logIndex uint64) bool {
	store := t.Table.GetStore(group.Site, group.Store)
	return placement.IsStoreOnline(t.Table.GetSite(group.Site), store) && placement.CountFailedDisks(store, group) == 0 &&
		!t.HasReturnedSince(group, logIndex)
}

func CountImpairedSites(table *keyspace.SiteTable, excludedSite string) (impairedCount int) {
	for _, site := range table.Sites {
		if site.Name != excludedSite && slices.ContainsFunc(site.Stores, func(store *pb.StorageStore) bool {
			return GetSharedStripeCount(store, store) > 0 && isImpaired(site, store)
		}) {
			impairedCount++
		}
	}
	return impairedCount
}

// NewPlacement returns the site, store and disks of group with generation.
func NewPlacement(group *pb.Group, generation uint64) *pb.Group {
	result := &pb.Group{Site: group.GetSite(), Store: group.GetStore(), Generation: generation, Fragments: make([]*pb.Fragment, len(group.GetFragments()))}
	for i, fragment := range group.GetFragments() {
		result.Fragments[i] = &pb.Fragment{DiskId: fragment.DiskId}
	}
	return result
}
