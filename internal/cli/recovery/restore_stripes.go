package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// storeInventories has the answers of the stores, by NAME@SITE.
type storeInventories map[string]*pb.StoredStripes

func getStoreAddress(group *pb.Group) string { return group.Store + "@" + group.Site }

// findStore returns the member of stores with address NAME@SITE, or nil.
func findStore(stores []*pb.Group, address string) *pb.Group {
	if index := slices.IndexFunc(stores, func(store *pb.Group) bool { return getStoreAddress(store) == address }); index >= 0 {
		return stores[index]
	}
	return nil
}

// collectInventories asks each store of state or of addresses, and returns a group without fragments for each.
// addresses takes precedence, and is by NAME@SITE.
func (s stoppedCore) collectInventories(
	ctx context.Context, state kv.Reader, addresses map[string]string,
) (stores []*pb.Group, _ storeInventories, _ error) {
	table, err := keyspace.LoadSiteTable(state)
	if err != nil {
		return nil, nil, err
	}
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			stores = append(stores, &pb.Group{Site: site.Name, Store: store.Name, StoreAddress: store.Address})
		}
	}
	knownCount := len(stores)
	for name, address := range addresses {
		store := findStore(stores, name)
		if store == nil {
			store = &pb.Group{}
			store.Store, store.Site, _ = strings.Cut(name, "@")
			stores = append(stores, store)
		}
		store.StoreAddress = address
	}
	inventories := s.askStores(ctx, stores)
	for _, store := range stores[knownCount:] {
		if inventories[getStoreAddress(store)] == nil {
			return nil, nil, errcode.New(errcode.Invalid, "--store-address names %q, which is no store of the backup "+
				"and does not answer at %q", getStoreAddress(store), store.StoreAddress)
		}
	}
	return stores, inventories, nil
}

// askStores omits the stores that do not answer.
func (s stoppedCore) askStores(ctx context.Context, stores []*pb.Group) storeInventories {
	inventories := storeInventories{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, group := range stores {
		calls.Go(func() {
			if inventory, err := s.askStore(ctx, transport.GetStoreTarget(group)); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				inventories[getStoreAddress(group)] = inventory
			}
		})
	}
	calls.Wait()
	return inventories
}

func (s stoppedCore) askStore(ctx context.Context, target transport.Target) (*pb.StoredStripes, error) {
	connection, err := s.Dialer.GetConnection(target, "")
	if err != nil {
		return nil, err
	}
	if _, err := probeNode(ctx, connection); err != nil {
		return nil, err
	}
	inventory := &pb.StoredStripes{}
	client := pb.NewStripeWitnessClient(connection)
	err = receiveStream(ctx, client.ListStoredStripes, &pb.Empty{}, func(part *pb.StoredStripes) error {
		inventory.StripeIds, inventory.DiskIds = append(inventory.StripeIds, part.StripeIds...), part.DiskIds
		inventory.ManifestStripeIds = append(inventory.ManifestStripeIds, part.ManifestStripeIds...)
		return nil
	})
	return inventory, err
}

// selectEarlierReleases returns the sorted keys of the stores that run, and whose release cannot list stripes.
func (s stoppedCore) selectEarlierReleases(ctx context.Context, stores map[string]*pb.Group) []string {
	addresses := slices.Sorted(maps.Keys(stores))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			if _, err := s.askStore(ctx, transport.GetStoreTarget(stores[address])); !errcode.IsUnimplemented(err) {
				addresses[i] = ""
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(addresses, func(address string) bool { return address == "" })
}

func hasStripe(inventory *pb.StoredStripes, stripeID uint64) bool {
	_, found := slices.BinarySearch(inventory.GetStripeIds(), stripeID)
	return found
}

func (inventories storeInventories) countHolders(stripeID uint64) (holderCount uint32) {
	for _, inventory := range inventories {
		if hasStripe(inventory, stripeID) {
			holderCount++
		}
	}
	return holderCount
}

// listSilentGroups returns the groups of stripe whose stores have not answered, unless the others can decode it.
func (inventories storeInventories) listSilentGroups(stripe *pb.Stripe) []*pb.Group {
	if inventories.countHolders(stripe.Id) >= stripe.Layout.GetDataGroupCount() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(stripe.Groups), func(group *pb.Group) bool {
		return inventories[getStoreAddress(group)] != nil
	})
}

