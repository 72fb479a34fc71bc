// Package placement decides where the fragments of a stripe go. Its functions are pure: the
// planners propose from any view of the sites, however stale, and the durability state machine
// accepts a proposal only if Validate does against the committed view.
package placement

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Table is a view of the sites with their stores, disks and usage. It is not safe for concurrent
// modification.
type Table struct {
	// Sites is ordered by ID.
	Sites       []*pb.StorageSite
	sitesByName map[string]*pb.StorageSite
	// MayUseRepairRoom admits stripes that leave too little room to repair the loss of two sites.
	MayUseRepairRoom bool
	// IsFenced selects the rules of version.V3.
	IsFenced bool
	// HasV4Rules selects the rules of version.V4: room is counted in whole groups, and new stripes count trailers.
	HasV4Rules bool
	// Usages is pb.DurabilityHeader.LayoutUsages.
	Usages []*pb.LayoutUsage
}

// NewTable returns a table that refers to sites without copying them.
func NewTable(sites []*pb.StorageSite) *Table {
	table := &Table{Sites: sites, sitesByName: make(map[string]*pb.StorageSite, len(sites))}
	for _, site := range sites {
		table.sitesByName[site.Name] = site
	}
	return table
}

// WithSites returns a copy of t that refers to sites.
func (t *Table) WithSites(sites []*pb.StorageSite) *Table {
	table := *t
	table.Sites, table.sitesByName = sites, NewTable(sites).sitesByName
	return &table
}

// GetSite returns the named site, or nil.
func (t *Table) GetSite(name string) *pb.StorageSite { return t.sitesByName[name] }

// GetStore returns the named store of the named site, or nil.
func (t *Table) GetStore(siteName, storeName string) *pb.StorageStore {
	return getStore(t.GetSite(siteName), storeName)
}

func getStore(site *pb.StorageSite, storeName string) *pb.StorageStore {
	for _, store := range site.GetStores() {
		if store.Name == storeName {
			return store
		}
	}
	return nil
}

// GetDisk returns the disk of store with diskID, or nil.
func GetDisk(store *pb.StorageStore, diskID uint64) *pb.StorageDisk {
	for _, disk := range store.GetDisks() {
		if disk.Id == diskID {
			return disk
		}
	}
	return nil
}

// ListDiskIDs returns the IDs of the disks of all stores of site, which may be nil.
func ListDiskIDs(site *pb.StorageSite) map[uint64]bool {
	diskIDs := map[uint64]bool{}
	for _, store := range site.GetStores() {
		for _, disk := range store.Disks {
			diskIDs[disk.Id] = true
		}
	}
	return diskIDs
}

// IsDiskRemoved reports whether an administrator has removed the disk with diskID from store.
func IsDiskRemoved(store *pb.StorageStore, diskID uint64) bool {
	return slices.ContainsFunc(store.GetRemovedDisks(), func(disk *pb.StorageDisk) bool { return disk.Id == diskID })
}

// IsOnline reports whether a site in state is expected to answer requests.
func IsOnline(state pb.SiteState) bool {
	return state == pb.SiteState_SITE_STATE_UP || state == pb.SiteState_SITE_STATE_DRAINING
}

// IsStoreOnline reports whether store, which belongs to site, is expected to answer requests.
func IsStoreOnline(site *pb.StorageSite, store *pb.StorageStore) bool {
	return store != nil && !store.Down && IsOnline(site.State)
}

// IsStoreLost reports whether an administrator has declared store lost, and it has not reported since.
// The declaration is an update without an address or a disk, which every federation version accepts.
func IsStoreLost(store *pb.StorageStore) bool {
	return store != nil && store.Address == "" &&
		!slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool { return !disk.Failed })
}

// CountFailedDisks returns the number of fragments of group on disks of store that do not work.
func CountFailedDisks(store *pb.StorageStore, group *pb.Group) int {
	failedCount := 0
	for _, fragment := range group.Fragments {
		if disk := GetDisk(store, fragment.DiskId); disk == nil || disk.Failed {
			failedCount++
		}
	}
	return failedCount
}

// IsReadable reports whether the store of group is expected to serve it, with or without local parity.
func (t *Table) IsReadable(group *pb.Group) bool {
	return IsStoreOnline(t.GetSite(group.Site), t.GetStore(group.Site, group.Store)) && !t.IsDamaged(group)
}

