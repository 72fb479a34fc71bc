package contentstate

import (
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// deleteStripe removes a reservation, or a manifest with no reference, and queues its fragments for deletion.
func (t *Transaction) deleteStripe(stripe *pb.Stripe) error {
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err != nil {
		return err
	}
	if err := t.AbortRepairs(stripe, fragmentBytes); err != nil {
		return err
	}
	if err := t.AddLayoutUsage(stripe, -1); err != nil {
		return err
	}
	if err := stripestate.AddKeyUsage(t.Header, stripe, -1); err != nil {
		return err
	}
	if err := usagestate.RemoveStripe(t.GetKeyspace(), stripe); err != nil {
		return err
	}
	if stripe.State == pb.StripeState_STRIPE_STATE_RESERVED {
		t.Header.ReservedStripeCount--
	} else {
		t.Header.CommittedStripeCount--
		if err := t.UnindexStripe(stripe); err != nil {
			return err
		}
	}
	firstRetired := len(stripe.RetiredGroups)
	for groupIndex, group := range stripe.Groups {
		t.RetireGroup(stripe, uint32(groupIndex), group, fragmentBytes)
	}
	if err := t.QueueDeletions(stripe.Id, stripe.RetiredGroups[firstRetired:]); err != nil {
		return err
	}
	if err := t.saveDeletedStripe(stripe); err != nil {
		return err
	}
	for _, prefix := range []byte{keyspace.PrefixStripe, keyspace.PrefixHashes, keyspace.PrefixItems} {
		if err := t.DeleteKey(keyspace.EncodeKey(prefix, stripe.Id)); err != nil {
			return err
		}
	}
	return t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixSessionStripe, stripe.SessionId, stripe.Id))
}

// ConfirmDeletions dequeues deletions, which makes their disks and sites eligible for the stripe again.
func (t *Transaction) ConfirmDeletions(command *pb.ConfirmDeletionsCommand) error {
	store := t.Table.GetStore(command.Site, command.Store)
	if store == nil {
		return errcode.New(errcode.NotFound, "store %q of site %q is not registered", command.Store, command.Site)
	}
	if len(command.Deletions) > stripestate.MaxDeletionBatchSize {
		return errcode.New(errcode.Invalid, "a confirmation has %d deletions; the maximum is %d", len(command.Deletions), stripestate.MaxDeletionBatchSize)
	}
	if err := t.dequeueDeletions(command.Site, store, command.Deletions); err != nil {
		return err
	}
	return t.confirmFormerDeletions(command)
}

func (t *Transaction) dequeueDeletions(site string, store *pb.StorageStore, deletions []*pb.FragmentDeletion) error {
	confirmedByStripe := map[uint64][]*pb.FragmentDeletion{}
	for _, deletion := range deletions {
		key, queued := keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.Id), deletion.DiskId, deletion.StripeId, deletion.Generation), &pb.FragmentDeletion{}
		found, err := kv.GetMessage(t.Tx, key, queued)
		if err != nil {
			return err
		}
		// The log index distinguishes a delayed duplicate from a later retirement of the same fragment.
		if found && queued.LogIndex == deletion.LogIndex {
			confirmedByStripe[deletion.StripeId] = append(confirmedByStripe[deletion.StripeId], deletion)
			if err := t.DeleteKey(key); err != nil {
				return err
			}
		}
	}
	for _, stripeID := range slices.Sorted(maps.Keys(confirmedByStripe)) {
		stripe, err := stripestate.GetStripeWithoutHashes(t.Tx, stripeID)
		if err != nil {
			return err
		}
		if stripe == nil {
			if err := t.updateDeletedStripe(stripeID, site); err != nil {
				return err
			}
			continue
		}
		stripe.RetiredGroups = slices.DeleteFunc(stripe.RetiredGroups, func(retired *pb.GroupPlacement) bool {
			return retired.Group.Site == site && retired.Group.Store == store.Name && clearConfirmedFragments(retired, confirmedByStripe[stripeID])
		})
		if err := t.SaveStripe(stripe); err != nil {
			return err
		}
	}
	return nil
}

// clearConfirmedFragments zeroes the disks of retired that deletions name, and reports whether none is left.
func clearConfirmedFragments(retired *pb.GroupPlacement, deletions []*pb.FragmentDeletion) bool {
	allConfirmed := true
	for _, fragment := range retired.Group.Fragments {
		for _, deletion := range deletions {
			if deletion.DiskId == fragment.DiskId && deletion.Generation == retired.Group.Generation {
				fragment.DiskId = 0
			}
		}
		allConfirmed = allConfirmed && fragment.DiskId == 0
	}
	return allConfirmed
}

// confirmFormerDeletions dequeues those of deletions that other stores of the site have queued for disks which they no
// longer have.
func (t *Transaction) confirmFormerDeletions(command *pb.ConfirmDeletionsCommand) error {
	for _, store := range t.Table.GetSite(command.Site).Stores {
		if store.Name == command.Store || t.Entry.Version < version.V3 {
			continue
		}
		deletions := slices.DeleteFunc(slices.Clone(command.Deletions), func(deletion *pb.FragmentDeletion) bool {
			return placement.GetDisk(store, deletion.DiskId) != nil
		})
		if err := t.dequeueDeletions(command.Site, store, deletions); err != nil {
			return err
		}
	}
	return nil
}
