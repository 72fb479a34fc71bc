package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	// maxStoresPerSite and MaxDisksPerStore bound a site's record, which every command decodes.
	maxStoresPerSite = 64
	// MaxDisksPerStore counts failed disks too, until an operator removes them.
	MaxDisksPerStore = 1024
)

// NewSyncSitesCommand returns the command that copies the sites of directory.
func NewSyncSitesCommand(directory *pb.Directory) *pb.DurabilityCommand {
	command := &pb.SyncSitesCommand{DirectoryVersion: directory.Version, RepairGracePeriodNs: directory.RepairGracePeriodNs}
	for _, site := range directory.Sites {
		command.Sites = append(command.Sites, &pb.StorageSite{
			Id: site.Id, Name: site.Name, Regions: site.Regions, PledgeBytes: site.PledgeBytes, State: site.State,
			StateSinceNs: site.StateSinceNs, RepairBytesPerSecond: site.RepairBytesPerSecond, LinkBytesPerSecond: site.LinkBytesPerSecond,
		})
	}
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_SyncSites{SyncSites: command}}
}

func (t *transaction) syncSites(command *pb.SyncSitesCommand) error {
	if command.DirectoryVersion <= t.header.DirectoryVersion {
		return nil
	}
	t.header.DirectoryVersion, t.header.RepairGracePeriodNs = command.DirectoryVersion, command.RepairGracePeriodNs
	wasOnline, previousStates := map[string]bool{}, map[string]pb.SiteState{}
	// A site that left the directory stays in the table, because manifests may name it.
	for _, site := range t.table.Sites {
		wasOnline[site.Name], previousStates[site.Name] = placement.IsOnline(site.State), site.State
		site.State = pb.SiteState_SITE_STATE_LOST
		t.changedSites[site.Name] = true
	}
	var readmittedSites []*pb.StorageSite
	for _, update := range command.Sites {
		site := t.table.GetSite(update.Name)
		if site == nil {
			if slices.Contains(t.header.SiteIds, update.Id) {
				return errcode.New(errcode.Invalid, "site %q has ID %d, which is in use", update.Name, update.Id)
			}
			site = &pb.StorageSite{Id: update.Id, Name: update.Name, Regions: update.Regions}
			if err := t.addRegionExclusions(site); err != nil {
				return err
			}
			t.table = t.table.WithSites(append(t.table.Sites, site))
			t.header.SiteIds = append(t.header.SiteIds, site.Id)
		}
		if site.HasGroupsOutsideRegion || !slices.Equal(site.Regions, update.Regions) {
			readmittedSites = append(readmittedSites, site)
		}
		if isRecoveredSite(site) && !slices.Equal(site.Regions, update.Regions) {
			if err := t.setSiteRegions(site, update.Regions); err != nil {
				return err
			}
		}
		if placement.IsOnline(update.State) && !wasOnline[site.Name] {
			t.recordReturn(site)
		}
		t.recordDowntime(site, previousStates[site.Name], update)
		site.Regions, site.PledgeBytes, site.State = update.Regions, update.PledgeBytes, update.State
		site.StateSinceNs, site.RepairBytesPerSecond, site.LinkBytesPerSecond = update.StateSinceNs, update.RepairBytesPerSecond, update.LinkBytesPerSecond
		t.changedSites[site.Name] = true
	}
	for _, site := range readmittedSites {
		if err := t.detectGroupsOutsideRegion(site); err != nil {
			return err
		}
	}
	return nil
}

// updateStore marks a store down, or records its address, key and disks. A known disk that the
// command omits has failed.
func (t *transaction) updateStore(command *pb.UpdateStoreCommand) error {
	site, update := t.table.GetSite(command.Site), command.Store
	if site == nil {
		return errcode.New(errcode.Unavailable, "site %q is not in the durability group yet", command.Site)
	}
	if update.GetName() == "" {
		return errcode.New(errcode.Invalid, "a store of site %q has no name", command.Site)
	}
	store := t.table.GetStore(site.Name, update.Name)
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
		t.header.LastStoreId++
		store = &pb.StorageStore{Id: t.header.LastStoreId, Name: update.Name}
		site.Stores = append(site.Stores, store)
	}
	if t.table.IsFenced && !update.Down && placement.IsStoreLost(update) && !store.Down && store.Address != "" {
		return errcode.New(errcode.Conflict, "store %s@%s reports again, so it cannot be declared lost", store.Name, site.Name)
	}
	if t.entry.Version >= version.V3 {
		// A dead store sends no further report that would correct a delayed one. An index beyond this entry is of another history.
		if update.Address != "" && t.proposerIndex != 0 && t.proposerIndex < store.UpdateLogIndex && store.UpdateLogIndex < t.entry.Index {
			return errcode.New(errcode.Unavailable, "store %s@%s changed at log index %d, after proposer_index %d of its report",
				store.Name, site.Name, store.UpdateLogIndex, t.proposerIndex)
		}
		store.UpdateLogIndex = t.entry.Index
	}
	t.changedSites[site.Name] = true
	wasDown := store.Down
	t.setStoreDown(site, store, update.Down || store.Unreadable)
	if update.Down {
		return nil
	}
	if t.entry.Version >= version.V3 && update.Address != "" && update.Address != store.Address {
		if err := t.removeStoreFromExport(store.Id); err != nil {
			return err
		}
	}
	store.Address, store.PublicKey = update.Address, update.PublicKey
	if update.InstanceEpoch != 0 && update.InstanceEpoch != store.InstanceEpoch {
		store.InstanceEpoch, store.InstanceLogIndex = update.InstanceEpoch, t.entry.Index
	}
	wasFailed := map[uint64]bool{}
	for _, disk := range store.Disks {
		wasFailed[disk.Id] = disk.Failed
		if !disk.Failed {
			disk.Failed, disk.FailedSinceNs = true, t.entry.TimeNanos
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
		disk.Slow = diskUpdate.Slow
		if !disk.Failed {
			disk.FailedSinceNs = 0
			wasAbsent := wasFailed[disk.Id] || wasDown && !store.Down
			if wasAbsent {
				t.recordReturn(site)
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
	hasDeletions, err := hasPrefix(reader, encodeKey(prefixDeletion, uint64(store.Id), disk.Id))
	return !hasDeletions, err
}

// changeDisk starts, cancels or completes the removal of a disk. A disk that moved between stores
// of the site has a record in each, and all are changed.
func (t *transaction) changeDisk(command *pb.ChangeDiskCommand) error {
	isKnown := false
	for _, store := range t.editSite(command.Site).GetStores() {
		disk := placement.GetDisk(store, command.DiskId)
		isKnown = isKnown || disk != nil || command.Action != pb.DiskAction_DISK_ACTION_CANCEL_EVACUATION && placement.IsDiskRemoved(store, command.DiskId)
		if disk == nil {
			continue
		}
		if command.Action != pb.DiskAction_DISK_ACTION_REMOVE {
			disk.Evacuating = command.Action == pb.DiskAction_DISK_ACTION_EVACUATE
			continue
		}
		isEmpty, err := IsDiskEmpty(t.tx, store, disk)
		if err != nil {
			return err
		}
		if !isEmpty || !disk.Evacuating {
			continue
		}
		if t.entry.Version >= version.V3 && !disk.Failed {
			if err := CheckRestoreReleased(t.tx); err != nil {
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
