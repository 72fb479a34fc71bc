package durability

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// CarryOverStores gives the backup in tx the removals of disks, their cancellations, and the declared losses of stores
// of the newest of laterStates, which are ahead of it and ordered oldest first. It describes the changes,
// and follows PrepareRestore.
func CarryOverStores(tx kv.Writer, entry kv.LogEntry, laterStates []kv.Reader) (changes []string, _ error) {
	t, err := beginTransaction(tx, entry)
	if err != nil {
		return nil, err
	}
	newest, err := findNewestStateWithSites(laterStates)
	if newest == nil {
		return nil, err
	}
	laterTable, err := LoadSiteTable(newest)
	laterHeader, headerError := GetHeader(newest)
	if err := errors.Join(err, headerError); err != nil {
		return nil, err
	}
	// A history that stems from an earlier backup may lack a removal that nobody has cancelled.
	backupIndex := GetLastRestore(t.header.Restores).GetBackupLogIndex()
	continuesBackup := !slices.ContainsFunc(laterHeader.Restores, func(restore *pb.MetadataRestore) bool {
		return restore.BackupLogIndex < backupIndex && backupIndex < restore.LogIndex
	})
	for _, laterSite := range laterTable.Sites {
		if t.table.GetSite(laterSite.Name) == nil {
			continue
		}
		for _, later := range laterSite.Stores {
			storeChanges, err := t.carryOverStore(t.editSite(laterSite.Name), later, continuesBackup)
			if err != nil {
				return nil, err
			}
			changes = append(changes, storeChanges...)
		}
	}
	return changes, t.flushTable()
}

// findNewestStateWithSites skips the states without sites, which cores of earlier releases send. It may return nil.
func findNewestStateWithSites(states []kv.Reader) (kv.Reader, error) {
	for _, state := range slices.Backward(states) {
		if hasSites, err := hasPrefix(state, encodeKey(prefixSite)); err != nil {
			return nil, err
		} else if hasSites {
			return state, nil
		}
	}
	return nil, nil
}

func (t *transaction) carryOverStore(
	site *pb.StorageSite, later *pb.StorageStore, continuesBackup bool,
) (changes []string, _ error) {
	store, isLost := t.table.GetStore(site.Name, later.Name), placement.IsStoreLost(later)
	hasRemovals := len(later.RemovedDisks) > 0 || slices.ContainsFunc(later.Disks, (*pb.StorageDisk).GetEvacuating)
	if store == nil && !hasRemovals {
		return nil, nil
	}
	if store == nil || isLost && !placement.IsStoreLost(store) {
		if store != nil {
			changes = append(changes, fmt.Sprintf("store %s@%s was declared lost", later.Name, site.Name))
			t.setStoreDown(site, store, true) // Only a store that is down can be declared lost.
		}
		update := &pb.StorageStore{Name: later.Name, Address: later.Address, PublicKey: later.PublicKey}
		if err := t.updateStore(&pb.UpdateStoreCommand{Site: site.Name, Store: update}); err != nil {
			return nil, err
		}
		store = t.table.GetStore(site.Name, later.Name)
		t.setStoreDown(site, store, !isLost) // Until it reports.
	}
	for _, laterDisk := range slices.Concat(later.Disks, later.RemovedDisks) {
		isRemoved := placement.IsDiskRemoved(later, laterDisk.Id)
		if !isRemoved && !laterDisk.Evacuating && !continuesBackup {
			continue
		}
		if state := carryOverDisk(store, laterDisk, isRemoved); state != "" {
			changes = append(changes, fmt.Sprintf("disk %d of %s@%s %s", laterDisk.Id, store.Name, site.Name, state))
		}
	}
	return changes, nil
}

// carryOverDisk returns the new state of the disk, or "". A removed disk of the backup is evacuated again, because the
// backup's manifests may name it.
func carryOverDisk(store *pb.StorageStore, later *pb.StorageDisk, isRemoved bool) (state string) {
	disk, isEvacuating := placement.GetDisk(store, later.Id), isRemoved || later.Evacuating
	switch {
	case disk.GetEvacuating() == isEvacuating || placement.IsDiskRemoved(store, later.Id):
		return ""
	case disk == nil && isRemoved:
		store.RemovedDisks = append(store.RemovedDisks, later)
		return "is removed"
	case !isEvacuating:
		disk.Evacuating = false
		return "stays in use"
	case disk == nil:
		disk = &pb.StorageDisk{Id: later.Id, Path: later.Path, CapacityBytes: later.CapacityBytes}
		store.Disks = append(store.Disks, disk)
	}
	disk.Evacuating = true
	if !isRemoved {
		// A failed disk would be removed at once, with the fragments that it has received after the backup.
		disk.Failed, disk.FailedSinceNs = later.Failed, later.FailedSinceNs
	}
	return "is being removed"
}
