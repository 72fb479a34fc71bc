package contentstate

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// ListApprovals returns the sorted sites whose approvals of the release of restore count under rule at nowNanos.
func ListApprovals(restore *pb.MetadataRestore, rule *pb.ApprovalRule, nowNanos int64) (sites []string) {
	for site, timeNanos := range restore.GetReleaseApprovals() {
		if keyspace.IsApprovalValid(rule, site, restore.AdminRevocationIndexes[site], timeNanos, nowNanos) {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return sites
}

// ApproveRelease releases all restores once the last has enough approvals. An approval of an earlier restore
// does not count, since it was given for other fragments.
func (t *Transaction) ApproveRelease(command *pb.ApproveReleaseCommand) error {
	last, rule := stripestate.GetLastRestore(t.Header.Restores), command.Rule
	switch {
	case last == nil:
		return errcode.New(errcode.NotFound, "the metadata has never been restored")
	case last.LogIndex != command.RestoreLogIndex:
		return errcode.New(errcode.NotFound, "the last restore has ID %d, not %d", last.LogIndex, command.RestoreLogIndex)
	case !slices.Contains(rule.GetEligibleSites(), command.Site):
		return errcode.New(errcode.Denied, "site %q is lost or is being expelled, so it approves nothing", command.Site)
	case last.IsReleased:
		return nil
	}
	if last.ReleaseApprovals == nil {
		last.ReleaseApprovals = map[string]int64{}
	}
	last.ReleaseApprovals[command.Site] = t.Entry.TimeNanos
	if index := rule.AdminRevocationIndexes[command.Site]; index != 0 {
		if last.AdminRevocationIndexes == nil {
			last.AdminRevocationIndexes = map[string]uint64{}
		}
		last.AdminRevocationIndexes[command.Site] = index
	}
	if len(ListApprovals(last, rule, t.Entry.TimeNanos)) >= max(1, int(rule.RequiredCount)) {
		for _, restore := range t.Header.Restores {
			restore.IsReleased = true
		}
		// Each store deletes what it has preserved in its next reconciliation, which it then confirms. No
		// stripe loses its margin meanwhile, since UnconfirmedStripeId stays.
		for _, site := range t.Table.Sites {
			for _, store := range t.EditSite(site.Name).Stores {
				for _, disk := range store.Disks {
					disk.UnconfirmedLogIndex = t.Entry.Index
				}
			}
		}
	}
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixHeader), t.Header)
}

// mayHaveBeenWider reports whether entries that restores have lost may have saved the collection's files outside
// required. The present collectionRegion excludes that only if the collection had a stripe in the backup, because it
// never widens from then on.
func (r *RegionRules) mayHaveBeenWider(restores []*pb.MetadataRestore, collectionRegion, required string) (bool, error) {
	if !r.IsInside(collectionRegion, required) {
		return true, nil
	}
	isOutside := func(site *pb.StorageSite) bool { return !slices.Contains(site.Regions, required) }
	mayBeWider, lastStripeID := slices.ContainsFunc(r.table.Sites, isOutside), stripestate.GetLastRestore(restores).BackupLastStripeId
	for _, restore := range restores {
		if !restore.IsReleased {
			lastStripeID = min(lastStripeID, restore.BackupLastStripeId)
		}
	}
	for _, stripeRegion := range r.Regions {
		err := kv.ScanPrefix(r.reader, encodeSummaryPrefix(r.CollectionID, stripeRegion), func(key, value []byte) error {
			summary := &pb.StripeSummary{}
			if err := proto.Unmarshal(value, summary); err != nil {
				return err
			}
			if !mayBeWider || keyspace.DecodeFinalNumber(key) > lastStripeID {
				return kv.ErrStopScan
			}
			mayBeWider = summary.CollectionRegion == "" || !r.IsInside(summary.CollectionRegion, required)
			return nil
		})
		if err != nil {
			return false, err
		}
	}
	return mayBeWider, nil
}

// addPreservingSites adds the sites that may still have fragments of the collection which a restore has preserved,
// if those may be outside required. Nothing records whose data they hold. It fails while the restore is not released.
func (r *RegionRules) addPreservingSites(collectionRegion, required string, sites map[string]bool) error {
	header, err := keyspace.GetHeader(r.reader)
	last := stripestate.GetLastRestore(header.GetRestores())
	if last == nil {
		return err
	}
	if mayBeWider, err := r.mayHaveBeenWider(header.Restores, collectionRegion, required); !mayBeWider {
		return err
	}
	if !last.IsReleased {
		return errcode.New(errcode.Unavailable, "the stores keep fragments that are newer than the backup of restore %d, "+
			"and may hold the data outside the region; the sites' administrators must release them first", last.LogIndex)
	}
	for _, site := range r.table.Sites {
		if slices.Contains(r.SitesLeftBeforeRestore, site.Name) {
			continue
		}
		for _, store := range site.Stores {
			if slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool { return disk.UnconfirmedLogIndex != 0 }) {
				sites[site.Name] = true
			}
		}
	}
	return nil
}
