// Package guests creates guests, sets where they are allowed, and authenticates them for a gateway.
package guests

import (
	"cmp"
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// Service implements pb.GuestsServer.
type Service struct {
	pb.UnimplementedGuestsServer
	core *view.Core
}

func NewService(core *view.Core) *Service { return &Service{core: core} }

func (s *Service) CreateGuest(ctx context.Context, message *pb.CreateGuestRequest) (*pb.ChangeNameResponse, error) {
	r, err := s.core.BeginDirectRequest(ctx, principal.RoleUser)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(r.ConfirmGroups(ctx, raftgroup.Access), r.RequireVersion4(ctx, "a guest")); err != nil {
		return nil, err
	}
	resolved, err := r.ResolveName(ctx, message.Project)
	if err != nil {
		return nil, err
	}
	if err := resolved.RequireProject(sharing.RoleManager); err != nil {
		return nil, err
	}
	if err := s.core.RequireConfirmedFiles(ctx, resolved.User, resolved.Name); err != nil {
		return nil, err
	}
	if resolved.Tag == nil {
		return nil, errcode.New(errcode.Invalid, "a guest reads one tag of project %q, and the request names none", resolved.Name)
	}
	guest := &pb.Guest{SecretHash: message.SecretHash, Tag: resolved.Tag.Name, TagId: resolved.Tag.Id, Label: message.Label}
	if guest.CollectionIds, err = r.ListCollectionsWithItems(ctx, resolved, resolved.Collections); err != nil {
		return nil, err
	}
	return view.NewChangeResponse(s.core.ProposeSharing(ctx, message, r.NewCommand(resolved.Name, &pb.SharingCommand{
		ReadVersion: message.ReadVersion, Command: &pb.SharingCommand_AddGuest{AddGuest: &pb.Grant{ExpiresNs: message.ExpiresNs, Guest: guest}},
	})))
}

func (s *Service) SetGuestPolicy(ctx context.Context, message *pb.SetGuestPolicyRequest) (*pb.ChangeNameResponse, error) {
	r, err := s.core.BeginDirectRequest(ctx, principal.RoleUser, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	if isForSite := message.Name == ""; isForSite != (r.Caller.Role == principal.RoleAdmin) {
		return nil, errcode.New(errcode.Denied, "an owner allows or forbids guests for one collection, and an administrator, "+
			"who names no collection, for the site")
	}
	if message.Name != "" {
		if err := names.ValidateName(message.Name); err != nil {
			return nil, err
		}
	}
	command := &pb.SharingCommand{Command: &pb.SharingCommand_SetGuestPolicy{SetGuestPolicy: message.Policy}}
	return view.NewChangeResponse(s.core.ProposeSharing(ctx, message, r.NewCommand(message.Name, command)))
}

func (s *Service) AuthenticateGuest(ctx context.Context, message *pb.AuthenticateGuestRequest) (*pb.GuestSession, error) {
	r, err := s.core.BeginDirectRequest(ctx, principal.RoleGateway)
	if err != nil {
		return nil, err
	}
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	state := s.core.Replica.OpenView(raftgroup.Access)
	defer state.Close()
	if err := membership.VerifyNotRevoked(state, r.Caller); err != nil {
		return nil, err
	}
	access, grant, err := sharing.AuthenticateGuest(state, r.Caller.Site, message.SecretHash, s.core.Replica.GetUnixNanos())
	if err != nil {
		return nil, err
	}
	registry, err := membership.GetRegistry(state)
	if err != nil {
		return nil, err
	}
	guest := principal.Principal{Site: r.Caller.Site, Role: principal.RoleUser, Name: names.ToGuestUserName(access.User), Generation: grant.Guest.LogIndex}
	guest.History, _ = principal.FindHistory(registry, guest.Generation) // The state has that entry.
	// The check of requests exempts a gateway, and this reply has the description.
	isSuspended, err := sharing.IsSuspended(state, registry.History, access.GetID())
	if isSuspended || membership.FindSite(registry, guest.Site).GetIsSuspended() {
		return nil, errcode.New(errcode.Denied, "the guest is suspended after a restore of the metadata")
	}
	tag, tagErr := sharing.GetTag(state, access.Project, grant.Guest.Tag)
	description, descriptionErr := sharing.GetDescription(state, access.GetID())
	session := &pb.GuestSession{Subject: transport.ToSubject(guest), Project: access.Name, Tag: tag, Description: description, ExpiresNs: grant.ExpiresNs}
	return session, cmp.Or(err, tagErr, descriptionErr)
}
