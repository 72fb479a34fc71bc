package writer

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// waitForRules returns a collection of the calling agent, and waits for minLogIndex or, if that is 0, for a linearizable read.
func (s *Service) waitForRules(ctx context.Context, collectionID, minLogIndex uint64) (*pb.Collection, error) {
	if minLogIndex != 0 {
		collection, err := s.callers.RequireJobCollection(ctx, collectionID)
		if err != nil {
			return nil, err
		}
		return collection, s.replica.WaitApplied(ctx, raftgroup.Durability, minLogIndex)
	}
	if _, err := s.callers.RequireUnconfirmedPublisher(ctx); err != nil {
		return nil, err
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return nil, err
	}
	publisher, err := s.callers.RequireUnconfirmedPublisher(ctx)
	if err != nil {
		return nil, err
	}
	return s.callers.RequireCollection(ctx, publisher, collectionID)
}

// ResolveRegions implements pb.RegionsServer.
func (s *Service) ResolveRegions(
	ctx context.Context, request *pb.ResolveRegionsRequest,
) (*pb.ResolveRegionsResponse, error) {
	collection, err := s.waitForRules(ctx, request.CollectionId, request.MinLogIndex)
	if err := cmp.Or(err, callers.CheckPathCount(len(request.Files))); err != nil {
		return nil, err
	}
	state, rules, err := s.replica.OpenRules(collection.Id)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	if rules == nil {
		return &pb.ResolveRegionsResponse{}, nil
	}
	required := collection.Region
	if request.Region != "" && rules.IsInside(request.Region, required) {
		required = request.Region
	}
	response := &pb.ResolveRegionsResponse{SupportsRules: true, RegionVersion: rules.Version, LogIndex: state.AppliedIndex}
	if request.MinLogIndex == 0 && len(request.Files) == 0 && s.preconnects.allowPreconnect(collection.PublisherId) {
		response.Stores = listPartnerStores(state.Table, collection.AgentSite, required)
	}
	isNarrower := func(other string) bool { return other != required && rules.IsInside(other, required) }
	schedules, err := rules.ListScheduledRegions()
	if err != nil {
		return nil, err
	}
	schedules = slices.DeleteFunc(schedules, func(options *pb.JobOptions) bool { return !isNarrower(options.Region) })
	if rules.IsLegalEverywhere(required) && !slices.ContainsFunc(rules.Regions, isNarrower) && len(schedules) == 0 {
		response.UniformRegion = required
	}
	for _, file := range request.Files {
		fileRegion, err := rules.ResolveUploadRegion(required, file.Path, file.Hash)
		if err != nil {
			return nil, err
		}
		if len(file.Hash) > 0 { // Other requests ask which rules exist.
			fileRegion = rules.ApplyScheduledRegions(schedules, fileRegion, file.Path)
		}
		response.Regions = append(response.Regions, fileRegion)
	}
	if request.FindsWiderCopies {
		if response.WiderCopyIndexes, err = rules.ListWiderCopyIndexes(request.Files, required); err != nil {
			return nil, err
		}
	}
	response.HasWiderStripes, err = rules.HasWiderStripes(collection.Region)
	return response, err
}

// maxPartnerStoreCount bounds the connections that an agent opens before it knows where its groups go.
const maxPartnerStoreCount = 32

// listPartnerStores returns pb.ResolveRegionsResponse.stores. An empty region covers every site.
func listPartnerStores(table *keyspace.SiteTable, ownSite, region string) (stores []*pb.ResolveRegionsResponse_Store) {
	for _, site := range table.Sites {
		for _, store := range site.Stores {
			if site.Name != ownSite && placement.IsStoreOnline(site, store) && (region == "" || slices.Contains(site.Regions, region)) {
				stores = append(stores, &pb.ResolveRegionsResponse_Store{Site: site.Name, Name: store.Name, Address: store.Address})
			}
		}
	}
	if len(stores) > maxPartnerStoreCount {
		return nil
	}
	return stores
}

// ListRegionRules implements pb.RegionsServer.
func (s *Service) ListRegionRules(
	ctx context.Context, request *pb.ListRegionRulesRequest,
) (*pb.ListRegionRulesResponse, error) {
	collection, err := s.waitForRules(ctx, request.CollectionId, request.MinLogIndex)
	if err != nil {
		return nil, err
	}
	return contentstate.ListRegionRules(s.replica.GetReader(raftgroup.Durability), collection.Id, request.FirstPath)
}

// NarrowRegion implements pb.RegionsServer.
func (s *Service) NarrowRegion(ctx context.Context, request *pb.NarrowRegionRequest) (*pb.NarrowRegionResponse, error) {
	if _, err := s.callers.RequirePublisher(ctx); err != nil {
		return nil, err
	}
	for _, path := range request.Paths {
		if err := names.ValidatePrefix(path); err != nil {
			return nil, err
		}
	}
	if err := s.replica.CatchUp(ctx); err != nil {
		return nil, err
	}
	collection, err := s.callers.RequireNarrowedCollection(ctx, request)
	if err != nil {
		return nil, err
	}
	request.IsRepeated = request.IsRepeated && s.replica.GetVersion(raftgroup.Durability) >= version.V4
	request.Paths = slices.CompactFunc(slices.SortedFunc(slices.Values(request.Paths), slices.Compare), slices.Equal)
	for range local.MaxPlanAttempts {
		commands, response, err := s.planNarrowing(collection, request)
		if err != nil || len(commands) == 0 {
			return response, err
		}
		for _, command := range commands {
			// After a conflict, the next plan sees what the other request has done.
			if err = s.replica.ProposeAndApply(ctx, command); errcode.Get(err) == errcode.Conflict {
				err = s.replica.WaitLinearizable(ctx, raftgroup.Durability)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return nil, errcode.New(errcode.Conflict, "other requests keep changing the regions of collection %q", collection.Name)
}

// planNarrowing returns the next commands of request, or its response if it needs none.
func (s *Service) planNarrowing(
	collection *pb.Collection, request *pb.NarrowRegionRequest,
) ([]*pb.DurabilityCommand, *pb.NarrowRegionResponse, error) {
	state, rules, err := s.replica.OpenRules(collection.Id)
	if err != nil {
		return nil, nil, err
	}
	defer state.Close()
	if rules == nil {
		return nil, nil, local.ErrMissingSummaries
	}
	if request.Region == "" {
		wider, err := rules.FindWiderData(request.Paths, collection.Region, math.MaxUint64)
		if err != nil {
			return nil, nil, err
		}
		return nil, &pb.NarrowRegionResponse{}, wider.CopyError
	}
	rules.SitesLeftBeforeRestore = membership.ListSitesLeftBeforeRestore(s.trust.GetRegistry())
	isExpelled := func(site string) bool { return rules.IsOutsideFederation(site, s.trust.GetSite(site)) }
	commands, waiting, err := rules.PlanNarrowing(request, collection.Region, isExpelled)
	return commands, cmp.Or(waiting, &pb.NarrowRegionResponse{}), err
}