// listDeletingStores returns the stores whose working disks lack their group of stripe, if that shows the stripe
// to be deleted and not moved by a repair: no store that answers has it, or too few stores can have it.
func (inventories storeInventories) listDeletingStores(stripe *pb.Stripe) []string {
	stores, unknownCount := inventories.listLackingStores(stripe)
	holderCount := inventories.countHolders(stripe.Id)
	if holderCount > 0 && holderCount+unknownCount >= stripe.Layout.GetDataGroupCount() {
		return nil
	}
	return stores
}

// listLackingStores returns the stores whose working disks lack their group of stripe, and the number that cannot tell.
func (inventories storeInventories) listLackingStores(stripe *pb.Stripe) (stores []string, unknownCount uint32) {
	for _, group := range stripe.Groups {
		inventory := inventories[getStoreAddress(group)]
		isListed := func(fragment *pb.Fragment) bool { return slices.Contains(inventory.GetDiskIds(), fragment.DiskId) }
		switch {
		case hasStripe(inventory, stripe.Id):
		case slices.ContainsFunc(group.Fragments, isListed):
			stores = append(stores, getStoreAddress(group))
		default:
			unknownCount++
		}
	}
	return stores, unknownCount
}

// checkStripes returns the reasons to refuse state for its referenced stripes that are deleted, or may be.
func (r *restoration) checkStripes(
	ctx context.Context, state kv.Reader, inventories storeInventories,
) (reasons []string, err error) {
	deletedCount, hasDeleted, unlistedStores := 0, map[string]bool{}, map[string]*pb.Group{}
	err = stripestate.ScanStripes(state, 0, func(stripe *pb.Stripe) error {
		if stripe.ReferenceCount == 0 {
			return nil
		}
		deleting := inventories.listDeletingStores(stripe)
		for _, store := range deleting {
			hasDeleted[store] = true
		}
		if len(deleting) > 0 {
			deletedCount++
		}
		for _, group := range inventories.listSilentGroups(stripe) {
			if r.options.expectsAnswer(r.core.Trust.GetSite(group.Site)) {
				unlistedStores[getStoreAddress(group)] = cmp.Or(findStore(r.stores, getStoreAddress(group)), group)
			}
		}
		return nil
	})
	if deletedCount > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of its stripes have been deleted from %s: restore a later backup, or lose "+
			"their files with --allow-data-loss", deletedCount, strings.Join(slices.Sorted(maps.Keys(hasDeleted)), ", ")))
	}
	earlierStores := r.core.selectEarlierReleases(ctx, unlistedStores)
	return append(reasons, checkUnlistedStores(slices.Sorted(maps.Keys(unlistedStores)), earlierStores)...), err
}

// checkUnlistedStores returns the reasons to refuse the backup for stores that have not listed their stripes, which
// include earlierStores.
func checkUnlistedStores(stores, earlierStores []string) (reasons []string) {
	stores = slices.DeleteFunc(stores, func(store string) bool { return slices.Contains(earlierStores, store) })
	if len(stores) > 0 {
		reasons = append(reasons, fmt.Sprintf("stores that may have deleted its stripes do not answer: start %s, "+
			"pass --store-address NAME@SITE=HOST:PORT for each that has moved or been added since the backup, "+
			"or pass --allow-data-loss", strings.Join(stores, ", ")))
	}
	if len(earlierStores) > 0 {
		reasons = append(reasons, fmt.Sprintf("stores that may have deleted its stripes run a release that cannot "+
			"list them: upgrade %s, or pass --allow-data-loss", strings.Join(earlierStores, ", ")))
	}
	return reasons
}
