package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// ExplainMissingTarget says why each site of the region cannot take a group for which ListReplacements is empty.
// getExclusion returns the reason for which the caller excludes a site, or "".
func ExplainMissingTarget(
	table *Table, stripe *pb.Stripe, groupIndex int, fragmentBytes uint64, getExclusion func(site string) string,
) string {
	current, placements := stripe.Groups[groupIndex], listPlacements(stripe, table)
	groupBytes, sitesByReason := GetGroupBytes(current, fragmentBytes), map[string][]string{}
	for _, site := range table.Sites {
		otherIndex := slices.IndexFunc(placements, func(placement groupPlacement) bool {
			return placement.group.Site == site.Name && placement.groupIndex != groupIndex
		})
		reason := "earlier fragments of the group occupy its disks or another of its stores"
		switch {
		case !isInRegion(site, stripe) || site.State == pb.SiteState_SITE_STATE_LOST,
			site.Name == current.Site && table.IsReadable(current):
			continue
		case otherIndex >= 0 && !placements[otherIndex].retired:
			reason = "holds another group"
		case site.State != pb.SiteState_SITE_STATE_UP:
			reason = "is not up"
		case otherIndex >= 0:
			reason = "has not confirmed the deletion of another group"
		case getExclusion(site.Name) != "":
			reason = getExclusion(site.Name)
		case selectStore(site.Stores, len(current.Fragments), fragmentBytes) == nil:
			reason = fmt.Sprintf("has no running store with room on %d working disks", len(current.Fragments))
		case site.Name != current.Site && getFreeBytes(site) < groupBytes:
			reason = fmt.Sprintf("has less than %s of its pledge free", humanize.IBytes(groupBytes))
		}
		sitesByReason[reason] = append(sitesByReason[reason], site.Name)
	}
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(sitesByReason)) {
		parts = append(parts, strings.Join(sitesByReason[reason], ", ")+": "+reason)
	}
	return fmt.Sprintf("no site of region %q can take group %d of stripe %d from %s (%s)",
		stripe.Region, groupIndex, stripe.Id, current.Site, strings.Join(parts, "; "))
}
