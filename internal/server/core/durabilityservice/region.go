package durabilityservice

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/state/durability"
)

// migrationInterval separates the leader's checks for stripes without a summary.
const migrationInterval = time.Second

// runSummaryMigration summarizes the stripes of version 1 while this core leads the durability group.
func (s *service) runSummaryMigration(ctx context.Context) {
	for range timing.Repeat(ctx, migrationInterval, timing.FixedDelay) {
		for hasMore := true; hasMore && s.replica.IsLeader(raftgroup.Durability); {
			var err error
			if hasMore, err = s.summarizeStripes(ctx); err != nil && ctx.Err() == nil {
				s.logger.Warn("summarizing the stripes of version 1 failed", "error", err)
			}
		}
	}
}

// summarizeStripes handles one batch, and reports whether it made progress.
func (s *service) summarizeStripes(ctx context.Context) (bool, error) {
	if isNeeded, err := durability.NeedsSummaries(s.replica.GetReader(raftgroup.Durability)); !isNeeded {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	err := s.proposeAndApply(ctx, durability.NewSummarizeCommand())
	return err == nil, err
}

// requireOwnCollection returns a collection of the calling agent, if the request has a legal fileCount.
func (s *service) requireOwnCollection(
	ctx context.Context, collectionID uint64, fileCount int,
) (*pb.Collection, error) {
	if fileCount > region.MaxBatchSize {
		return nil, errcode.New(errcode.Invalid, "the request has %d paths; the maximum is %d",
			fileCount, region.MaxBatchSize)
	}
	return s.requireAgentCollection(ctx, collectionID)
}

var errMissingSummaries = errcode.New(errcode.Unavailable, "the cores have yet to summarize the stripes of federation version 1")

// openRules returns the rules of a collection, and their snapshot, which the caller must close unless
// there is an error. The rules are nil until every stripe has a summary.
func (s *service) openRules(collectionID uint64) (snapshot, *durability.RegionRules, error) {
	state, err := s.openSnapshot()
	if err != nil {
		return state, nil, err
	}
	var rules *durability.RegionRules
	needsSummaries, err := durability.NeedsSummaries(state)
	if err == nil && !needsSummaries {
		rules, err = durability.LoadRegionRules(state, state.table, collectionID)
	}
	if err != nil {
		state.Close()
	}
	return state, rules, err
}

// waitForRules admits a publisher, and waits for minLogIndex or, if that is 0, for a linearizable read.
func (s *service) waitForRules(ctx context.Context, minLogIndex uint64) error {
	if _, err := s.requirePublisher(ctx); err != nil {
		return err
	}
	if minLogIndex == 0 {
		return s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability)
	}
	return s.replica.WaitApplied(ctx, raftgroup.Durability, minLogIndex)
}

// ResolveRegions implements pb.RegionsServer.
func (s *service) ResolveRegions(
	ctx context.Context, request *pb.ResolveRegionsRequest,
) (*pb.ResolveRegionsResponse, error) {
	if err := s.waitForRules(ctx, request.MinLogIndex); err != nil {
		return nil, err
	}
	collection, err := s.requireOwnCollection(ctx, request.CollectionId, len(request.Files))
	if err != nil {
		return nil, err
	}
	state, rules, err := s.openRules(collection.Id)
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
	isNarrower := func(other string) bool { return other != required && rules.IsInside(other, required) }
	if rules.IsLegalEverywhere(required) && !slices.ContainsFunc(rules.Regions, isNarrower) {
		response.UniformRegion = required
	}
	for _, file := range request.Files {
		fileRegion, err := rules.ResolveUploadRegion(required, file.Path, file.Hash)
		if err != nil {
			return nil, err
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

// ListRegionRules implements pb.RegionsServer.
func (s *service) ListRegionRules(
	ctx context.Context, request *pb.ListRegionRulesRequest,
) (*pb.ListRegionRulesResponse, error) {
	if err := s.waitForRules(ctx, request.MinLogIndex); err != nil {
		return nil, err
	}
	collection, err := s.requireAgentCollection(ctx, request.CollectionId)
	if err != nil {
		return nil, err
	}
	return durability.ListRegionRules(s.replica.GetReader(raftgroup.Durability), collection.Id, request.FirstPath)
}

// NarrowRegion implements pb.RegionsServer.
func (s *service) NarrowRegion(ctx context.Context, request *pb.NarrowRegionRequest) (*pb.NarrowRegionResponse, error) {
	if _, err := s.requirePublisher(ctx); err != nil {
		return nil, err
	}
	for _, path := range request.Paths {
		if err := names.ValidatePrefix(path); err != nil {
			return nil, err
		}
	}
	if err := s.catchUp(ctx); err != nil {
		return nil, err
	}
	collection, err := s.requireOwnCollection(ctx, request.CollectionId, len(request.Paths))
	if err != nil {
		return nil, err
	}
	request.Paths = slices.CompactFunc(slices.SortedFunc(slices.Values(request.Paths), slices.Compare), slices.Equal)
	for range maxPlanAttempts {
		commands, response, err := s.planNarrowing(collection, request)
		if err != nil || len(commands) == 0 {
			return response, err
		}
		for _, command := range commands {
			// After a conflict, the next plan sees what the other request has done.
			if err = s.proposeAndApply(ctx, command); errcode.Get(err) == errcode.Conflict {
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
func (s *service) planNarrowing(
	collection *pb.Collection, request *pb.NarrowRegionRequest,
) ([]*pb.DurabilityCommand, *pb.NarrowRegionResponse, error) {
	state, rules, err := s.openRules(collection.Id)
	if err != nil {
		return nil, nil, err
	}
	defer state.Close()
	if rules == nil {
		return nil, nil, errMissingSummaries
	}
	if request.Region == "" {
		wider, err := rules.FindWiderData(request.Paths, collection.Region, math.MaxUint64)
		if err != nil {
			return nil, nil, err
		}
		return nil, &pb.NarrowRegionResponse{}, wider.CopyError
	}
	isExpelled := func(site string) bool { return rules.IsOutsideFederation(site, s.trust.GetSite(site)) }
	commands, waiting, err := rules.PlanNarrowing(request, collection.Region, isExpelled)
	return commands, cmp.Or(waiting, &pb.NarrowRegionResponse{}), err
}
