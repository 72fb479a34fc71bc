// Package quotas serves the usage and the quotas of users and sites, and keeps the owners of collections that the
// durability group records in step with the access group.
package quotas

import (
	"context"
	"log/slog"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
)

// Service implements pb.QuotasServer. Its loop is RunOwnerSync.
type Service struct {
	pb.UnimplementedQuotasServer
	replica *local.Replica
	trust   *identity.Trust
	logger  *slog.Logger
}

// NewService returns the Service of a core.
func NewService(runtime *node.Runtime, replica *local.Replica) *Service {
	return &Service{replica: replica, trust: runtime.Trust, logger: runtime.Logger}
}

// prepareRead returns once the local accounts reflect every entry, of the access group too, that preceded the call.
func (s *Service) prepareRead(ctx context.Context) error {
	if err := s.replica.CatchUp(ctx); err != nil {
		return err
	}
	if active := s.replica.GetVersion(raftgroup.Durability); active < version.V4 {
		return errcode.New(errcode.Unavailable, "usage and quotas need federation version %d, and %d is active", version.V4, active)
	}
	return s.syncOwners(ctx)
}

// GetUsage implements pb.QuotasServer.
func (s *Service) GetUsage(ctx context.Context, _ *pb.Empty) (*pb.UsageReport, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAdmin)
	if err == nil {
		err = s.prepareRead(ctx)
	}
	if err != nil {
		return nil, err
	}
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	var accounts []string
	if caller.Role == principal.RoleUser {
		accounts = []string{caller.GetAddress(), caller.Site}
		err = membership.VerifyAccess(s.replica.GetReader(raftgroup.Access), caller, caller.GetAddress())
	} else {
		accounts, err = usagestate.ListUsers(state)
		for _, site := range state.Table.Sites {
			accounts = append(accounts, site.Name)
		}
	}
	if err != nil {
		return nil, err
	}
	report := &pb.UsageReport{}
	for _, name := range accounts {
		row, err := usagestate.GetRow(state, state.Table, name)
		if err != nil {
			return nil, err
		}
		if usagestate.IsUser(name) {
			report.Users = append(report.Users, row)
		} else {
			report.Sites = append(report.Sites, row)
		}
	}
	return report, nil
}

// SetQuota implements pb.QuotasServer.
func (s *Service) SetQuota(ctx context.Context, request *pb.SetQuotaRequest) (*pb.SetQuotaResponse, error) {
	caller, rule, err := callers.RequireApprover(ctx, s.replica, s.trust)
	if err == nil {
		err = s.prepareRead(ctx)
	}
	// Apply refuses the users of other sites, whether or not they exist.
	if _, site, _ := principal.ParseAddress(request.Name); err == nil && site == caller.Site {
		_, err = membership.GetUser(s.replica.GetReader(raftgroup.Access), request.Name)
	}
	if err != nil {
		return nil, err
	}
	command := &pb.SetQuotaCommand{Request: request, ActorSite: caller.Site, Rule: rule}
	if err := s.replica.ProposeAndApply(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_SetQuota{SetQuota: command}}); err != nil {
		return nil, err
	}
	s.logger.Info("an administrator has set or approved a quota", "administrator", caller.GetAddress(), "name", request.Name,
		"kind", request.Quota.Kind, "bytes", request.Quota.Bytes)
	state, err := s.replica.OpenSnapshot()
	if err != nil {
		return nil, err
	}
	defer state.Close()
	account, err := usagestate.GetAccount(state, request.Name)
	if err != nil {
		return nil, err
	}
	response := &pb.SetQuotaResponse{
		Approvals: usagestate.ListApprovals(account, request.Quota, rule, s.replica.GetUnixNanos()), RequiredApprovalCount: rule.RequiredCount,
	}
	if response.Row, err = usagestate.GetRow(state, state.Table, request.Name); err != nil {
		return nil, err
	}
	response.IsInEffect = usagestate.IsInEffect(response.Row, state.Table, request.Quota)
	return response, nil
}
