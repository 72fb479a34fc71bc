package contentstate

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// minSiteCount is the number of groups of the narrowest layout.
const minSiteCount = 2 + placement.ParityGroupCount

// PlanNarrowing returns the commands to apply before it is called again. Without commands, the step of
// request is complete, except for what waiting names; that is nil if there is nothing. A confirmation begins
// the rules that are not pending.
func (r *RegionRules) PlanNarrowing(
	request *pb.NarrowRegionRequest, collectionRegion string, isExpelled func(site string) bool,
) (commands []*pb.DurabilityCommand, waiting *pb.NarrowRegionResponse, _ error) {
	required := request.Region
	begin := &pb.NarrowRegionCommand{CollectionId: r.CollectionID, Region: required, IsRepeated: request.IsRepeated}
	finish := &pb.NarrowRegionCommand{CollectionId: r.CollectionID, Region: required, Step: request.Step}
	begin.ReplacesRule = request.IsForPublish && !r.IsInside(required, collectionRegion)
	for _, path := range request.Paths {
		rule, err := r.GetRule(path)
		if err != nil {
			return nil, nil, err
		}
		// A restore can bring back a rule that the publish of collectionRegion had replaced.
		if request.IsForPublish && rule.Region != "" && r.areUnrelated(rule.Region, collectionRegion) &&
			r.areUnrelated(rule.Region, required) {
			begin.ReplacesRule = true
		}
		isConfirmed, err := r.isConfirmed(path, required)
		switch {
		case err != nil:
			return nil, nil, err
		case request.Step == pb.NarrowingStep_NARROWING_STEP_CANCEL && rule.RepeatedRegion == required:
		case request.IsRepeated && !isConfirmed && !r.isRepeated(rule, required):
			begin.Paths = append(begin.Paths, path)
		case rule.PendingRegion == required:
			finish.Paths, finish.LastStripeId = append(finish.Paths, path), max(finish.LastStripeId, rule.LastStripeId)
		// A region that only contains the confirmed one is recorded too, so that addRegionExclusions preserves that.
		case !isConfirmed, !slices.Contains(r.Regions, required), begin.ReplacesRule && rule.Region != required:
			begin.Paths = append(begin.Paths, path)
		}
	}
	if request.Step == pb.NarrowingStep_NARROWING_STEP_CANCEL {
		if err := r.omitScheduledPaths(finish); err != nil {
			return nil, nil, err
		}
		commands, err := r.planCancellation(finish, collectionRegion, isExpelled)
		return commands, nil, err
	}
	if err := r.checkRequestedRegion(request, collectionRegion); err != nil {
		return nil, nil, err
	}
	// The rule may have the region already, so that no command would check this.
	if begin.ReplacesRule {
		if err := r.checkReplacement(required); err != nil {
			return nil, nil, err
		}
	}
	if len(begin.Paths) > 0 {
		if err := r.checkBeginning(request, begin.Paths); err != nil {
			return nil, nil, err
		}
		return newNarrowingCommands(begin), nil, nil
	}
	if len(request.Paths) == 0 {
		return nil, nil, nil
	}
	// A confirmed path is searched too, because a rename or a duplicate may have given it content of a wider stripe.
	wider, err := r.findMovableData(request, request.Paths, finish.LastStripeId)
	if err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(wider.CopyError, wider.PartialError); err != nil {
		return nil, nil, err
	}
	for _, stripe := range wider.Reservations {
		commands = append(commands, &pb.DurabilityCommand{
			SessionId: stripe.SessionId, PublisherId: stripe.PublisherId,
			Command: &pb.DurabilityCommand_AbortStripe{AbortStripe: &pb.AbortStripeCommand{StripeId: stripe.Id}},
		})
	}
	commands = append(commands, r.newPartSweepCommands(wider.PartHashes, required)...)
	if len(commands) == 0 && len(wider.SharedFiles) > 0 {
		return nil, &pb.NarrowRegionResponse{SharedFiles: wider.SharedFiles}, nil
	}
	if len(commands) == 0 && len(wider.MovableStripeIDs) > 0 {
		return nil, &pb.NarrowRegionResponse{NeedsCompaction: true}, nil
	}
	// The uploads between the two steps may replace released copies, and so delete their stripes.
	if len(commands) > 0 || request.Step == pb.NarrowingStep_NARROWING_STEP_BEGIN {
		return commands, nil, nil
	}
	if waiting, err := r.checkErasure(wider, collectionRegion, required, isExpelled); waiting != nil || err != nil {
		return nil, waiting, err
	}
	return newNarrowingCommands(finish), nil, nil
}

