package durability

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// GetLastRestore returns the last of restores, or nil.
func GetLastRestore(restores []*pb.MetadataRestore) *pb.MetadataRestore {
	if len(restores) == 0 {
		return nil
	}
	return restores[len(restores)-1]
}

// ListApprovals returns the sorted sites whose approvals of the release of restore count under rule at nowNanos.
func ListApprovals(restore *pb.MetadataRestore, rule *pb.ApprovalRule, nowNanos int64) (sites []string) {
	for site, timeNanos := range restore.GetReleaseApprovals() {
		isValid := nowNanos-timeNanos < rule.GetLifetimeNs() && !kv.IsFutureTime(timeNanos, nowNanos)
		if isValid && slices.Contains(rule.GetEligibleSites(), site) {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return sites
}

// approveRelease releases all restores once the last has enough approvals. An approval of an earlier restore
// does not count, since it was given for other fragments.
func (t *transaction) approveRelease(command *pb.ApproveReleaseCommand) error {
	last, rule := GetLastRestore(t.header.Restores), command.Rule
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
	last.ReleaseApprovals[command.Site] = t.entry.TimeNanos
	if len(ListApprovals(last, rule, t.entry.TimeNanos)) >= max(1, int(rule.RequiredCount)) {
		for _, restore := range t.header.Restores {
			restore.IsReleased = true
		}
		// Each store deletes what it has preserved in its next reconciliation, which it then confirms. No
		// stripe loses its margin meanwhile, since UnconfirmedStripeId stays.
		for _, site := range t.table.Sites {
			for _, store := range t.editSite(site.Name).Stores {
				for _, disk := range store.Disks {
					disk.UnconfirmedLogIndex = t.entry.Index
				}
			}
		}
	}
	return t.setMessage(encodeKey(prefixHeader), t.header)
}

// addPreservingSites adds the sites that may still have fragments which a restore has preserved. Nothing
// records whose data those hold. It fails while the restore is not released.
func addPreservingSites(reader kv.Reader, table *SiteTable, sites map[string]bool) error {
	header, err := GetHeader(reader)
	last := GetLastRestore(header.GetRestores())
	if last == nil {
		return err
	}
	if !last.IsReleased {
		return errcode.New(errcode.Unavailable, "the stores keep fragments that are newer than the backup of restore %d, "+
			"and may hold the data outside the region; the sites' administrators must release them first", last.LogIndex)
	}
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			if slices.ContainsFunc(store.Disks, func(disk *pb.StorageDisk) bool { return disk.UnconfirmedLogIndex != 0 }) {
				sites[site.Name] = true
			}
		}
	}
	return nil
}
