package recovery

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// recoverTargets finds the files that compactions have moved out of the backup's stripes.
func (s stoppedCore) recoverTargets(
	ctx context.Context, tx kv.Writer, entry kv.LogEntry, stores []*pb.Group, inventories storeInventories,
	restoredRegistry *pb.SiteRegistry,
) error {
	// sourceHolderCounts has the stripes that may be deleted, with 0 for those that have too few holders to decode.
	sourceHolderCounts := map[uint64]uint32{}
	holdersByTarget := map[uint64][]*pb.Group{}
	for _, store := range stores {
		for _, stripeID := range inventories[getStoreAddress(store)].GetManifestStripeIds() {
			holdersByTarget[stripeID] = append(holdersByTarget[stripeID], store)
		}
	}
	err := stripestate.ScanStripes(tx, 0, func(stripe *pb.Stripe) error {
		delete(holdersByTarget, stripe.Id)
		if stripe.ReferenceCount > 0 && inventories.countHolders(stripe.Id) < stripe.Layout.GetDataGroupCount() {
			sourceHolderCounts[stripe.Id] = 0
		} else if stripe.ReferenceCount > 0 && inventories.mayBeDeleted(stripe) {
			sourceHolderCounts[stripe.Id] = inventories.countHolders(stripe.Id)
		}
		return nil
	})
	if err != nil || len(sourceHolderCounts) == 0 || len(holdersByTarget) == 0 {
		return err
	}
	recovery, err := contentstate.NewTargetRecovery(tx, entry, slices.Sorted(maps.Keys(sourceHolderCounts)))
	if err != nil {
		return err
	}
	recovery.Sites = s.Trust.GetRegistry().GetSites()
	// The newest goes first, because the deletion of an older target with the same bytes may have begun.
	for _, stripeID := range slices.Backward(slices.Sorted(maps.Keys(holdersByTarget))) {
		manifest := s.findManifestCopy(ctx, stripeID, holdersByTarget[stripeID])
		if manifest == nil {
			continue
		}
		laterStores := slices.DeleteFunc(slices.Clone(manifest.Stripe.Groups), func(group *pb.Group) bool {
			return findStore(stores, getStoreAddress(group)) != nil
		})
		maps.Copy(inventories, s.askStores(ctx, laterStores))
		stores = slices.Concat(stores, laterStores)
		if len(inventories.listDeletingStores(manifest.Stripe)) > 0 {
			continue
		}
		readable := inventories.selectMembers(restoredRegistry)
		replacesSource := func(sourceID uint64) bool {
			return readable.isTargetBetter(manifest.Stripe, sourceHolderCounts[sourceID])
		}
		if err := recovery.AddTarget(manifest, replacesSource); err != nil {
			return err
		}
	}
	return recovery.ReplaceBlobs()
}

// selectMembers omits the stores of the sites that registry lacks or has lost, which are not read.
func (inventories storeInventories) selectMembers(registry *pb.SiteRegistry) storeInventories {
	members := maps.Clone(inventories)
	maps.DeleteFunc(members, func(address string, _ *pb.StoredStripes) bool {
		_, site, _ := strings.Cut(address, "@")
		member := membership.FindSite(registry, site)
		return member == nil || member.State == pb.SiteState_SITE_STATE_LOST
	})
	return members
}

// mayBeDeleted reports whether stripe has fewer holders than groups, and a store lacks it on a working disk. A holder
// may then have only the fragment of a disk that was absent during the deletion.
func (inventories storeInventories) mayBeDeleted(stripe *pb.Stripe) bool {
	stores, _ := inventories.listLackingStores(stripe)
	return len(stores) > 0 && int(inventories.countHolders(stripe.Id)) < len(stripe.Groups)
}

// isTargetBetter compares target with a source that may be deleted. sourceHolderCount is 0 if that cannot be decoded.
func (inventories storeInventories) isTargetBetter(target *pb.Stripe, sourceHolderCount uint32) bool {
	holderCount := inventories.countHolders(target.Id)
	return sourceHolderCount == 0 || holderCount >= target.Layout.GetDataGroupCount() &&
		(holderCount > sourceHolderCount || !inventories.mayBeDeleted(target))
}

// findManifestCopy returns nil if none of stores answers with the copy.
func (s stoppedCore) findManifestCopy(ctx context.Context, stripeID uint64, stores []*pb.Group) *pb.ManifestCopy {
	for _, store := range stores {
		connection, err := s.Dialer.GetConnection(transport.GetStoreTarget(store), "")
		if err != nil {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, diskReadTimeout)
		manifest, _ := pb.NewStripeWitnessClient(connection).
			GetManifestCopy(callContext, &pb.GetManifestCopyRequest{StripeId: stripeID})
		cancel()
		if manifest.GetStripe().GetId() == stripeID {
			return manifest
		}
	}
	return nil
}
