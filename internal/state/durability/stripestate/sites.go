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

const (
	// maxStoresPerSite and MaxDisksPerStore bound a site's record, which every command decodes.
	maxStoresPerSite = 64
	// MaxDisksPerStore counts failed disks too, until an operator removes them.
	MaxDisksPerStore = 1024
)

// UpdateStore marks a store down, or records its address, key and disks. A known disk that the
// command omits has failed.
func (t *Transaction) UpdateStore(command *pb.UpdateStoreCommand) error {
	site, update := t.Table.GetSite(command.Site), command.Store
	if site == nil {
		return errcode.New(errcode.Unavailable, "site %q is not in the durability group yet", command.Site)
	}
	if update.GetName() == "" {
		return errcode.New(errcode.Invalid, "a store of site %q has no name", command.Site)
	}
	store := t.Table.GetStore(site.Name, update.Name)
	if command.Unreadable != nil {
		return t.setStoreUnreadable(site, store, command)
	}
	if store == nil {
		if update.Down {
			return nil
		}
		if len(site.Stores) >= maxStoresPerSite {
			return errcode.New(errcode.Invalid, "site %q already has the maximum of %d stores", site.Name, maxStoresPerSite)
		}
		t.Header.LastStoreId++
		store = &pb.StorageStore{Id: t.Header.LastStoreId, Name: update.Name}
		site.Stores = append(site.Stores, store)
	}
	if t.Table.IsFenced && !update.Down && placement.IsStoreLost(update) && !store.Down && store.Address != "" {
		return errcode.New(errcode.Conflict, "store %s@%s reports again, so it cannot be declared lost", store.Name, site.Name)
	}
	if t.Entry.Version >= version.V3 {
		// A dead store sends no further report that would correct a delayed one. An index beyond this entry is of another history.
		if update.Address != "" && t.ProposerIndex != 0 && t.ProposerIndex < store.UpdateLogIndex && store.UpdateLogIndex < t.Entry.Index {
			return errcode.New(errcode.Unavailable, "store %s@%s changed at log index %d, after proposer_index %d of its report",
				store.Name, site.Name, store.UpdateLogIndex, t.ProposerIndex)
		}
		store.UpdateLogIndex = t.Entry.Index
	}
	t.ChangedSites[site.Name] = true
	wasDown := store.Down
	t.setStoreDown(site, store, update.Down || store.Unreadable)
	if update.Down {
		return nil
	}
	if t.Entry.Version >= version.V3 && update.Address != "" && update.Address != store.Address {
		if err := t.removeStoreFromExport(store.Id); err != nil {
			return err
		}
	}
	store.Address, store.PublicKey = update.Address, update.PublicKey
	if update.InstanceEpoch != 0 && update.InstanceEpoch != store.InstanceEpoch {
		store.InstanceEpoch, store.InstanceLogIndex = update.InstanceEpoch, t.Entry.Index
	}
	wasFailed := map[uint64]bool{}
	for _, disk := range store.Disks {
		wasFailed[disk.Id] = disk.Failed
		if !disk.Failed {
			disk.Failed, disk.FailedSinceNs = true, t.Entry.TimeNanos
		}
	}
	for _, diskUpdate := range update.Disks {
		if diskUpdate.Id == 0 {
			return errcode.New(errcode.Invalid, "disk %q of site %q has ID 0", diskUpdate.Path, site.Name)
		}
		if placement.IsDiskRemoved(store, diskUpdate.Id) {
			continue
		}
		disk := placement.GetDisk(store, diskUpdate.Id)
		if disk == nil {
			if len(store.Disks) >= MaxDisksPerStore {
				return errcode.New(errcode.Invalid, "store %q of site %q already has the maximum of %d disks", store.Name, site.Name, MaxDisksPerStore)
			}
			disk = &pb.StorageDisk{Id: diskUpdate.Id}
			store.Disks = append(store.Disks, disk)
		}
		disk.Path, disk.CapacityBytes, disk.Failed, disk.Full = diskUpdate.Path, diskUpdate.CapacityBytes, diskUpdate.Failed, diskUpdate.Full
		disk.Slow, disk.UnusableBytes = diskUpdate.Slow, diskUpdate.UnusableBytes
		if !disk.Failed {
			disk.FailedSinceNs = 0
			wasAbsent := wasFailed[disk.Id] || wasDown && !store.Down
			if wasAbsent {
				t.RecordReturn(site)
			}
			t.updateConfirmation(disk, diskUpdate, wasAbsent)
		}
	}
	return nil
}

// IsDiskEmpty reports whether disk holds no fragment that is referenced, reserved or, unless it has
// failed, awaiting deletion.
func IsDiskEmpty(reader kv.Reader, store *pb.StorageStore, disk *pb.StorageDisk) (bool, error) {
	if disk.UsedBytes > 0 || disk.Failed {
		return disk.UsedBytes == 0, nil
	}
	hasDeletions, err := keyspace.HasKeyWithPrefix(reader, keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.Id), disk.Id))
	return !hasDeletions, err
}

// ChangeDisk starts, cancels or completes the removal of a disk. A disk that moved between stores
// of the site has a record in each, and all are changed.
func (t *Transaction) ChangeDisk(command *pb.ChangeDiskCommand) error {
	isKnown := false
	for _, store := range t.EditSite(command.Site).GetStores() {
		disk := placement.GetDisk(store, command.DiskId)
		isKnown = isKnown || disk != nil || command.Action != pb.DiskAction_DISK_ACTION_CANCEL_EVACUATION && placement.IsDiskRemoved(store, command.DiskId)
		if disk == nil {
			continue
		}
		if command.Action != pb.DiskAction_DISK_ACTION_REMOVE {
			disk.Evacuating = command.Action == pb.DiskAction_DISK_ACTION_EVACUATE
			continue
		}
		isEmpty, err := IsDiskEmpty(t.Tx, store, disk)
		if err != nil {
			return err
		}
		if !isEmpty || !disk.Evacuating {
			continue
		}
		if t.Entry.Version >= version.V3 && !disk.Failed {
			if err := CheckRestoreReleased(t.Tx); err != nil {
				return err
			}
		}
		store.Disks = slices.DeleteFunc(store.Disks, func(other *pb.StorageDisk) bool { return other == disk })
		store.RemovedDisks = append(store.RemovedDisks, &pb.StorageDisk{Id: disk.Id, Path: disk.Path})
		if err := t.dropDeletionsBeforeFenced(store, disk); err != nil {
			return err
		}
	}
	if !isKnown {
		return errcode.New(errcode.NotFound, "site %q has no disk %d; 'fedstore disk list' shows the IDs", command.Site, command.DiskId)
	}
	return nil
}
