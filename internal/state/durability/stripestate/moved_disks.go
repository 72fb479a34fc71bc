package stripestate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// forgetMovedDisks drops a disk from its former store once no fragment is placed there, and another
// store of site has it working.
func (t *Transaction) forgetMovedDisks(site *pb.StorageSite) error {
	if len(site.Stores) < 2 || t.Entry.Version < version.V2 {
		return nil
	}
	isWorking := func(store *pb.StorageStore, diskID uint64) bool {
		disk := placement.GetDisk(store, diskID)
		return !store.Down && disk != nil && !disk.Failed
	}
	for _, store := range site.Stores {
		var kept []*pb.StorageDisk
		for _, disk := range store.Disks {
			isMoved := disk.UsedBytes == 0 && (store.Down || disk.Failed) &&
				slices.ContainsFunc(site.Stores, func(other *pb.StorageStore) bool { return isWorking(other, disk.Id) })
			if !isMoved {
				kept = append(kept, disk)
				continue
			}
			if err := t.dropDeletionsBeforeFenced(store, disk); err != nil {
				return err
			}
		}
		store.Disks = kept
	}
	return nil
}

// dropDeletionsBeforeFenced follows the departure of disk from store. From version.V3 on, its deletions stay
// queued until the store that has the disk confirms them, or an administrator attests its erasure.
func (t *Transaction) dropDeletionsBeforeFenced(store *pb.StorageStore, disk *pb.StorageDisk) error {
	if t.Entry.Version >= version.V3 {
		return nil
	}
	prefix := keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.Id), disk.Id)
	return t.Tx.DeleteRange(prefix, kv.GetPrefixEnd(prefix))
}

// ListFormerDeletions returns up to maxCount deletions of the working ones of disks that are queued at stores of site
// which no longer have them.
func ListFormerDeletions(
	reader kv.Reader, site *pb.StorageSite, disks []*pb.StorageDisk, afterStripeIDs map[uint64]uint64, maxCount int,
) (deletions []*pb.FragmentDeletion, _ error) {
	for _, store := range site.GetStores() {
		former := &pb.StorageStore{Id: store.Id, Disks: slices.DeleteFunc(slices.Clone(disks),
			func(disk *pb.StorageDisk) bool { return placement.GetDisk(store, disk.Id) != nil })}
		if len(former.Disks) == 0 {
			continue
		}
		listed, err := listDeletionsAfter(reader, former, afterStripeIDs, maxCount-len(deletions))
		if err != nil {
			return nil, err
		}
		deletions = append(deletions, listed...)
	}
	return deletions, nil
}

// ListStoreDeletions returns up to maxCount deletions for store to execute: its own, or else those that its disks
// have brought from other stores of site.
func ListStoreDeletions(
	reader kv.Reader, site *pb.StorageSite, store *pb.StorageStore, maxCount int,
) ([]*pb.FragmentDeletion, error) {
	return ListStoreDeletionsAfter(reader, site, store, nil, maxCount)
}

// ListStoreDeletionsAfter is ListStoreDeletions for pb.ListDeletionsRequest.AfterStripeIds.
func ListStoreDeletionsAfter(
	reader kv.Reader, site *pb.StorageSite, store *pb.StorageStore, afterStripeIDs map[uint64]uint64, maxCount int,
) ([]*pb.FragmentDeletion, error) {
	if deletions, err := listDeletionsAfter(reader, store, afterStripeIDs, maxCount); len(deletions) > 0 || err != nil {
		return deletions, err
	}
	return ListFormerDeletions(reader, site, store.GetDisks(), afterStripeIDs, maxCount)
}

// CanConfirmDeletions reports whether the disk works in store or, if it has left that, in another store of site.
func CanConfirmDeletions(site *pb.StorageSite, store *pb.StorageStore, diskID uint64) bool {
	if disk := placement.GetDisk(store, diskID); disk != nil {
		return !disk.Failed
	}
	return slices.ContainsFunc(site.GetStores(), func(other *pb.StorageStore) bool {
		disk := placement.GetDisk(other, diskID)
		return disk != nil && !disk.Failed
	})
}

// PlanErasureConfirmation returns the command that confirms the next deletions of a disk of site, or nil if none is
// left. The disk must be removed, or evacuated at a store that is offline.
func PlanErasureConfirmation(reader kv.Reader, site *pb.StorageSite, diskID uint64) (*pb.DurabilityCommand, error) {
	for _, store := range site.GetStores() {
		disk := placement.GetDisk(store, diskID)
		if disk.GetEvacuating() && !disk.Failed && disk.UsedBytes == 0 && !placement.IsStoreOnline(site, store) {
			deletions, err := ListDeletions(reader, &pb.StorageStore{Id: store.Id, Disks: []*pb.StorageDisk{disk}}, MaxDeletionBatchSize)
			return newConfirmation(site, store, deletions), err
		}
	}
	storeIndex := slices.IndexFunc(site.GetStores(), func(store *pb.StorageStore) bool {
		return placement.IsDiskRemoved(store, diskID)
	})
	if storeIndex < 0 || placement.ListDiskIDs(site)[diskID] {
		return nil, errcode.New(errcode.Conflict, "disk %d of site %q is not removed", diskID, site.GetName())
	}
	deletions, err := ListFormerDeletions(reader, site, []*pb.StorageDisk{{Id: diskID}}, nil, MaxDeletionBatchSize)
	return newConfirmation(site, site.Stores[storeIndex], deletions), err
}

// newConfirmation returns nil for no deletions.
func newConfirmation(site *pb.StorageSite, store *pb.StorageStore, deletions []*pb.FragmentDeletion) *pb.DurabilityCommand {
	if len(deletions) == 0 {
		return nil
	}
	command := &pb.ConfirmDeletionsCommand{Site: site.Name, Store: store.Name, Deletions: deletions}
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ConfirmDeletions{ConfirmDeletions: command}}
}
