package durability

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// MaxDeletionBatchSize bounds a listing and a confirmation of deletions, to about 160 KiB.
const MaxDeletionBatchSize = 4096

// retireGroup returns the pledge of the fragments of group and adds them to the retired groups of
// stripe. It writes nothing: the caller passes the new retired groups to queueDeletions.
func (t *transaction) retireGroup(stripe *pb.Stripe, groupIndex uint32, group *pb.Group, fragmentBytes uint64) {
	if placement.GetGroupBytes(group, fragmentBytes) == 0 {
		return
	}
	t.table.AddUsage(group, -int64(fragmentBytes))
	t.changedSites[group.Site] = true
	stripe.RetiredGroups = append(stripe.RetiredGroups, &pb.GroupPlacement{GroupIndex: groupIndex, Group: newPlacement(group, group.Generation), LogIndex: t.entry.Index})
}

func (t *transaction) queueDeletions(stripeID uint64, retiredGroups []*pb.GroupPlacement) error {
	if t.keepsFragments {
		return nil
	}
	for _, retired := range retiredGroups {
		store := t.table.GetStore(retired.Group.Site, retired.Group.Store)
		for fragmentIndex, fragment := range retired.Group.Fragments {
			if placement.GetDisk(store, fragment.DiskId) == nil {
				continue
			}
			deletion := &pb.FragmentDeletion{GroupIndex: retired.GroupIndex, FragmentIndex: uint32(fragmentIndex), LogIndex: retired.LogIndex}
			if err := t.setMessage(encodeKey(prefixDeletion, uint64(store.Id), fragment.DiskId, stripeID, retired.Group.Generation), deletion); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteStripe removes a reservation, or a manifest with no reference, and queues its fragments for deletion.
func (t *transaction) deleteStripe(stripe *pb.Stripe) error {
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err != nil {
		return err
	}
	if err := t.abortRepairs(stripe, fragmentBytes); err != nil {
		return err
	}
	if err := t.addLayoutUsage(stripe, -1); err != nil {
		return err
	}
	if err := addKeyUsage(t.header, stripe, -1); err != nil {
		return err
	}
	if stripe.State == pb.StripeState_STRIPE_STATE_RESERVED {
		t.header.ReservedStripeCount--
	} else {
		t.header.CommittedStripeCount--
		if err := t.unindexStripe(stripe); err != nil {
			return err
		}
	}
	firstRetired := len(stripe.RetiredGroups)
	for groupIndex, group := range stripe.Groups {
		t.retireGroup(stripe, uint32(groupIndex), group, fragmentBytes)
	}
	if err := t.queueDeletions(stripe.Id, stripe.RetiredGroups[firstRetired:]); err != nil {
		return err
	}
	if err := t.saveDeletedStripe(stripe); err != nil {
		return err
	}
	for _, prefix := range []byte{prefixStripe, prefixHashes, prefixItems} {
		if err := t.deleteKey(encodeKey(prefix, stripe.Id)); err != nil {
			return err
		}
	}
	return t.deleteKey(encodeKey(prefixSessionStripe, stripe.SessionId, stripe.Id))
}

// ListDeletions returns up to maxCount queued deletions of the working disks of store.
func ListDeletions(reader kv.Reader, store *pb.StorageStore, maxCount int) ([]*pb.FragmentDeletion, error) {
	return listDeletionsAfter(reader, store, nil, maxCount)
}

// listDeletionsAfter is ListDeletions for pb.ListDeletionsRequest.AfterStripeIds.
func listDeletionsAfter(
	reader kv.Reader, store *pb.StorageStore, afterStripeIDs map[uint64]uint64, maxCount int,
) ([]*pb.FragmentDeletion, error) {
	storePrefix := encodeKey(prefixDeletion, uint64(store.GetId()))
	iterator, err := reader.NewIterator(storePrefix, kv.GetPrefixEnd(storePrefix))
	if err != nil {
		return nil, err
	}
	var deletions []*pb.FragmentDeletion
	// Each disk gets an equal part of the batch, so that the store can use all of them at once.
	maxCountPerDisk := max(1, maxCount/max(1, len(store.GetDisks())))
	diskDeletionCount := 0
	for valid := iterator.First(); valid && len(deletions) < maxCount; {
		key := iterator.Key()
		deletion := &pb.FragmentDeletion{}
		if err := proto.Unmarshal(iterator.Value(), deletion); err != nil {
			_ = iterator.Close()
			return nil, fmt.Errorf("decode deletion with key %q: %w", key, err)
		}
		deletion.DiskId, deletion.StripeId, deletion.Generation = decodeNumber(key, 1), decodeNumber(key, 2), decodeNumber(key, 3)
		if len(deletions) > 0 && deletions[len(deletions)-1].DiskId != deletion.DiskId {
			diskDeletionCount = 0
		}
		if disk := placement.GetDisk(store, deletion.DiskId); disk == nil || disk.Failed || diskDeletionCount == maxCountPerDisk {
			valid = iterator.SeekGE(kv.GetPrefixEnd(encodeKey(prefixDeletion, uint64(store.GetId()), deletion.DiskId)))
			continue
		}
		if afterID, hasCursor := afterStripeIDs[deletion.DiskId]; hasCursor && deletion.StripeId <= afterID {
			valid = iterator.SeekGE(kv.GetPrefixEnd(encodeKey(prefixDeletion, uint64(store.GetId()), deletion.DiskId, afterID)))
			continue
		}
		deletions = append(deletions, deletion)
		diskDeletionCount++
		valid = iterator.Next()
	}
	return deletions, iterator.Close()
}

// confirmDeletions dequeues deletions, which makes their disks and sites eligible for the stripe again.
func (t *transaction) confirmDeletions(command *pb.ConfirmDeletionsCommand) error {
	store := t.table.GetStore(command.Site, command.Store)
	if store == nil {
		return errcode.New(errcode.NotFound, "store %q of site %q is not registered", command.Store, command.Site)
	}
	if len(command.Deletions) > MaxDeletionBatchSize {
		return errcode.New(errcode.Invalid, "a confirmation has %d deletions; the maximum is %d", len(command.Deletions), MaxDeletionBatchSize)
	}
	if err := t.dequeueDeletions(command.Site, store, command.Deletions); err != nil {
		return err
	}
	return t.confirmFormerDeletions(command)
}

func (t *transaction) dequeueDeletions(site string, store *pb.StorageStore, deletions []*pb.FragmentDeletion) error {
	confirmedByStripe := map[uint64][]*pb.FragmentDeletion{}
	for _, deletion := range deletions {
		key, queued := encodeKey(prefixDeletion, uint64(store.Id), deletion.DiskId, deletion.StripeId, deletion.Generation), &pb.FragmentDeletion{}
		found, err := kv.GetMessage(t.tx, key, queued)
		if err != nil {
			return err
		}
		// The log index distinguishes a delayed duplicate from a later retirement of the same fragment.
		if found && queued.LogIndex == deletion.LogIndex {
			confirmedByStripe[deletion.StripeId] = append(confirmedByStripe[deletion.StripeId], deletion)
			if err := t.deleteKey(key); err != nil {
				return err
			}
		}
	}
	for _, stripeID := range slices.Sorted(maps.Keys(confirmedByStripe)) {
		stripe, err := GetStripeWithoutHashes(t.tx, stripeID)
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
		if err := t.saveStripe(stripe); err != nil {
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
