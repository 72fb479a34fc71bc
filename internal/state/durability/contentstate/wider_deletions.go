package contentstate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// addQueuedDeletion records that a disk of site may still have a fragment that a narrowing to required must erase.
func (w *WiderData) addQueuedDeletion(site *pb.StorageSite, diskID uint64, required string) {
	if placement.ListDiskIDs(site)[diskID] {
		w.UnconfirmedSites[site.Name] = true
	} else if !slices.Contains(site.Regions, required) {
		w.removedDiskBySite[site.Name] = diskID
	}
}

func newUnerasedDiskError(site string, diskID uint64, required string) error {
	return errcode.New(errcode.Unavailable, "removed disk %d of site %q may still hold the data outside region %q; an "+
		"administrator of that site must erase it, and run 'fedstore disk remove %[1]d --erased'", diskID, site, required)
}

func (s *widerSearch) addUnconfirmedSites(stripeID uint64) error {
	deleted := &pb.Stripe{}
	if _, err := kv.GetMessage(s.reader, keyspace.EncodeKey(keyspace.PrefixDeletedStripe, stripeID), deleted); err != nil {
		return err
	}
	for _, retired := range deleted.RetiredGroups {
		diskIDs, err := listQueuedDiskIDs(s.reader, s.table, stripeID, retired.Group)
		if err != nil {
			return err
		}
		for _, diskID := range diskIDs {
			s.found.addQueuedDeletion(s.table.GetSite(retired.Group.Site), diskID, s.required)
		}
	}
	return nil
}

// addUnattributedDeletions adds the disks outside required that have yet to delete a stripe of which nothing else
// is recorded, as after a deletion under version 1. It may have belonged to any collection.
func (r *RegionRules) addUnattributedDeletions(wider *WiderData, required string, isExpelled func(string) bool) error {
	for _, site := range r.table.Sites {
		if slices.Contains(site.Regions, required) || isExpelled(site.Name) {
			continue
		}
		for _, store := range site.Stores {
			err := kv.ScanPrefix(r.reader, keyspace.EncodeKey(keyspace.PrefixDeletion, uint64(store.Id)), func(key, _ []byte) error {
				if isGone, err := isStripeGone(r.reader, keyspace.DecodeNumber(key, 2)); !isGone {
					return err
				}
				wider.addQueuedDeletion(site, keyspace.DecodeNumber(key, 1), required)
				return kv.ErrStopScan
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
