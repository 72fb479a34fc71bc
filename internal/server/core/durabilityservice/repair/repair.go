package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/manifests"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/placement"
)

const (
	repairPollTimeout = 20 * time.Second
	// taskPageSize and storeGroupPageSize keep a reply under 1 MiB.
	taskPageSize       = 256
	storeGroupPageSize = 2048
)

// ListRepairs implements pb.RepairServer.
func (s *Service) ListRepairs(ctx context.Context, request *pb.ListRepairsRequest) (*pb.ListRepairsResponse, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil {
		return nil, err
	}
	pollContext, cancel := context.WithTimeout(ctx, repairPollTimeout)
	defer cancel()
	for {
		response, err := s.readRepairPage(ctx, caller, request.Cursor)
		if err != nil || len(response.Tasks) > 0 {
			return response, err
		}
		if err := s.replica.WaitApplied(pollContext, raftgroup.Durability, response.LogIndex+1); pollContext.Err() != nil {
			return response, nil
		} else if err != nil {
			return nil, err
		}
	}
}

func (s *Service) readRepairPage(ctx context.Context, caller principal.Principal, cursor []byte) (*pb.ListRepairsResponse, error) {
	state, err := s.replica.OpenSharedSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	response := &pb.ListRepairsResponse{LogIndex: state.AppliedIndex}
	response.Cursor, err = stripestate.ScanRepairs(state, state.Table.GetStore(caller.Site, caller.Name), cursor, func(stripe *pb.Stripe, pending *pb.GroupPlacement) error {
		if len(response.Tasks) == taskPageSize {
			return kv.ErrStopScan
		}
		if pending.Method == pb.RepairMethod_REPAIR_METHOD_SUPPLIED {
			return nil
		}
		task, err := stripestate.NewRepairTask(state, stripe, pending)
		if err != nil {
			return err
		}
		state.Table.Annotate(stripe)
		response.Tasks = append(response.Tasks, task)
		if pending.Method == pb.RepairMethod_REPAIR_METHOD_REGENERATE {
			task.Owner, err = s.manifests.GetOwnerAgent(ctx, stripe)
		}
		return err
	})
	return response, err
}

// FinishRepairs implements pb.RepairServer.
func (s *Service) FinishRepairs(ctx context.Context, request *pb.FinishRepairsRequest) (*pb.Empty, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil {
		return nil, err
	}
	if len(request.Outcomes) > stripestate.MaxRepairBatchSize {
		return nil, errcode.New(errcode.Invalid, "the request has %d outcomes; the maximum is %d", len(request.Outcomes), stripestate.MaxRepairBatchSize)
	}
	for _, outcome := range request.Outcomes {
		if err := s.replica.WaitApplied(ctx, raftgroup.Durability, outcome.LogIndex); err != nil {
			return nil, err
		}
	}
	outcomes, err := s.verifyOutcomes(caller, request.Outcomes)
	if err == nil && len(outcomes) > 0 {
		_, _, err = s.replica.ProposeCommand(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_FinishRepairs{FinishRepairs: &pb.FinishRepairsCommand{Outcomes: outcomes}}})
	}
	return &pb.Empty{}, err
}

// verifyOutcomes returns the outcomes whose pending groups still exist. It turns one whose
// acknowledgement was not signed by the target into a failure.
func (s *Service) verifyOutcomes(caller principal.Principal, outcomes []*pb.RepairOutcome) ([]*pb.RepairResult, error) {
	state, err := s.replica.OpenSharedSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	var verified []*pb.RepairResult
	for _, outcome := range outcomes {
		stripe, err := stripestate.GetStripeWithoutHashes(state, outcome.StripeId)
		if err != nil {
			return nil, err
		}
		pending := placement.GetPendingGroup(stripe, outcome.GroupIndex)
		if pending == nil || pending.LogIndex != outcome.LogIndex {
			continue
		}
		executor := pending
		if pending.Method == pb.RepairMethod_REPAIR_METHOD_SUPPLIED {
			executor = placement.GetPendingGroup(stripe, pending.SupplierGroupIndex)
		}
		if executor.GetGroup().GetSite() != caller.Site || executor.GetGroup().GetStore() != caller.Name {
			return nil, errcode.New(errcode.Denied, "store %s does not repair group %d of stripe %d", caller.GetAddress(), outcome.GroupIndex, stripe.Id)
		}
		result := &pb.RepairResult{StripeId: outcome.StripeId, GroupIndex: outcome.GroupIndex, LogIndex: outcome.LogIndex, RequestsSharedDecode: outcome.RequestsSharedDecode}
		if outcome.Acknowledgement != nil && manifests.IsSignedFor(state.Table, pending.Group, outcome.Acknowledgement) {
			result.AcknowledgementDigest = stripestate.DigestAcknowledgement(outcome.Acknowledgement)
		}
		verified = append(verified, result)
	}
	// The state machine needs the outcomes of a stripe next to each other.
	slices.SortStableFunc(verified, func(a, b *pb.RepairResult) int { return cmp.Compare(a.StripeId, b.StripeId) })
	return verified, nil
}

