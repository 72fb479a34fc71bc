package listing

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// checkRegion compares entries with requiredRegion. It returns nil if that is empty, if there is not exactly one of
// collections, or if the federation has no region rules yet.
func checkRegion(core *view.Core, collections []*pb.Collection, entries []*pb.Entry, requiredRegion string) (*pb.RegionCheck, error) {
	if requiredRegion == "" || len(collections) != 1 {
		return nil, nil
	}
	collection, stateView := collections[0], core.Replica.OpenView(raftgroup.Durability)
	defer stateView.Close()
	if needsSummaries, err := contentstate.NeedsSummaries(stateView); needsSummaries || err != nil {
		return nil, err
	}
	table, err := keyspace.LoadSiteTable(stateView)
	if err != nil {
		return nil, err
	}
	rules, err := contentstate.LoadRegionRules(stateView, table, collection.Id)
	if err != nil {
		return nil, err
	}
	check := &pb.RegionCheck{}
	for _, usedRegion := range rules.Regions {
		if rules.IsInside(usedRegion, requiredRegion) {
			check.InnerRegions = append(check.InnerRegions, usedRegion)
		}
	}
	var paths [][]byte
	for _, entry := range entries {
		if !entry.IsWithdrawn && slices.Contains(check.InnerRegions, entry.Region) {
			paths = append(paths, entry.File.Path)
		}
	}
	rules.SitesLeftBeforeRestore = membership.ListSitesLeftBeforeRestore(core.Runtime.Trust.GetRegistry())
	isExpelled := func(site string) bool { return rules.IsOutsideFederation(site, core.Runtime.Trust.GetSite(site)) }
	violation, err := rules.FindViolation(paths, collection.Region, requiredRegion, isExpelled)
	if violation != nil {
		check.Failure = errcode.ToFailure(violation)
	}
	return check, err
}
