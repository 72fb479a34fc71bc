package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/backup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// A core whose groups are at most maxLiveStaleness old belongs to a working majority.
const maxLiveStaleness = 5 * time.Second

// requireNoMajority fails if another site's core confirms its state with a majority.
func requireNoMajority(reports []*survivorReport) error {
	isStale := func(group *pb.ReplicaGroupStatus) bool { return time.Duration(group.StalenessNs) > maxLiveStaleness }
	for _, report := range reports {
		if report.status != nil && !slices.ContainsFunc(report.status.Groups, isStale) {
			return errcode.New(errcode.Conflict, "the federation still has a majority, as site %q reports; "+
				"an empty core catches up from it without a restore", report.site)
		}
	}
	return nil
}

// checkHistory refuses a source whose history newest, the newest registry, does not continue. Its log indexes can
// exceed those of every survivor, which then seems to know nothing later.
func (r *restoration) checkHistory(newest *pb.SiteRegistry) error {
	sourceIndex := r.chosen.states[raftgroup.Access].Index
	if r.options.allowsDataLoss || !raftgroup.IsUndoneIndex(sourceIndex, newest) {
		return nil
	}
	const remedy = "restore a backup of the history that the federation has continued, or discard the copies and " +
		"other changes of that history with --allow-data-loss"
	for _, report := range r.reports {
		if raftgroup.IsSameHistory(report.abandonedIndex, sourceIndex) {
			return errcode.New(errcode.Conflict,
				"the backup was not restored: it follows a restore that was undone, as site %q reports; %s", report.site, remedy)
		}
	}
	return errcode.New(errcode.Conflict,
		"the backup was not restored: it follows a restore that no surviving node follows; %s", remedy)
}

// checkSiteID refuses a registry that has this site under the ID of another admission. Its only voter would never lead.
func (r *restoration) checkSiteID() error {
	replica := r.core.replica
	if slices.ContainsFunc(r.registry.GetSites(), func(site *pb.Site) bool { return site.Name == replica.Site && site.Id != replica.SiteID }) {
		return errcode.New(errcode.Denied, "site %s was admitted again since the backup; restore the backup at another site", replica.Site)
	}
	return nil
}

// expectsAnswer is false for a site that is nil, lost or ignored.
func (o restoreOptions) expectsAnswer(site *pb.Site) bool {
	return site != nil && site.State != pb.SiteState_SITE_STATE_LOST && !slices.Contains(o.ignoredSites, site.Name)
}

// listSilentSites returns the sites that are neither lost nor ignored, and have not answered in full. A gateway
// answers for its stopped core only if no majority can have later entries, or those may be discarded.
func listSilentSites(registry *pb.SiteRegistry, reports []*survivorReport, options restoreOptions) (sites []string) {
	acceptsGateways := options.allowsDataLoss || !mayMissMajority(reports, registry.GetVoters())
	hasAnswered, hasFailed := map[string]bool{}, map[string]bool{}
	for _, report := range reports {
		hasAnswered[report.site] = hasAnswered[report.site] || report.isCore || acceptsGateways
		hasFailed[report.site] = hasFailed[report.site] || report.failure != nil
	}
	for _, site := range registry.GetSites() {
		if options.expectsAnswer(site) && (!hasAnswered[site.Name] || hasFailed[site.Name]) {
			sites = append(sites, site.Name)
		}
	}
	return sites
}

// getKnownIndex returns a log index of the newest history that a survivor has followed.
func getKnownIndex(reports []*survivorReport) (index uint64) {
	for _, report := range reports {
		index = max(index, report.registryVersion)
	}
	return index
}

// getUsedIndex is getKnownIndex, but also counts the restores that were undone. The generations of their credentials
// must lie among the indexes that the new history skips.
func getUsedIndex(reports []*survivorReport) uint64 {
	index := getKnownIndex(reports)
	for _, report := range reports {
		index = max(index, report.abandonedIndex)
	}
	return index
}