// ReportDamage implements pb.RepairServer.
func (s *Service) ReportDamage(ctx context.Context, request *pb.ReportDamageRequest) (*pb.Empty, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if s.replica.GetVersion(raftgroup.Durability) < version.V5 {
		for _, group := range request.Groups {
			group.RowMask = 0
		}
	}
	if err == nil && len(request.Groups) > 0 {
		_, _, err = s.replica.ProposeCommand(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ReportDamage{
			ReportDamage: &pb.ReportDamageCommand{Site: caller.Site, Store: caller.Name, Groups: request.Groups},
		}})
	}
	return &pb.Empty{}, err
}

// AdoptGroup implements pb.RepairServer.
func (s *Service) AdoptGroup(ctx context.Context, request *pb.AdoptGroupRequest) (*pb.Empty, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil {
		return nil, err
	}
	if count := len(request.DiskIds); count > stripestate.MaxDisksPerStore {
		return nil, errcode.New(errcode.Invalid, "disk_ids has %d IDs; the maximum is %d", count, stripestate.MaxDisksPerStore)
	}
	return &pb.Empty{}, s.replica.ProposeAndApply(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_AdoptGroup{
		AdoptGroup: &pb.AdoptGroupCommand{Site: caller.Site, Store: caller.Name, Group: request},
	}})
}

// ListStoreGroups implements pb.RepairServer.
func (s *Service) ListStoreGroups(ctx context.Context, request *pb.ListStoreGroupsRequest) (*pb.ListStoreGroupsResponse, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleStore)
	if err != nil {
		return nil, err
	}
	state, err := s.replica.OpenCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	response, callerStore := &pb.ListStoreGroupsResponse{LogIndex: state.AppliedIndex}, state.Table.GetStore(caller.Site, caller.Name)
	header, err := keyspace.GetHeader(state)
	if err != nil {
		return nil, err
	}
	// Once the trailers are charged, repair moves groups away from a site that exceeds its pledge.
	site := state.Table.GetSite(caller.Site)
	response.PostponesTrailers = !header.AreTrailersCharged || site.GetUsedBytes() > site.GetPledgeBytes()
	reader := keyspace.NewBatchReader(state)
	defer reader.Close()
	isCaller := func(_ *pb.StorageSite, store *pb.StorageStore) bool { return store == callerStore }
	return response, stripestate.ScanGroups(state, state.Table, isCaller, request.StartAfter, func(stripeID uint64, groups []stripestate.IndexedGroup) error {
		groupIndex := groups[0].GetGroupIndex()
		stripe, err := stripestate.GetStripeWithoutHashes(reader, stripeID)
		if err == nil {
			_, err = stripestate.LoadHashes(reader, stripe, stripe.Groups[groupIndex])
		}
		if err != nil {
			return err
		}
		response.Groups = append(response.Groups, &pb.StoreGroup{
			Stripe:     &pb.Stripe{Id: stripeID, FormatVersion: stripe.FormatVersion, Layout: stripe.Layout, PayloadSize: stripe.PayloadSize},
			GroupIndex: uint32(groupIndex), Group: stripe.Groups[groupIndex],
		})
		if len(response.Groups) == storeGroupPageSize {
			return kv.ErrStopScan
		}
		return nil
	})
}
