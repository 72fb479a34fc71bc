package durabilityservice

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// newApprovalRule returns the rule of the federation's other decisions.
func newApprovalRule(directory *pb.Directory) *pb.ApprovalRule {
	rule := &pb.ApprovalRule{
		RequiredCount: uint32(membership.GetRequiredApprovalCount(directory)),
		LifetimeNs:    int64(membership.ApprovalLifetime), AdminRevocationIndexes: map[string]uint64{},
	}
	for _, site := range directory.GetSites() {
		if site.AdminRevocationIndex != 0 {
			rule.AdminRevocationIndexes[site.Name] = site.AdminRevocationIndex
		}
		if membership.CanApprove(site) {
			rule.EligibleSites = append(rule.EligibleSites, site.Name)
		}
	}
	return rule
}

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
	caller, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	directory, err := membership.GetDirectory(s.replica.GetReader(raftgroup.Access))
	if err != nil {
		return nil, err
	}
	// The first check may have used a directory from before the caller's revocation.
	s.trust.Update(directory)
	if _, err := transport.RequirePeer(ctx, principal.RoleAdmin); err != nil {
		return nil, err
	}
	approval := &pb.ApproveReleaseCommand{
		RestoreLogIndex: request.RestoreId, Site: caller.Site, Rule: newApprovalRule(directory),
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
