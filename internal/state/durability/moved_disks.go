package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// forgetMovedDisks drops a disk from its former store once no fragment is placed there, and another
// store of site has it working. That store's reconciliation replaces the queued deletions.
func (t *transaction) forgetMovedDisks(site *pb.StorageSite) error {
	if len(site.Stores) < 2 || t.entry.Version < version.Hashed {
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
			prefix := encodeKey(prefixDeletion, uint64(store.Id), disk.Id)
			if err := t.tx.DeleteRange(prefix, kv.GetPrefixEnd(prefix)); err != nil {
				return err
			}
		}
		store.Disks = kept
	}
	return nil
}
