package writer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/format/pack"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/health"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/manifests"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// ReserveStripes implements pb.DurabilityServer.
func (s *Service) ReserveStripes(ctx context.Context, request *pb.ReserveStripesRequest) (*pb.ReserveStripesResponse, error) {
	publisher, err := s.callers.RequireJobPublisher(ctx)
	if err != nil {
		return nil, err
	}
	collection, err := s.callers.RequireCollection(ctx, publisher, request.CollectionId)
	if err != nil {
		return nil, err
	}
	if count := len(request.PayloadSizes); count == 0 || count > contentstate.MaxStripesPerReservation {
		return nil, errcode.New(errcode.Invalid, "payload_sizes has %d elements; expected 1 to %d", count, contentstate.MaxStripesPerReservation)
	}
	paths := request.Paths
	if err := cmp.Or(names.ValidatePrefix(paths.GetFirstPath()), names.ValidatePrefix(paths.GetLastPath())); err != nil {
		return nil, err
	}
	// The commit would be refused too, and its fragments could not be deleted while the mismatch lasts.
	if err := s.health.CheckMismatches(s.replica.GetMismatches()); err != nil {
		return nil, err
	}
	request.AvoidSites = s.addSuspectedSites(request.AvoidSites)
	pendingCount := int(s.reservingCount.Add(1)) - 1
	defer s.reservingCount.Add(-1)
	stripes, logIndex, err := s.proposePlan(ctx, func(state local.Snapshot) (*pb.DurabilityCommand, error) {
		activeVersion := s.replica.GetVersion(raftgroup.Durability)
		command, err := planReservationOrWait(ctx, state, publisher.Id, request, func(state local.Snapshot) (*pb.DurabilityCommand, error) {
			return planReservation(state, activeVersion, publisher, collection, request, pendingCount)
		})
		if err != nil {
			return nil, err
		}
		reservation := command.GetReserveStripes()
		reservation.RegionVersion, reservation.Paths = request.RegionVersion, request.Paths
		if err := s.applyQuota(ctx, state, collection.Id, command); err != nil {
			return nil, err
		}
		if request.Purpose == pb.SessionPurpose_SESSION_PURPOSE_COMPACTION {
			return command, addCompactionSources(state, command.GetReserveStripes(), request.SourceStripeIds)
		}
		// After planning, so that a federation too small for a key is refused with that reason.
		return command, s.health.WaitUntilReady(ctx, func() error {
			key, err := s.health.GetWriteKey()
			for _, stripe := range command.GetReserveStripes().Stripes {
				stripe.KeyId = key.GetKeyId()
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	// A retry has the key of its first attempt.
	key, err := s.health.GetKey(ctx, stripes[0].KeyId)
	if err != nil {
		return nil, err
	}
	return &pb.ReserveStripesResponse{Stripes: stripes, LogIndex: logIndex, FederationPublicKey: key.PublicKey}, nil
}

func planReservation(
	state local.Snapshot, activeVersion uint32, publisher *pb.Publisher, collection *pb.Collection,
	request *pb.ReserveStripesRequest, pendingCount int,
) (*pb.DurabilityCommand, error) {
	reservation := &pb.ReserveStripesCommand{RequestId: request.RequestId, RetainUntilNs: request.RetainUntilNs, Purpose: request.Purpose}
	command := &pb.DurabilityCommand{
		SessionId: request.SessionId, PublisherId: publisher.Id, Command: &pb.DurabilityCommand_ReserveStripes{ReserveStripes: reservation},
	}
	// A retry needs no plan, and its first attempt may have taken the last of the pledges.
	if stripes, err := contentstate.GetRequestResult(state, request.SessionId, publisher.Id, request.RequestId); err != nil || stripes != nil {
		return command, err
	}
	if err := contentstate.CheckRegionVersion(state, collection.Id, request.RegionVersion); err != nil {
		return nil, err
	}
	if request.Purpose == pb.SessionPurpose_SESSION_PURPOSE_COMPACTION {
		var err error // Apply checks the other conditions.
		if state.Table.MayUseRepairRoom, err = contentstate.MayUseRepairRoom(state, collection.Id, activeVersion); err != nil {
			return nil, err
		}
	}
	collectionRegion := cmp.Or(collection.Region, local.GetDefaultRegion(state.Table, publisher.Site))
	planner := placement.Planner{Table: state.Table, Random: local.NewRandom(), OwnerSite: publisher.Site, AvoidSites: request.AvoidSites}
	planner.PendingCount = pendingCount
	planner.IsExcluded = func(site string) bool { return slices.Contains(request.ExcludeSites, site) }
	for _, payloadSize := range request.PayloadSizes {
		stripe := &pb.Stripe{
			FormatVersion: cmp.Or(request.FormatVersion, erasure.FormatVersion),
			CollectionId:  collection.Id, Region: cmp.Or(request.Region, collectionRegion), PayloadSize: payloadSize,
			CountsAllocatedBytes: true,
		}
		if stripe.Region != collectionRegion {
			stripe.CollectionRegion = collectionRegion
		}
		reservation.Stripes = append(reservation.Stripes, stripe)
	}
	return command, planner.PlanReservation(reservation)
}

// ReassignGroups implements pb.DurabilityServer.
func (s *Service) ReassignGroups(ctx context.Context, request *pb.ReassignGroupsRequest) (*pb.GetStripeResponse, error) {
	publisher, err := s.callers.RequireJobPublisher(ctx)
	if err != nil {
		return nil, err
	}
	request.AvoidSites = s.addSuspectedSites(request.AvoidSites)
	stripes, logIndex, err := s.proposePlan(ctx, func(state local.Snapshot) (*pb.DurabilityCommand, error) {
		return planReassignmentOrWait(state, publisher, request)
	})
	if err != nil {
		return nil, err
	}
	return &pb.GetStripeResponse{Stripe: stripes[0], LogIndex: logIndex}, nil
}

func planReassignment(state local.Snapshot, publisher *pb.Publisher, request *pb.ReassignGroupsRequest) (*pb.DurabilityCommand, error) {
	reassignment := &pb.ReassignGroupsCommand{RequestId: request.RequestId, StripeId: request.StripeId}
	command := &pb.DurabilityCommand{
		SessionId: request.SessionId, PublisherId: publisher.Id, Command: &pb.DurabilityCommand_ReassignGroups{ReassignGroups: reassignment},
	}
	if stripes, err := contentstate.GetRequestResult(state, request.SessionId, publisher.Id, request.RequestId); err != nil || stripes != nil {
		return command, err
	}
	stripe, err := contentstate.GetSessionStripe(state, request.SessionId, publisher.Id, request.StripeId)
	if err != nil {
		return nil, err
	}
	planner := placement.Planner{Table: state.Table, Random: local.NewRandom(), OwnerSite: publisher.Site, AvoidSites: request.AvoidSites}
	for _, groupIndex := range slices.Compact(slices.Sorted(slices.Values(request.GroupIndexes))) {
		if int(groupIndex) >= len(stripe.Groups) {
			return nil, errcode.New(errcode.Invalid, "stripe %d has no group %d", stripe.Id, groupIndex)
		}
		current := stripe.Groups[groupIndex]
		replacement, err := planner.PlanReassignment(stripe, int(groupIndex))
		if err != nil {
			return nil, err
		}
		if request.Optional && (replacement.Site == current.Site || replacement.Site == publisher.Site || slices.Contains(request.AvoidSites, replacement.Site)) {
			return nil, errcode.New(errcode.Placement, "no partner outside avoid_sites %q can take group %d of stripe %d", request.AvoidSites, groupIndex, stripe.Id)
		}
		replacement.Generation = current.Generation
		reassignment.Placements = append(reassignment.Placements, &pb.GroupPlacement{GroupIndex: groupIndex, Group: replacement})
		stripe.Groups[groupIndex] = replacement
		stripe.RetiredGroups = append(stripe.RetiredGroups, &pb.GroupPlacement{GroupIndex: groupIndex, Group: current})
	}
	return command, nil
}

// CommitStripe implements pb.DurabilityServer.
func (s *Service) CommitStripe(ctx context.Context, request *pb.CommitStripeRequest) (*pb.CommitStripeResponse, error) {
	publisher, err := s.callers.RequireUnconfirmedPublisher(ctx)
	if err != nil {
		return nil, err
	}
	stripe, staleGroupIndexes, err := s.verifyCommit(publisher, request)
	if err != nil || len(staleGroupIndexes) > 0 {
		if err := s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
			return nil, err
		}
		if _, err := s.callers.RequireUnconfirmedPublisher(ctx); err != nil {
			return nil, err
		}
		if stripe, staleGroupIndexes, err = s.verifyCommit(publisher, request); err != nil {
			return nil, err
		}
	}
	if len(staleGroupIndexes) > 0 {
		return &pb.CommitStripeResponse{StaleGroupIndexes: staleGroupIndexes}, nil
	}
	if !pack.HasIntactItems(request) {
		return nil, errcode.New(errcode.Corrupt, "the items of stripe %d differ from items_checksum, so the memory of the agent or "+
			"of the core is faulty", request.StripeId)
	}
	for _, item := range request.Items {
		if file := item.GetFile(); len(file.GetHash()) != len(content.Hash{}) || file.GetCollectionId() != stripe.CollectionId {
			return nil, errcode.New(errcode.Invalid, "item %q has a hash of %d bytes and collection %d; expected %d bytes and collection %d",
				file.GetPath(), len(file.GetHash()), file.GetCollectionId(), len(content.Hash{}), stripe.CollectionId)
		}
		if err := checkLabelSalt(stripe, item); err != nil {
			return nil, err
		}
	}
	if err := s.checkExtentSalts(stripe, request.Items); err != nil {
		return nil, err
	}
	for _, acknowledgement := range request.Acknowledgements {
		acknowledgement.Signature = nil
	}
	if err := s.VerifyPackCapsule(ctx, stripe, request.PackCapsule); err != nil {
		return nil, err
	}
	checkStart, listSilentGroups := time.Now(), s.startHolderCheck(ctx, stripe)
	change, err := s.prepareCommit(ctx, stripe, request.Items)
	if err != nil {
		return nil, err
	}
	// After an election, the holders' answers are older than the failure that caused it.
	if time.Since(checkStart) > health.PingInterval && len(listSilentGroups()) == 0 {
		listSilentGroups = s.startHolderCheck(ctx, stripe)
	}
	if silentIndexes := listSilentGroups(); len(silentIndexes) > 0 {
		change.Retract()
		return &pb.CommitStripeResponse{StaleGroupIndexes: silentIndexes}, nil
	}
	if !s.waitForPrecedingCommits(ctx, request.PrecedingStripeIds) {
		change.Retract()
		return &pb.CommitStripeResponse{IsDeferred: true}, nil
	}
	proposalContext, endAnnouncement := s.replica.AnnounceStripeCommit(ctx, stripe.Id)
	defer endAnnouncement()
	result, logIndex, err := s.proposeCommit(proposalContext, publisher, stripe, request)
	switch {
	case err != nil:
		change.RetractIfRejected(err)
	case len(result.StaleGroupIndexes)+len(result.RefusedIndexes) > 0:
		change.Retract()
	default:
		err = s.confirmCommit(ctx, stripe.Id, logIndex)
	}
	if result.GetSupersedesStripes() {
		result.SupersedingStripeIds = append(result.SupersedingStripeIds, stripe.Id)
	}
	if err := errors.Join(err, s.manifests.CopyManifests(context.WithoutCancel(ctx), result.GetSupersedingStripeIds())); err != nil {
		return nil, err
	}
	return &pb.CommitStripeResponse{
		LogIndex: logIndex, StaleGroupIndexes: result.StaleGroupIndexes, RefusedItemIndexes: result.RefusedIndexes,
	}, nil
}

// precedingCommitTimeout is short, because the evidence of prepareCommit ages meanwhile. The preceding commits began
// the same checks earlier.
const precedingCommitTimeout = 200 * time.Millisecond

// waitForPrecedingCommits reports whether this core's next proposal will follow the commits of stripeIDs.
func (s *Service) waitForPrecedingCommits(ctx context.Context, stripeIDs []uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, precedingCommitTimeout)
	defer cancel()
	return s.replica.WaitForStripeCommits(ctx, stripeIDs) == nil
}

// prepareCommit confirms the caller, hears enough peers and writes the audit record, in one round trip. The record
// precedes the proposal, because a commit takes effect even if its writer has left.
func (s *Service) prepareCommit(ctx context.Context, stripe *pb.Stripe, items []*pb.PackItem) (*callers.Change, error) {
	check, err := s.callers.StartAgentCheck(ctx, stripe.CollectionId)
	if err != nil {
		return nil, err
	}
	var change *callers.Change
	isLikely := s.health.CheckLossTolerance(stripe.KeyId, s.health.IsPresumedLive) == nil
	record := startRecord(isLikely, func() (err error) {
		change, err = s.recordProtect(check.Collection, stripe, items)
		return err
	})
	err = s.health.WaitForLivePeers(ctx, func(isLive func(health.SiteNode) bool) error {
		if err := check.Confirm(); err != nil {
			return err
		}
		return s.health.CheckLossTolerance(stripe.KeyId, isLive)
	})
	if err != nil {
		if isLikely && record() == nil {
			change.Retract()
		}
		return nil, err
	}
	err = record()
	return change, err
}

// startRecord returns a function that ends once write has. If the checks of its command are likely to pass, write begins at
// once, so that the audit log's round trip overlaps theirs.
func startRecord(isLikely bool, write func() error) (wait func() error) {
	wait = once.NewValue(write)
	if isLikely {
		go func() { _ = wait() }()
	}
	return wait
}

// proposeCommit omits the hashes that a stage has replicated. If that is refused, it sends them all.
func (s *Service) proposeCommit(
	ctx context.Context, publisher *pb.Publisher, stripe *pb.Stripe, request *pb.CommitStripeRequest,
) (*pb.DurabilityResult, uint64, error) {
	propose := func(command *pb.CommitStripeCommand) (*pb.DurabilityResult, uint64, error) {
		return s.replica.ProposeCommand(ctx, &pb.DurabilityCommand{
			SessionId: request.SessionId, PublisherId: publisher.Id,
			Command: &pb.DurabilityCommand_CommitStripe{CommitStripe: command},
		})
	}
	complete := &pb.CommitStripeCommand{
		StripeId: stripe.Id, PackCapsule: request.PackCapsule, FragmentHashes: request.FragmentHashes,
		Items: stripestate.EncodeItems(stripe.CollectionId, request.Items), Acknowledgements: request.Acknowledgements,
		LabelSalts: stripestate.ListLabelSalts(request.Items), UnstablePaths: request.UnstablePaths,
	}
	command, err := contentstate.OmitStagedHashes(s.replica.GetReader(raftgroup.Durability), stripe, complete)
	if err != nil {
		return nil, 0, err
	}
	result, logIndex, err := propose(command)
	if command != complete && errcode.Get(err) == errcode.Conflict {
		return propose(complete)
	}
	return result, logIndex, err
}

// checkLabelSalt requires a salt of exactly the items that have a new root.
func checkLabelSalt(stripe *pb.Stripe, item *pb.PackItem) error {
	expectedSize := 0
	if item.GetRecord().GetRootSize() > 0 && !stripe.IsCompacted {
		expectedSize = blob.LabelSaltSize
	}
	if size := len(item.GetRecord().GetLabelSalt()); size != expectedSize {
		return errcode.New(errcode.Invalid, "label_salt of item %q has %d bytes; expected %d",
			item.GetFile().GetPath(), size, expectedSize)
	}
	return nil
}

// checkExtentSalts requires that no extent has a label salt, or each one of a stripe of format 1.
func (s *Service) checkExtentSalts(stripe *pb.Stripe, items []*pb.PackItem) error {
	expectedSize := 0
	if len(items) > 0 && len(items[0].GetExtent().GetLabelSalt()) > 0 && stripe.FormatVersion != blob.FormatVersion {
		expectedSize = pack.LabelSaltSize
	}
	if expectedSize > 0 && s.replica.GetVersion(raftgroup.Durability) < version.V4 {
		return errcode.New(errcode.Unavailable, "the manifests have yet to activate version %d", version.V4)
	}
	for _, item := range items {
		if size := len(item.GetExtent().GetLabelSalt()); size != expectedSize {
			return errcode.New(errcode.Invalid, "label_salt of the extent of %q has %d bytes; expected %d",
				item.GetFile().GetPath(), size, expectedSize)
		}
	}
	return nil
}

// recordProtect names each file once, with the stripe that holds its root or, in format 1, its beginning.
func (s *Service) recordProtect(collection *pb.Collection, stripe *pb.Stripe, items []*pb.PackItem) (*callers.Change, error) {
	var paths [][]byte
	for _, item := range items {
		isNamed := item.GetRecord().GetRootSize() > 0 || item.GetRecord() == nil && item.GetExtent().GetFirstBlock() == 0
		if isNamed && !item.Abandoned {
			paths = append(paths, item.GetFile().GetPath())
		}
	}
	if len(paths) == 0 || stripe.IsCompacted {
		return nil, nil
	}
	return s.callers.BeginChange(collection.Owner, "protect", collection, paths)
}

// confirmCommit returns once a majority of the voters has the stripe committed. The result of the
// command alone comes from one replica, which may have diverged.
func (s *Service) confirmCommit(ctx context.Context, stripeID, logIndex uint64) error {
	if err := s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex); err != nil {
		return err
	}
	view := s.replica.OpenView(raftgroup.Durability)
	stripe, err := stripestate.GetStripeWithoutHashes(view, stripeID)
	view.Close()
	if err != nil {
		return err
	}
	if stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		return errcode.New(errcode.Unavailable, "the replica of site %s does not have stripe %d as committed", s.site, stripeID)
	}
	return s.replica.WaitMajorityAgreement(ctx, raftgroup.Durability, view.AppliedIndex)
}

// verifyCommit returns the stripe of request, and the groups whose acknowledgement was not signed
// by their present store for their present generation. A generation names one store forever, so
// what passes here cannot come from another store when the command is applied.
func (s *Service) verifyCommit(publisher *pb.Publisher, request *pb.CommitStripeRequest) (*pb.Stripe, []uint32, error) {
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, nil, err
	}
	defer state.Close()
	stripe, err := contentstate.GetSessionStripe(state, request.SessionId, publisher.Id, request.StripeId)
	if err != nil {
		return nil, nil, err
	}
	if len(request.Acknowledgements) != len(stripe.Groups) {
		return nil, nil, errcode.New(errcode.Invalid, "stripe %d has %d groups, but the commit has %d acknowledgements", stripe.Id, len(stripe.Groups), len(request.Acknowledgements))
	}
	var staleGroupIndexes []uint32
	for _, acknowledgement := range request.Acknowledgements {
		if int(acknowledgement.GroupIndex) >= len(stripe.Groups) {
			return nil, nil, errcode.New(errcode.Invalid, "stripe %d has no group %d", stripe.Id, acknowledgement.GroupIndex)
		}
		// A retry of a commit that succeeded needs no evidence, and its groups may have moved since.
		if stripe.State == pb.StripeState_STRIPE_STATE_RESERVED && !manifests.IsSignedFor(state.Table, stripe.Groups[acknowledgement.GroupIndex], acknowledgement) {
			staleGroupIndexes = append(staleGroupIndexes, acknowledgement.GroupIndex)
		}
	}
	return stripe, staleGroupIndexes, nil
}

// AbortStripe implements pb.DurabilityServer.
func (s *Service) AbortStripe(ctx context.Context, request *pb.AbortStripeRequest) (*pb.Empty, error) {
	_, err := s.callers.ProposeForSession(ctx, request.SessionId, &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_AbortStripe{AbortStripe: &pb.AbortStripeCommand{StripeId: request.StripeId}},
	})
	return &pb.Empty{}, err
}

// RenewSession implements pb.DurabilityServer.
func (s *Service) RenewSession(ctx context.Context, request *pb.SessionRequest) (*pb.Empty, error) {
	_, err := s.callers.ProposeForSession(ctx, request.SessionId, &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_RenewSession{RenewSession: &pb.RenewSessionCommand{}},
	})
	return &pb.Empty{}, err
}

// EndSession implements pb.DurabilityServer.
func (s *Service) EndSession(ctx context.Context, request *pb.SessionRequest) (*pb.Position, error) {
	logIndex, err := s.callers.ProposeForSession(ctx, request.SessionId, &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_EndSession{EndSession: &pb.EndSessionCommand{}},
	})
	return &pb.Position{Group: raftgroup.Durability, Index: logIndex}, err
}
