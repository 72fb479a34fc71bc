package contentstate

import (
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// A recovered target can have groups at sites, stores and disks that followed the backup. Such a store is down until
// it reports, and such a site is lost until it is admitted again.

// addTargetStores adds what the groups of target need to t.table. sites are those of the newest known registry.
func (t *Transaction) addTargetStores(target *pb.Stripe, sites []*pb.Site) error {
	for _, group := range target.Groups {
		if err := t.addTargetSite(group.Site, target, sites); err != nil {
			return err
		}
		store := t.EditStore(group)
		if store == nil {
			t.Header.LastStoreId++
			store = &pb.StorageStore{
				Id: t.Header.LastStoreId, Name: group.Store, Address: group.StoreAddress, Down: true,
				DownSinceNs: t.Entry.TimeNanos,
			}
			site := t.Table.GetSite(group.Site)
			site.Stores = append(site.Stores, store)
		}
		for _, fragment := range group.Fragments {
			if placement.GetDisk(store, fragment.DiskId) == nil {
				store.Disks = append(store.Disks, &pb.StorageDisk{Id: fragment.DiskId})
			}
		}
	}
	return nil
}

func (t *Transaction) addTargetSite(name string, target *pb.Stripe, sites []*pb.Site) error {
	site := t.Table.GetSite(name)
	if site == nil {
		site = &pb.StorageSite{
			Id: math.MaxUint32 - uint32(len(t.Table.Sites)), Name: name, State: pb.SiteState_SITE_STATE_LOST,
			StateSinceNs: t.Entry.TimeNanos,
		}
		t.Table, t.Header.SiteIds = t.Table.WithSites(append(t.Table.Sites, site)), append(t.Header.SiteIds, site.Id)
	}
	if !isRecoveredSite(site) || site.State != pb.SiteState_SITE_STATE_LOST {
		return nil
	}
	// No registry may have the site after an earlier restore. It was in the regions of each of its stripes, and
	// in those without which it would have been excluded from them.
	rules, err := LoadRegionRules(t.Tx, t.Table, target.CollectionId)
	if err != nil {
		return err
	}
	outerRegions, err := t.listOuterRegions(target.CollectionId, rules.Regions, target.Region)
	if err != nil {
		return err
	}
	regions := slices.Concat([]string{target.Region, target.CollectionRegion}, outerRegions, site.Regions)
	if index := slices.IndexFunc(sites, func(other *pb.Site) bool { return other.Name == name }); index >= 0 {
		regions = append(regions, sites[index].Regions...)
	}
	regions = slices.DeleteFunc(regions, func(region string) bool { return region == "" })
	slices.Sort(regions)
	return t.setSiteRegions(site, slices.Compact(regions))
}

// isRecoveredSite reports whether a restore has added site. Its ID is then one that no admission gives out.
func isRecoveredSite(site *pb.StorageSite) bool { return site.Id > math.MaxInt32 }

// setSiteRegions gives a recovered site regions, with the exclusions of a site that joins them.
func (t *Transaction) setSiteRegions(site *pb.StorageSite, regions []string) error {
	joining := &pb.StorageSite{Regions: regions}
	err := t.addRegionExclusions(joining)
	site.Regions, site.RegionExclusions = regions, joining.RegionExclusions
	return err
}
