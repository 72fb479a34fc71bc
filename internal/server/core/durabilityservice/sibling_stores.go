package durabilityservice

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// listSiblingStores returns, if caller is the target of a repair of stripe, the other stores of its site that may
// keep a group of it without the manifest's knowledge.
func listSiblingStores(table *durability.SiteTable, stripe *pb.Stripe, caller principal.Principal) (stores []*pb.Group) {
	isAtSite := func(group *pb.Group) bool { return group.GetSite() == caller.Site }
	isTarget := func(pending *pb.GroupPlacement) bool { return isAtSite(pending.Group) }
	if !slices.ContainsFunc(stripe.PendingGroups, isTarget) || slices.ContainsFunc(stripe.Groups, isAtSite) {
		return nil
	}
	for _, store := range table.GetSite(caller.Site).GetStores() {
		if store.Name != caller.Name && !placement.IsStoreLost(store) {
			stores = append(stores, &pb.Group{Site: caller.Site, Store: store.Name, StoreAddress: store.Address})
		}
	}
	return stores
}