// mayMissMajority reports whether a majority of voters may have committed entries of which no survivor knows. A voter's
// entries are known from its replica, or from a gateway that has watched its core and has not restarted since.
func mayMissMajority(reports []*survivorReport, voters []string) bool {
	knownIndex := getKnownIndex(reports)
	isUnknown := func(index uint64) bool { return index == 0 || !raftgroup.IsSameHistory(index, knownIndex) }
	unknownVoters := slices.DeleteFunc(slices.Clone(voters), func(voter string) bool {
		return slices.ContainsFunc(reports, func(report *survivorReport) bool {
			return report.site == voter &&
				(report.replica != nil && report.registryVersion == knownIndex ||
					!report.wasPaused && !slices.ContainsFunc(report.committedIndexes[:], isUnknown))
		})
	})
	return 2*len(unknownVoters) > len(voters)
}

// listLaterSources describes the sources that are ahead of indexes.
func listLaterSources(reports []*survivorReport, indexes backup.Indexes) (descriptions []string) {
	for _, other := range listSources(reports) {
		switch {
		case !other.isAheadOf(indexes):
		case other.failure != nil:
			descriptions = append(descriptions, fmt.Sprintf("%s (unreadable: %v)", other.description, other.failure))
		case other.hasMismatch:
			descriptions = append(descriptions, other.description+" (which differs from another replica)")
		default:
			descriptions = append(descriptions, other.description)
		}
	}
	return descriptions
}

// listLaterSites returns the sorted sites that have seen a command after indexes, in a history that newest continues.
func listLaterSites(reports []*survivorReport, indexes backup.Indexes, newest *pb.SiteRegistry) (sites []string) {
	for _, report := range reports {
		seen := report.committedIndexes
		seen[raftgroup.Access] = max(seen[raftgroup.Access], report.registryVersion)
		for group, index := range seen {
			if index > indexes[group] && raftgroup.IsSameHistory(index, newest.GetVersion()) {
				sites = append(sites, report.site)
			}
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// checkSurvivorReports returns the reasons for which the survivors refuse a restored state with indexes.
func (r *restoration) checkSurvivorReports(indexes backup.Indexes, newest *pb.SiteRegistry) (reasons []string) {
	sources, sites := listLaterSources(r.reports, indexes), listLaterSites(r.reports, indexes, newest)
	switch {
	case r.options.allowsDataLoss:
	case len(sources) > 0:
		reasons = append(reasons, fmt.Sprintf("later metadata is in %s: restore that instead ('fedstore core backup "+
			"--allow-stale' copies a running core), or discard it with --allow-data-loss", strings.Join(sources, ", ")))
	case len(sites) > 0:
		reasons = append(reasons, fmt.Sprintf("later metadata was seen at %s, and no readable replica or backup has it: "+
			"start every surviving core, or discard it with --allow-data-loss", strings.Join(sites, ", ")))
	}
	for _, report := range r.reports {
		if errors.Is(report.failure, errEarlierRelease) && r.options.expectsAnswer(membership.FindSite(newest, report.site)) {
			reasons = append(reasons, fmt.Sprintf("the core of %s runs a release without federation version %d: upgrade it",
				report.site, version.Supported))
		}
	}
	if sites := listSilentSites(newest, r.reports, r.options); len(sites) > 0 {
		reasons = append(reasons, fmt.Sprintf("sites that may have later metadata do not answer: start their nodes, "+
			"or pass --without-site %s if they are gone for good", strings.Join(sites, ",")))
	}
	return reasons
}

// checkSelection names every reason for a refusal at once. state is the adapted durability group.
func (r *restoration) checkSelection(state kv.Reader, groups restoredGroups, inventories storeInventories) error {
	indexes := backup.Indexes{groups[raftgroup.Access].Applied.Index, groups[raftgroup.Durability].Applied.Index}
	reasons := r.checkSurvivorReports(indexes, r.core.Trust.GetRegistry())
	incomplete, err := backup.ListIncompleteProjects(groups)
	if err != nil {
		return err
	}
	r.result.IncompleteProjects = append(r.result.IncompleteProjects, incomplete...)
	if !r.options.allowsDataLoss {
		if len(incomplete) > 0 {
			reasons = append(reasons, fmt.Sprintf("its index lacks files of the projects %q: start every surviving core, "+
				"or lose them with --allow-data-loss", incomplete))
		}
		stripeReasons, err := r.checkStripes(r.ctx, state, inventories)
		if err != nil {
			return err
		}
		reasons = append(reasons, stripeReasons...)
	}
	if len(reasons) > 0 {
		return errcode.New(errcode.Conflict, "the backup was not restored: %s", strings.Join(reasons, "; "))
	}
	return nil
}