// FindViolation returns the reason why data of paths may be outside required, or nil. The reason names no path, because
// the caller need not own the collection.
func (r *RegionRules) FindViolation(
	paths [][]byte, collectionRegion, required string, isExpelled func(site string) bool,
) (violation, _ error) {
	if len(paths) == 0 {
		return nil, nil
	}
	var lastStripeID uint64 // As in PlanNarrowing for confirmed paths.
	for _, path := range paths {
		if isConfirmed, err := r.isConfirmed(path, required); err != nil {
			return nil, err
		} else if !isConfirmed {
			lastStripeID = math.MaxUint64
			break
		}
	}
	wider, err := r.findMovableData(&pb.NarrowRegionRequest{Region: required}, paths, lastStripeID)
	if err != nil {
		return nil, err
	}
	if cmp.Or(wider.CopyError, wider.PartialError, wider.RemnantError) != nil ||
		len(wider.MovableStripeIDs)+len(wider.PartHashes) > 0 {
		return errcode.New(errcode.Placement, "a stripe outside region %q holds data of the selected paths", required), nil
	}
	waiting, err := r.checkErasure(wider, collectionRegion, required, isExpelled)
	if errcode.Get(err) == errcode.Unavailable {
		return err, nil
	} else if waiting != nil {
		return errcode.New(errcode.Unavailable, "stripes outside region %q that may hold data of the selected paths "+
			"have yet to be deleted", required), nil
	}
	return nil, err
}

// IsOutsideFederation reports whether no narrowing waits for the site with name, whose record in the registry is
// member or nil. It is expelled, or a restore has added it only for its groups, so that nobody can expel it.
func (r *RegionRules) IsOutsideFederation(name string, member *pb.Site) bool {
	site := r.table.GetSite(name)
	return member.GetExpelled() || member == nil && site != nil && isRecoveredSite(site)
}

// checkErasure returns what a confirmation waits for once no compaction is needed, or nil.
func (r *RegionRules) checkErasure(
	wider *WiderData, collectionRegion, required string, isExpelled func(site string) bool,
) (*pb.NarrowRegionResponse, error) {
	getWaiting := func() *pb.NarrowRegionResponse {
		sites := slices.DeleteFunc(slices.Sorted(maps.Keys(wider.UnconfirmedSites)), isExpelled)
		if len(sites) == 0 && !wider.HasReplacedStripe {
			return nil
		}
		return &pb.NarrowRegionResponse{UnconfirmedSites: sites, NeedsBackups: wider.HasReplacedStripe}
	}
	if wider.RemnantError != nil {
		return getWaiting(), wider.RemnantError
	}
	err := r.addPreservingSites(collectionRegion, required, wider.UnconfirmedSites)
	// This reads whole queues, so it comes last.
	if err == nil && getWaiting() == nil {
		err = r.addUnattributedDeletions(wider, required, isExpelled)
	}
	if waiting := getWaiting(); waiting != nil || err != nil {
		return waiting, err
	}
	if sites := slices.DeleteFunc(slices.Sorted(maps.Keys(wider.removedDiskBySite)), isExpelled); len(sites) > 0 {
		return nil, newUnerasedDiskError(sites[0], wider.removedDiskBySite[sites[0]], required)
	}
	return nil, nil
}

// checkRequestedRegion refuses an unknown region, and for a protect one that is too small or wider than the
// collection's.
func (r *RegionRules) checkRequestedRegion(request *pb.NarrowRegionRequest, collectionRegion string) error {
	var known []string
	for _, site := range r.table.Sites {
		known = append(known, site.Regions...)
	}
	if slices.Sort(known); !slices.Contains(known, request.Region) {
		return errcode.New(errcode.Placement, "unknown region %.80q; the regions are %q",
			request.Region, slices.Compact(known))
	}
	if request.IsForPublish {
		return nil
	}
	siteCount := len(known) - len(slices.DeleteFunc(known, func(name string) bool { return name == request.Region }))
	if siteCount < minSiteCount {
		return errcode.New(errcode.Placement, "region %q has %d sites; durable copies need at least %d",
			request.Region, siteCount, minSiteCount)
	}
	if !r.IsInside(request.Region, collectionRegion) {
		return errcode.New(errcode.Placement, "region %q does not narrow the collection's region %q",
			request.Region, collectionRegion)
	}
	return nil
}

// checkBeginning refuses a narrowing that cannot succeed, before it disturbs a running upload.
func (r *RegionRules) checkBeginning(request *pb.NarrowRegionRequest, paths [][]byte) error {
	wider, err := r.findMovableData(request, paths, math.MaxUint64)
	if err != nil {
		return err
	}
	return cmp.Or(wider.CopyError, wider.PartialError, r.checkRulesBeneath(paths, request.Region))
}

// newPartSweepCommands returns the commands that drop the parts of hashes outside required.
func (r *RegionRules) newPartSweepCommands(hashes map[string]bool, required string) (commands []*pb.DurabilityCommand) {
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(hashes)), maxSweptPartCount) {
		sweep := &pb.SweepBlobsCommand{Region: required}
		for _, hash := range batch {
			sweep.PartHashes = append(sweep.PartHashes, []byte(hash))
		}
		commands = append(commands, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{
			Snapshot: &pb.SnapshotCommand{CollectionId: r.CollectionID, Command: &pb.SnapshotCommand_SweepBlobs{SweepBlobs: sweep}},
		}})
	}
	return commands
}

// newNarrowingCommands returns nothing if command has no paths.
func newNarrowingCommands(command *pb.NarrowRegionCommand) []*pb.DurabilityCommand {
	if len(command.Paths) == 0 {
		return nil
	}
	return []*pb.DurabilityCommand{{Command: &pb.DurabilityCommand_NarrowRegion{NarrowRegion: command}}}
}
