package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// A core whose groups are at most maxLiveStaleness old belongs to a working majority.
const maxLiveStaleness = 5 * time.Second

// requireNoMajority fails if another site's core confirms its state with a majority.
func requireNoMajority(witnesses []*witness) error {
	isStale := func(group *pb.ReplicaGroupStatus) bool { return time.Duration(group.StalenessNs) > maxLiveStaleness }
	for _, w := range witnesses {
		if w.status != nil && !slices.ContainsFunc(w.status.Groups, isStale) {
			return errcode.New(errcode.Conflict, "the federation still has a majority, as site %q reports; "+
				"an empty core catches up from it without a restore", w.site)
		}
	}
	return nil
}

// checkHistory refuses a backup whose history newest, the newest directory, does not continue, and otherwise reports
// whether it has such a history. Its log indexes can exceed those of every witness, which then seems to know nothing later.
func (r *restoration) checkHistory(newest *pb.Directory) (isUnknown bool, _ error) {
	backupIndex := r.backupIndexes[raftgroup.Access]
	if !raftgroup.IsUndoneIndex(backupIndex, newest) {
		return false, nil
	}
	if r.options.allowsDataLoss && r.options.allowsUnknownRestrictions {
		return true, nil
	}
	const remedy = "restore a backup of the history that the federation has continued, or discard the copies and " +
		"other changes of that history with --allow-data-loss --allow-unknown-restrictions"
	for _, w := range r.witnesses {
		if raftgroup.IsSameHistory(w.abandonedIndex, backupIndex) {
			return true, errcode.New(errcode.Conflict,
				"the backup was not restored: it follows a restore that was undone, as site %q reports; %s", w.site, remedy)
		}
	}
	return true, errcode.New(errcode.Conflict,
		"the backup was not restored: it follows a restore that no surviving node follows; %s", remedy)
}

// expectsAnswer is false for a site that is nil, lost or ignored.
func (o restoreOptions) expectsAnswer(site *pb.Site) bool {
	return site != nil && site.State != pb.SiteState_SITE_STATE_LOST && !slices.Contains(o.ignoredSites, site.Name)
}

// listSilentSites returns the sites that are neither lost nor ignored, and have not answered in full. A gateway
// answers for its stopped core only if another replica is current, or later metadata may be discarded.
func listSilentSites(directory *pb.Directory, witnesses []*witness, options restoreOptions) (sites []string) {
	acceptsGateways := options.allowsDataLoss || hasCurrentReplica(witnesses)
	hasAnswered, hasFailed := map[string]bool{}, map[string]bool{}
	for _, w := range witnesses {
		isCore := w.status != nil || w.newestBackup != nil
		hasAnswered[w.site] = hasAnswered[w.site] || isCore || acceptsGateways
		hasFailed[w.site] = hasFailed[w.site] || w.failure != nil
	}
	for _, site := range directory.GetSites() {
		if options.expectsAnswer(site) && (!hasAnswered[site.Name] || hasFailed[site.Name]) {
			sites = append(sites, site.Name)
		}
	}
	return sites
}

// getKnownIndex returns a log index of the newest history that a witness has followed.
func getKnownIndex(witnesses []*witness) (index uint64) {
	for _, w := range witnesses {
		index = max(index, w.directoryVersion)
	}
	return index
}

// getUsedIndex is getKnownIndex, but also counts the restores that were undone. The generations of their credentials
// must lie among the indexes that the new history skips.
func getUsedIndex(witnesses []*witness) uint64 {
	index := getKnownIndex(witnesses)
	for _, w := range witnesses {
		index = max(index, w.abandonedIndex)
	}
	return index
}

// hasCurrentReplica reports whether a replica is known to have every committed entry.
func hasCurrentReplica(witnesses []*witness) bool {
	newest := findNewestReplica(witnesses)
	return newest != nil && !mayMissMajority(witnesses, newest.directory.GetVoters())
}

// findNewestReplica returns the witness of a replica with the newest directory and the last entries that any witness
// has seen, or nil.
func findNewestReplica(witnesses []*witness) *witness {
	knownIndex := getKnownIndex(witnesses)
	var lastIndexes backup.Indexes
	for _, w := range witnesses {
		for group, index := range w.committedIndexes {
			if raftgroup.IsSameHistory(index, knownIndex) {
				lastIndexes[group] = max(lastIndexes[group], index)
			}
		}
	}
	for _, w := range witnesses {
		isNewest := w.replica != nil && w.directoryVersion == knownIndex
		for group, index := range lastIndexes {
			isNewest = isNewest && w.replica.extracts[group].Index >= index
		}
		if isNewest {
			return w
		}
	}
	return nil
}

