package recovery

import (
	"context"
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// recoverTargets finds the files that compactions have moved out of the backup's stripes.
func (s stoppedCore) recoverTargets(
	ctx context.Context, tx kv.Writer, entry kv.LogEntry, stores []*pb.Group, inventories storeInventories,
) error {
	var deletedIDs []uint64
	holdersByTarget := map[uint64][]*pb.Group{}
	for _, store := range stores {
		for _, stripeID := range inventories[getStoreAddress(store)].GetManifestStripeIds() {
			holdersByTarget[stripeID] = append(holdersByTarget[stripeID], store)
		}
	}
	err := durability.ScanStripes(tx, 0, func(stripe *pb.Stripe) error {
		delete(holdersByTarget, stripe.Id)
		if stripe.ReferenceCount > 0 && inventories.countHolders(stripe.Id) < stripe.Layout.GetDataGroupCount() {
			deletedIDs = append(deletedIDs, stripe.Id)
		}
		return nil
	})
	if err != nil || len(deletedIDs) == 0 || len(holdersByTarget) == 0 {
		return err
	}
	recovery, err := durability.NewTargetRecovery(tx, entry, deletedIDs)
	if err != nil {
		return err
	}
	// The newest goes first, because the deletion of an older target with the same bytes may have begun.
	for _, stripeID := range slices.Backward(slices.Sorted(maps.Keys(holdersByTarget))) {
		manifest := s.findManifestCopy(ctx, stripeID, holdersByTarget[stripeID])
		if manifest == nil || len(inventories.listDeletingStores(manifest.Stripe)) > 0 {
			continue
		}
		if err := recovery.AddTarget(manifest); err != nil {
			return err
		}
	}
	return nil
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
