package manifests

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// listSiblingStores returns, if caller is the target of a repair of stripe, the other stores of its site that may
// keep a group of it without the manifest's knowledge. restore is the last one.
func listSiblingStores(
	table *keyspace.SiteTable, restore *pb.MetadataRestore, stripe *pb.Stripe, caller principal.Principal,
) (stores []*pb.Group) {
	isAtSite := func(group *pb.Group) bool { return group.GetSite() == caller.Site }
	isTarget := func(pending *pb.GroupPlacement) bool { return isAtSite(pending.Group) }
	if !slices.ContainsFunc(stripe.PendingGroups, isTarget) || slices.ContainsFunc(stripe.Groups, isAtSite) {
		return nil
	}
	for _, store := range table.GetSite(caller.Site).GetStores() {
		if store.Name != caller.Name && stripe.Id <= restore.LogIndex && mayKeepGroups(store, restore) {
			stores = append(stores, &pb.Group{Site: caller.Site, Store: store.Name, StoreAddress: store.Address})
		}
	}
	return stores
}

// mayKeepGroups is false for a store without a working disk, and for one that went down after it had reconciled
// its disks with the release of restore.
func mayKeepGroups(store *pb.StorageStore, restore *pb.MetadataRestore) bool {
	return slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool {
		return !disk.Failed && (!store.Down || !restore.IsReleased || disk.UnconfirmedLogIndex != 0)
	})
}
