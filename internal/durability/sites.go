package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/placement"
)

const (
	// maxStoresPerSite and MaxDisksPerStore bound a site's record, which every command decodes.
	maxStoresPerSite = 64
	// MaxDisksPerStore counts failed disks too, until an operator removes them.
	MaxDisksPerStore = 1024
)

// NewSyncSitesCommand returns the command that copies the sites of directory.
func NewSyncSitesCommand(directory *pb.Directory) *pb.DurabilityCommand {
	command := &pb.SyncSitesCommand{DirectoryVersion: directory.Version}
	for _, site := range directory.Sites {
		command.Sites = append(command.Sites, &pb.StorageSite{
			Id: site.Id, Name: site.Name, Regions: site.Regions, PledgeBytes: site.PledgeBytes, State: site.State,
		})
	}
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_SyncSites{SyncSites: command}}
}

func (t *transaction) syncSites(command *pb.SyncSitesCommand) error {
	if command.DirectoryVersion <= t.header.DirectoryVersion {
		return nil
	}
	t.header.DirectoryVersion = command.DirectoryVersion
	// A site that left the directory stays in the table, because manifests may name it.
	for _, site := range t.table.Sites {
		site.State = pb.SiteState_SITE_STATE_LOST
		t.changedSites[site.Name] = true
	}
	for _, update := range command.Sites {
		site := t.table.GetSite(update.Name)
		if site == nil {
			if slices.Contains(t.header.SiteIds, update.Id) {
				return errcode.New(errcode.Invalid, "site %q has ID %d, which is in use", update.Name, update.Id)
			}
			site = &pb.StorageSite{Id: update.Id, Name: update.Name}
			t.table = placement.NewTable(append(t.table.Sites, site))
			t.header.SiteIds = append(t.header.SiteIds, site.Id)
		}
		site.Regions, site.PledgeBytes, site.State = update.Regions, update.PledgeBytes, update.State
		t.changedSites[site.Name] = true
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
	t.changedSites[site.Name] = true
	if store.Down = update.Down; store.Down {
		return nil
	}
	store.Address, store.PublicKey = update.Address, update.PublicKey
	for _, disk := range store.Disks {
		disk.Failed = true
	}
	for _, diskUpdate := range update.Disks {
		if diskUpdate.Id == 0 {
			return errcode.New(errcode.Invalid, "disk %q of site %q has ID 0", diskUpdate.Path, site.Name)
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
	}
	return nil
}
