package projects

import (
	"cmp"
	"context"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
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
		WithSnapshots: message.Grant.GetWithSnapshots(),
	}
	if names.IsGuest(grant.User) {
		return nil, errcode.New(errcode.Invalid, "the grant of %.80q cannot change: create another guest", grant.User)
	}
	if err := validateGrantRequest(ctx, r, message); err != nil {
		return nil, err
	}
	if !message.ConfirmsRestoredFiles {
		if err := s.core.RequireConfirmedFiles(ctx, r.Caller.GetAddress(), message.Project); err != nil {
			return nil, err
		}
	}
	removesSnapshots := message.RemovesSnapshots && r.Replica.GetVersion(raftgroup.Access) >= version.V4
	response, err := proposeProjectChange(ctx, s.core, r.Caller, message, &pb.SharingCommand{
		Command: &pb.SharingCommand_AddGrant{AddGrant: grant}, KeepsRole: message.KeepsRole,
		KeepsExpiry: message.KeepsExpiry, RemovesSnapshots: removesSnapshots,
	})
	if err == nil && removesSnapshots && response.Project == nil && response.Grant.GetRole() == pb.GrantRole_GRANT_ROLE_MANAGER {
		return nil, errcode.New(errcode.Denied, "%s is a manager of %q, and so still reads its snapshots: also pass --role reader", grant.User, message.Project)
	}
	return response, err
}

func (s *Service) RevokeGrant(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return view.ServeUnary(ctx, s.core, message, revokeGrant, pb.CatalogClient.RevokeGrant, principal.RoleUser)
}

// revokeGrant commits the revocation for any user, because it fences a grant in flight. It then tells a
// repeated revocation from one that names the wrong user.
func revokeGrant(ctx context.Context, r *view.Request, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	user := message.Grant.GetUser()
	if err := validateGrantRequest(ctx, r, message); err != nil {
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
	revoked, err := sharing.FindAccess(reader, "", message.Project)
	if revoked == nil {
		return response, err // The name has been deleted since.
	}
	err = sharing.ScanHistory(reader, revoked.GetID(), func(record *pb.AuditRecord) error {
		if record.Action == "grant" && record.TargetUser == user {
			response.WasNeverGranted = new(false)
			return kv.ErrStopScan
		}
		return nil
	})
	return response, err
}

func validateGrantRequest(ctx context.Context, r *view.Request, message *pb.ProjectRequest) error {
	grantee := message.Grant.GetUser()
	if err := cmp.Or(names.ValidateOwnedName(message.Project), names.ValidateGrantee(grantee)); err != nil {
		return err
	}
	collectionID, err := sharing.GetCollectionID(r.Replica.GetReader(raftgroup.Access), message.Project)
	if err != nil || names.IsGroup(message.Project) || names.IsGroup(grantee) || names.IsGuest(grantee) {
		return cmp.Or(err, r.RequireVersion4(ctx, "a group or a guest"))
	}
	// Only the owner may learn that the name is a collection's.
	if _, err := r.Resolutions.ResolveName(r.Caller, message.Project); collectionID != 0 && err == nil {
		return r.RequireVersion4(ctx, "a grant on a collection")
	}
	return nil
}

// newRemainingAccessError reports a committed revocation or narrowing that has not ended the user's access.
func newRemainingAccessError(message *pb.ProjectRequest, groups []string) error {
	return errcode.New(errcode.Denied, "the direct grant of %s on %q is changed as requested, but that user keeps the access through %s: "+
		"remove the user there with 'fedstore group remove', or revoke the group", message.Grant.GetUser(), message.Project, strings.Join(groups, ", "))
}
