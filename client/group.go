package client

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// Group is a flat set of users from any sites. SetGrant, RevokeGrant, GetGrants, Transfer and ReadAudit take its Name,
// to add, remove and list its members. SetGrant and RevokeGrant also take that as Grant.User.
type Group struct {
	// Name is group:NAME.
	Name string
	// Owner is a member and a manager too.
	Owner string
}

// CreateGroup creates a group that the user owns. name is NAME or group:NAME.
func (c *Client) CreateGroup(ctx context.Context, name string) error {
	return c.changeName(ctx, pb.NewGroupsClient(c.profile.Core).CreateGroup, &pb.ChangeNameRequest{Name: names.JoinGroupName(name)})
}

// DeleteGroup ends every grant to a group. A later group with that name has none of them.
func (c *Client) DeleteGroup(ctx context.Context, name string) error {
	return c.changeName(ctx, pb.NewGroupsClient(c.profile.Core).DeleteGroup, &pb.ChangeNameRequest{Name: names.JoinGroupName(name)})
}

// ListGroups returns the groups of which the user is a member, in order.
func (c *Client) ListGroups(ctx context.Context) (groups []Group, _ error) {
	err := receiveAll(ctx, c.options.Timeout, pb.NewGroupsClient(c.profile.Core).ListGroups, &pb.Empty{}, func(group *pb.UserGroup) {
		groups = append(groups, Group{Name: group.Name, Owner: group.Owner})
	})
	return groups, explainUnimplemented(err)
}

// OwnedName is a collection, a project or a group.
type OwnedName struct {
	Name string
	// Kind is "collection", "project" or "group".
	Kind string
	// TransferRequester is a manager of the collection who has asked for its transfer to RequestedOwner, or empty.
	TransferRequester, RequestedOwner string
}

// ListOwnedNames returns what user, NAME@SITE, owns. The client's profile must be an administrator's of that site.
func (c *Client) ListOwnedNames(ctx context.Context, user string) (owned []OwnedName, _ error) {
	if _, _, err := principal.ParseAddress(user); err != nil {
		return nil, err
	}
	request := &pb.ListOwnedNamesRequest{User: user}
	err := receiveAll(ctx, c.options.Timeout, pb.NewGroupsClient(c.profile.Core).ListOwnedNames, request, func(name *pb.OwnedName) {
		converted := OwnedName{name.Collection.GetName(), "collection", name.TransferRequester, name.RequestedOwner}
		if name.Project != nil {
			converted.Name, converted.Kind = name.Project.Name, "project"
		} else if name.Group != nil {
			converted.Name, converted.Kind = name.Group.Name, "group"
		}
		owned = append(owned, converted)
	})
	return owned, explainUnimplemented(err)
}