// mayMissMajority reports whether a majority of voters may have committed entries of which no witness knows. A voter's
// entries are known from its replica, or from a gateway that has watched its core and has not restarted since.
func mayMissMajority(witnesses []*witness, voters []string) bool {
	knownIndex := getKnownIndex(witnesses)
	isUnknown := func(index uint64) bool { return index == 0 || !raftgroup.IsSameHistory(index, knownIndex) }
	unknownVoters := slices.DeleteFunc(slices.Clone(voters), func(voter string) bool {
		return slices.ContainsFunc(witnesses, func(w *witness) bool {
			return w.site == voter &&
				(w.replica != nil && w.directoryVersion == knownIndex ||
					!w.wasPaused && !slices.ContainsFunc(w.committedIndexes[:], isUnknown))
		})
	})
	return 2*len(unknownVoters) > len(voters)
}

// listBetterSources describes the running cores, and the cores' own backups, that are ahead of indexes.
func listBetterSources(witnesses []*witness, indexes backup.Indexes) (sources []string) {
	isAhead := func(group *pb.ReplicaGroupStatus) bool {
		return int(group.Group) < len(indexes) && group.AppliedIndex > indexes[group.Group]
	}
	for _, w := range witnesses {
		if slices.ContainsFunc(w.status.GetGroups(), isAhead) {
			sources = append(sources, "the running core of "+w.site)
		} else if w.newestBackup.GetAccessIndex() > indexes[raftgroup.Access] ||
			w.newestBackup.GetDurabilityIndex() > indexes[raftgroup.Durability] {
			sources = append(sources, fmt.Sprintf("the backup %q of the core of %s", w.newestBackup.Path, w.site))
		}
	}
	return sources
}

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
	table, err := durability.LoadSiteTable(state)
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
	err = durability.ScanStripes(state, 0, func(stripe *pb.Stripe) error {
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

// findBetterResetReplica returns the path of the newest reset replica that has saved more than state, or "".
func (r *restoration) findBetterResetReplica(state kv.Reader) (string, error) {
	for _, later := range slices.Backward(r.listLaterReplicas(raftgroup.Durability)) {
		if later.resetPath == "" {
			continue
		}
		hasSaves := false
		err := consensus.ReadResetReplica(r.core.replica, later.resetPath, raftgroup.Durability,
			func(laterState kv.Reader, _ uint64) (err error) {
				hasSaves, err = durability.HasLaterSaves(state, laterState)
				return err
			})
		if err != nil || hasSaves {
			return later.resetPath, err
		}
	}
	return "", nil
}

// checkBackup names every reason for a refusal at once. state is the adapted durability group, and betterPath the
// result of findBetterResetReplica.
func (r *restoration) checkBackup(
	ctx context.Context, state kv.Reader, inventories storeInventories, betterPath string,
) error {
	var reasons []string
	if !r.options.allowsDataLoss {
		if sources := listBetterSources(r.witnesses, r.backupIndexes); len(sources) > 0 {
			reasons = append(reasons, fmt.Sprintf("later metadata is in %s: restore that instead ('fedstore core backup "+
				"--allow-stale' copies a running core), or discard it with --allow-data-loss", strings.Join(sources, ", ")))
		}
		if betterPath != "" {
			reasons = append(reasons, fmt.Sprintf("the reset replica of the core of %s has later copies: restore %q "+
				"instead, or discard them with --allow-data-loss", r.core.Config.Site, betterPath))
		}
		stripeReasons, err := r.checkStripes(ctx, state, inventories)
		if err != nil {
			return err
		}
		reasons = append(reasons, stripeReasons...)
	}
	if sites := listSilentSites(r.core.Trust.GetDirectory(), r.witnesses, r.options); len(sites) > 0 {
		reasons = append(reasons, fmt.Sprintf("sites that may have later metadata do not answer: start their nodes, "+
			"or pass --without-site %s if they are gone for good", strings.Join(sites, ",")))
	}
	if !r.options.allowsUnknownRestrictions && !hasCurrentReplica(r.witnesses) {
		reasons = append(reasons, "no replica that was current at the failure is readable, or too few voters can "+
			"confirm one, so later "+
			unknownRestrictions+" may be undone, and a stopped core may have later copies: "+
			"start every surviving core, or pass --allow-unknown-restrictions")
	} else if !r.options.allowsUnknownRestrictions && r.hasUnknownRestrictions {
		reasons = append(reasons, "the surviving replicas follow a restore that had no current replica, so later "+
			unknownRestrictions+" may be undone: pass --allow-unknown-restrictions")
	}
	if len(reasons) > 0 {
		return errcode.New(errcode.Conflict, "the backup was not restored: %s", strings.Join(reasons, "; "))
	}
	return nil
}
