// Package groups creates, deletes and lists groups, and answers who owns, manages or has been granted a name.
package groups

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// Service implements pb.GroupsServer.
type Service struct {
	pb.UnimplementedGroupsServer
	core *view.Core
}

func NewService(core *view.Core) *Service { return &Service{core: core} }

func (s *Service) CreateGroup(ctx context.Context, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	command := &pb.SharingCommand{Command: &pb.SharingCommand_CreateGroup{CreateGroup: &pb.Empty{}}}
	return view.NewChangeResponse(s.core.ProposeAsUser(ctx, message, message.Name, command))
}

func (s *Service) DeleteGroup(ctx context.Context, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	command := &pb.SharingCommand{Command: &pb.SharingCommand_DeleteGroup{DeleteGroup: &pb.Empty{}}}
	return view.NewChangeResponse(s.core.ProposeAsUser(ctx, message, message.Name, command))
}

func (s *Service) ListGroups(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.UserGroup]) error {
	user, state, err := s.core.OpenUserView(stream.Context())
	if err != nil {
		return err
	}
	list, err := sharing.ListDirectAccess(state, user)
	state.Close()
	for i := 0; i < len(list) && err == nil; i++ {
		// A restore may have revived a membership, so a suspended group is listed only to its owner.
		if group := list[i].Group; group != nil && (!group.IsSuspended || group.Owner == user) {
			err = stream.Send(group)
		}
	}
	return err
}

func (s *Service) GetGrants(ctx context.Context, message *pb.GetGrantsRequest) (*pb.GrantList, error) {
	user, state, err := s.core.OpenUserView(ctx)
	if err != nil {
		return nil, err
	}
	defer state.Close()
	if err := names.ValidateOwnedName(message.Name); err != nil {
		return nil, err
	}
	access, err := sharing.GetAccess(state, user, message.Name)
	if err != nil {
		return nil, err
	}
	list := &pb.GrantList{Name: access.Name, Owner: access.GetOwner(), Version: state.AppliedIndex, IsSuspended: access.Group.GetIsSuspended()}
	if list.CanRevoke = access.Role >= sharing.RoleManager; access.Project != nil {
		list.Version = access.Project.Version
	}
	list.Grants, err = sharing.ListVisibleGrants(state, access)
	return list, err
}

func (s *Service) ListOwnedNames(message *pb.ListOwnedNamesRequest, stream grpc.ServerStreamingServer[pb.OwnedName]) error {
	r, err := s.core.BeginDirectRequest(stream.Context(), principal.RoleAdmin)
	_, site, addressErr := principal.ParseAddress(message.User)
	if err := cmp.Or(err, addressErr); err != nil {
		return err
	}
	if err := r.ConfirmGroups(stream.Context(), raftgroup.Access); err != nil {
		return err
	}
	owned, err := listOwnedNames(r, message.User, site)
	for i := 0; i < len(owned) && err == nil; i++ {
		err = stream.Send(owned[i])
	}
	return err
}

func listOwnedNames(r *view.Request, user, site string) (owned []*pb.OwnedName, _ error) {
	state := r.Replica.OpenView(raftgroup.Access)
	defer state.Close()
	registry, err := membership.GetRegistry(state)
	if err != nil {
		return nil, err
	}
	if !sharing.CanListOwnedNames(registry, r.Caller.Site, site) {
		return nil, errcode.New(errcode.Denied, "only an administrator of site %s lists the names of %s, unless that site is lost or expelled", site, user)
	}
	_, err = membership.GetUser(state, user)
	if err := cmp.Or(membership.VerifyNotRevoked(state, r.Caller), err); err != nil {
		return nil, err
	}
	list, err := sharing.ListDirectAccess(state, user)
	for i := 0; i < len(list) && err == nil; i++ {
		access := list[i]
		if access.Role != sharing.RoleOwner {
			continue
		}
		name := &pb.OwnedName{Group: access.Group}
		if project := access.Project; project != nil {
			name.Project = &pb.Project{Name: project.Name, Owner: project.Owner, Frozen: project.Frozen}
		} else if access.Collection != nil {
			var request *pb.AuditRecord
			request, err = sharing.FindTransferRequest(state, access)
			name.Collection, name.TransferRequester, name.RequestedOwner = view.RedactCollection(access.Collection, ""), request.GetUser(), request.GetTargetUser()
		}
		owned = append(owned, name)
	}
	return owned, err
}

func (s *Service) AuthorizeManager(ctx context.Context, message *pb.AuthorizeManagerRequest) (*pb.Empty, error) {
	r, err := s.core.BeginDirectRequest(ctx, principal.RoleAgent)
	if err := cmp.Or(err, names.ValidateName(message.Collection), names.ValidateTargetPath(message.Path)); err != nil {
		return nil, err
	}
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	// An agent runs under a user's control, so it learns nothing about other users' names.
	served, err := r.Resolutions.ResolveName(r.Caller, message.Collection)
	if err != nil {
		return nil, err
	}
	if err := served.RequireCollection(sharing.RoleOwner); err != nil {
		return nil, err
	}
	resolved, err := r.Resolutions.ResolveName(principal.FromSubject(message.Subject), message.Collection)
	if err != nil {
		return nil, err
	}
	if err := resolved.RequireCollection(sharing.RoleManager); err != nil || message.OmitsRecord {
		return &pb.Empty{}, err
	}
	return &pb.Empty{}, r.RecordRead(resolved, &pb.AuditRecord{Action: "request-protect", Paths: [][]byte{message.Path}})
}
