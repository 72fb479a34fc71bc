package projects

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func (s *Service) AddGrant(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	r, err := s.core.BeginDirectRequest(ctx, principal.RoleUser)
	if err != nil {
		return nil, err
	}
	grant := &pb.Grant{
		User: message.Grant.GetUser(), Role: message.Grant.GetRole(), ExpiresNs: message.Grant.GetExpiresNs(),
	}
	if _, _, err := principal.ParseAddress(grant.User); err != nil {
		return nil, err
	}
	return proposeProjectChange(ctx, s.core, r.Caller, message, &pb.SharingCommand{
		Command: &pb.SharingCommand_AddGrant{AddGrant: grant}, KeepsRole: message.KeepsRole,
		KeepsExpiry: message.KeepsExpiry,
	})
}

func (s *Service) RevokeGrant(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return view.ServeUnary(ctx, s.core, message, revokeGrant, pb.CatalogClient.RevokeGrant, principal.RoleUser)
}

// revokeGrant commits the revocation for any user, because it fences a grant in flight. It then tells a
// repeated revocation from one that names the wrong user.
func revokeGrant(ctx context.Context, r *view.Request, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	user := message.Grant.GetUser()
	if _, _, err := principal.ParseAddress(user); err != nil {
		return nil, err
	}
	_, accessErr := sharing.GetAccess(r.Replica.GetReader(raftgroup.Access), user, message.Project)
	command := &pb.SharingCommand{Command: &pb.SharingCommand_RevokeGrant{RevokeGrant: user}}
	response, err := proposeProjectChange(ctx, r.Core, r.Caller, message, command)
	if err != nil {
		return nil, err
	}
	response.WasNeverGranted = new(accessErr != nil)
	if accessErr == nil {
		return response, nil
	}
	if err := r.WaitApplied(ctx, raftgroup.Access, response.Positions[0].Index); err != nil {
		return nil, err
	}
	reader := r.Replica.GetReader(raftgroup.Access)
	err = sharing.ScanHistory(reader, response.Project.Id, func(record *pb.AuditRecord) error {
		if record.Action == "grant" && record.TargetUser == user {
			response.WasNeverGranted = new(false)
			return kv.ErrStopScan
		}
		return nil
	})
	return response, err
}
