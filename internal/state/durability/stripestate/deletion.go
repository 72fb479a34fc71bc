package stripestate

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// MaxDeletionBatchSize bounds a listing and a confirmation of deletions, to about 160 KiB.
const MaxDeletionBatchSize = 4096

// RetireGroup returns the pledge of the fragments of group and adds them to the retired groups of
// stripe. It writes nothing: the caller passes the new retired groups to QueueDeletions.
func (t *Transaction) RetireGroup(stripe *pb.Stripe, groupIndex uint32, group *pb.Group, fragmentBytes uint64) {
	if placement.GetGroupBytes(group, fragmentBytes) == 0 {
		return
	}
	t.Table.AddUsage(group, -int64(fragmentBytes))
	t.ChangedSites[group.Site] = true
	stripe.RetiredGroups = append(stripe.RetiredGroups, &pb.GroupPlacement{GroupIndex: groupIndex, Group: NewPlacement(group, group.Generation), LogIndex: t.Entry.Index})
}

func (t *Transaction) QueueDeletions(stripeID uint64, retiredGroups []*pb.GroupPlacement) error {
	if t.KeepsFragments {
		return nil
	}
	for _, retired := range retiredGroups {
		store := t.Table.GetStore(retired.Group.Site, retired.Group.Store)
		for fragmentIndex, fragment := range retired.Group.Fragments {
			if placement.GetDisk(store, fragment.DiskId) == nil {
				continue
			}
			deletion := &pb.FragmentDeletion{GroupIndex: retired.GroupIndex, FragmentIndex: uint32(fragmentIndex), LogIndex: retired.LogIndex}
			if err := t.SetMessage(keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.Id), fragment.DiskId, stripeID, retired.Group.Generation), deletion); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListDeletions returns up to maxCount queued deletions of the working disks of store.
func ListDeletions(reader kv.Reader, store *pb.StorageStore, maxCount int) ([]*pb.FragmentDeletion, error) {
	return listDeletionsAfter(reader, store, nil, maxCount)
}

// listDeletionsAfter is ListDeletions for pb.ListDeletionsRequest.AfterStripeIds.
func listDeletionsAfter(
	reader kv.Reader, store *pb.StorageStore, afterStripeIDs map[uint64]uint64, maxCount int,
) ([]*pb.FragmentDeletion, error) {
	storePrefix := keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.GetId()))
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
		deletion.DiskId, deletion.StripeId, deletion.Generation = keyspace.DecodeNumber(key, 1), keyspace.DecodeNumber(key, 2), keyspace.DecodeNumber(key, 3)
		if len(deletions) > 0 && deletions[len(deletions)-1].DiskId != deletion.DiskId {
			diskDeletionCount = 0
		}
		if disk := placement.GetDisk(store, deletion.DiskId); disk == nil || disk.Failed || diskDeletionCount == maxCountPerDisk {
			valid = iterator.SeekGE(kv.GetPrefixEnd(keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.GetId()), deletion.DiskId)))
			continue
		}
		if afterID, hasCursor := afterStripeIDs[deletion.DiskId]; hasCursor && deletion.StripeId <= afterID {
			valid = iterator.SeekGE(kv.GetPrefixEnd(keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.GetId()), deletion.DiskId, afterID)))
			continue
		}
		deletions = append(deletions, deletion)
		diskDeletionCount++
		valid = iterator.Next()
	}
	return deletions, iterator.Close()
}
