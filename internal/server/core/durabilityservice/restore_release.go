package durabilityservice

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// getRestoreRelease returns nil if header has no restore.
func (s *service) getRestoreRelease(header *pb.DurabilityHeader, rule *pb.ApprovalRule) *pb.RestoreRelease {
	last := stripestate.GetLastRestore(header.Restores)
	if last == nil {
		return nil
	}
	return &pb.RestoreRelease{
		RestoreId: last.LogIndex, IsReleased: last.IsReleased, RequiredApprovalCount: rule.RequiredCount,
		Approvals: contentstate.ListApprovals(last, rule, s.replica.GetUnixNanos()),
	}
}

// ApproveRelease implements pb.StorageMaintenanceServer.
func (s *service) ApproveRelease(ctx context.Context, request *pb.ApproveReleaseRequest) (*pb.RestoreRelease, error) {
	caller, rule, err := callers.RequireApprover(ctx, s.replica, s.trust)
	if err != nil {
		return nil, err
	}
	approval := &pb.ApproveReleaseCommand{
		RestoreLogIndex: request.RestoreId, Site: caller.Site, Rule: rule,
	}
	command := &pb.DurabilityCommand{Command: &pb.DurabilityCommand_ApproveRelease{ApproveRelease: approval}}
	if err := s.replica.ProposeAndApply(ctx, command); err != nil {
		return nil, err
	}
	header, err := keyspace.GetHeader(s.replica.GetReader(raftgroup.Durability))
	if err != nil {
		return nil, err
	}
	release := s.getRestoreRelease(header, approval.Rule)
	s.logger.Warn("the release of preserved fragments was approved", "administrator", caller.GetAddress(),
		"restore_id", request.RestoreId, "is_released", release.GetIsReleased())
	return release, nil
}