// IsDamaged reports whether group has lost more than its local parity can rebuild.
func (t *Table) IsDamaged(group *pb.Group) bool {
	return group.Damaged || CountFailedDisks(t.GetStore(group.Site, group.Store), group) > 1
}

// IsUnconfirmed reports whether disk works, but has yet to show that it has its fragment of stripeID.
// Stripe ID 0 stands for any.
func IsUnconfirmed(disk *pb.StorageDisk, stripeID uint64) bool {
	return disk.GetUnconfirmedLogIndex() != 0 && !disk.Failed && stripeID <= disk.UnconfirmedStripeId
}

// IsConfirmed reports whether no fragment of group, which belongs to stripeID, is unconfirmed.
func (t *Table) IsConfirmed(group *pb.Group, stripeID uint64) bool {
	store := t.GetStore(group.Site, group.Store)
	return !slices.ContainsFunc(group.Fragments, func(fragment *pb.Fragment) bool {
		return IsUnconfirmed(GetDisk(store, fragment.DiskId), stripeID)
	})
}

// Annotate sets store_address, unavailable and unconfirmed in the current and pending groups of stripe.
func (t *Table) Annotate(stripe *pb.Stripe) {
	annotateGroup := func(group *pb.Group) {
		group.StoreAddress = t.GetStore(group.Site, group.Store).GetAddress()
		group.Unavailable, group.Unconfirmed = !t.IsReadable(group), !t.IsConfirmed(group, stripe.Id)
	}
	for _, group := range stripe.Groups {
		annotateGroup(group)
	}
	for _, pending := range stripe.PendingGroups {
		annotateGroup(pending.Group)
	}
}

// AddUsage charges fragmentBytes, which may be negative, to the site and disk of each fragment of
// group. It skips fragments whose disk is not in the table.
func (t *Table) AddUsage(group *pb.Group, fragmentBytes int64) {
	site, store := t.GetSite(group.Site), t.GetStore(group.Site, group.Store)
	for _, fragment := range group.Fragments {
		if disk := GetDisk(store, fragment.DiskId); disk != nil {
			disk.UsedBytes += uint64(fragmentBytes)
			site.UsedBytes += uint64(fragmentBytes)
		}
	}
}

// isInRegion reports whether site may hold fragments of stripe.
func isInRegion(site *pb.StorageSite, stripe *pb.Stripe) bool {
	return isMember(site, stripe.CollectionId, stripe.Region) &&
		(stripe.CollectionRegion == "" || slices.Contains(site.Regions, stripe.CollectionRegion))
}

// isMember reports whether site is in region, and not excluded from it for the collection.
func isMember(site *pb.StorageSite, collectionID uint64, region string) bool {
	first, _ := slices.BinarySearchFunc(site.RegionExclusions, collectionID, func(e *pb.RegionExclusion, id uint64) int {
		return cmp.Compare(e.CollectionId, id)
	})
	for _, exclusion := range site.RegionExclusions[first:] {
		if exclusion.CollectionId != collectionID {
			break
		}
		if exclusion.Region == region {
			return false
		}
	}
	return slices.Contains(site.Regions, region)
}

// IsInRegion reports whether, for the collection, the named site is in region.
func (t *Table) IsInRegion(siteName string, collectionID uint64, region string) bool {
	site := t.GetSite(siteName)
	return site != nil && isMember(site, collectionID, region)
}

// IsInside reports whether, for the collection, every site of region inner is in region outer.
func (t *Table) IsInside(collectionID uint64, inner, outer string) bool {
	return inner == outer || !slices.ContainsFunc(t.Sites, func(site *pb.StorageSite) bool {
		return isMember(site, collectionID, inner) && !isMember(site, collectionID, outer)
	})
}

// getFreeBytes returns the unused part of the pledge of site.
func getFreeBytes(site *pb.StorageSite) uint64 {
	return site.PledgeBytes - min(site.UsedBytes, site.PledgeBytes)
}

// canStore reports whether disk can take a new fragment of fragmentBytes.
func canStore(disk *pb.StorageDisk, fragmentBytes uint64) bool {
	return !disk.Failed && !disk.Full && !disk.Evacuating && disk.UsedBytes+fragmentBytes <= disk.CapacityBytes
}

// HasRoom reports whether store has a disk with diskID that can take a new fragment of fragmentBytes.
func HasRoom(store *pb.StorageStore, diskID, fragmentBytes uint64) bool {
	disk := GetDisk(store, diskID)
	return disk != nil && canStore(disk, fragmentBytes)
}
