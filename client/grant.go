package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
)

// Role is what a grant permits.
type Role string

// A reader fetches. A manager also revokes, and grants a project or protects a collection. In a group, a reader is an
// ordinary member.
const (
	RoleReader  Role = "reader"
	RoleManager Role = "manager"
)

// ErrNoGrant is the cause when RevokeGrant names a user who has never had a grant on the name.
var ErrNoGrant = errors.New("has never had a grant")

// Grant gives a user, a group or a guest access to a project or collection, or makes a user a member of a group.
type Grant struct {
	// User is NAME@SITE, group:NAME or guest:ID.
	User string
	// Role, if empty, is that of the user's existing grant, and otherwise RoleReader.
	Role Role
	// Expiry is zero for a grant that never expires. In a request, zero keeps an existing grant's expiry.
	Expiry time.Time
	// RemovesExpiry, in a request without Expiry, makes an existing grant permanent.
	RemovesExpiry bool
	// WithSnapshots lets the reader of a collection also read its earlier versions. In a request, false keeps what an
	// existing grant has, unless RemovesSnapshots is set.
	WithSnapshots, RemovesSnapshots bool
	// ConfirmsRestoredFiles is needed in the first request for a project that release 6960906 has restored without a replica.
	ConfirmsRestoredFiles bool
	// ReadVersion, in a request, is the GrantList.Version that the user has seen. The grant fails if a revocation
	// followed it. 0 reads the version first.
	ReadVersion uint64
	// Tag, Label and Creator describe a guest.
	Tag, Label, Creator string
}

func toGrant(grant *pb.Grant) Grant {
	role := RoleReader
	if grant.GetRole() == pb.GrantRole_GRANT_ROLE_MANAGER {
		role = RoleManager
	}
	converted := Grant{User: grant.GetUser(), Role: role, Expiry: fromNanos(grant.GetExpiresNs()), WithSnapshots: grant.GetWithSnapshots()}
	if guest := grant.GetGuest(); guest != nil {
		converted.Tag, converted.Label, converted.Creator = guest.Tag, guest.Label, principal.FromSubject(guest.Creator).GetAddress()
	}
	return converted
}

func toGrants(grants []*pb.Grant) (converted []Grant) {
	for _, grant := range grants {
		converted = append(converted, toGrant(grant))
	}
	return converted
}

// GrantList has the grants of a project or collection, or the members of a group apart from its owner.
type GrantList struct {
	Name, Owner string
	// Grants include the guests only for a manager or the owner.
	Grants []Grant
	// Version is for Grant.ReadVersion.
	Version uint64
	// IsSuspended is set for a group that its owner has not confirmed since a restore.
	IsSuspended bool
	// CanRevoke is set if the user is the owner or a manager, in person or through a group.
	CanRevoke bool
}

// GetGrants is a linearizable read of a project, a collection or group:NAME.
func (c *Client) GetGrants(ctx context.Context, name string) (GrantList, error) {
	if err := names.ValidateOwnedName(name); err != nil {
		return GrantList{}, err
	}
	list, err := callCore(ctx, c, pb.NewGroupsClient(c.profile.Core).GetGrants, &pb.GetGrantsRequest{Name: name})
	return GrantList{
		Name: list.GetName(), Owner: list.GetOwner(), Grants: toGrants(list.GetGrants()), Version: list.GetVersion(), IsSuspended: list.GetIsSuspended(),
		CanRevoke: list.GetCanRevoke(),
	}, err
}

// callCore makes one unary call within the timeout.
func callCore[Request, Reply any](
	ctx context.Context, c *Client, call func(context.Context, Request, ...grpc.CallOption) (Reply, error), request Request,
) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	reply, err := call(ctx, request)
	return reply, explainUnimplemented(err)
}

func explainUnimplemented(err error) error {
	if errcode.IsUnimplemented(err) {
		return errcode.New(errcode.Unavailable, "the core runs a release without this command, which needs federation version %d", version.V4)
	}
	return err
}

// readGrantVersion returns the version of name before a grant, and the grant of user unless name is a project.
func (c *Client) readGrantVersion(ctx context.Context, name, user string) (uint64, Grant, error) {
	if !names.IsGroup(name) {
		// The cores of every release have this call.
		if project, err := c.readCurrentProject(ctx, name); project != nil || err != nil {
			return project.GetVersion(), Grant{}, err
		}
	}
	list, err := c.GetGrants(ctx, name)
	if index := slices.IndexFunc(list.Grants, func(grant Grant) bool { return grant.User == user }); index >= 0 {
		return list.Version, list.Grants[index], err
	}
	return list.Version, Grant{}, err
}

// AddGrant is SetGrant without its result.
func (c *Client) AddGrant(ctx context.Context, project string, grant Grant) error {
	_, err := c.SetGrant(ctx, project, grant)
	return err
}

// SetGrant gives grant.User access to project, which may also be a collection or group:NAME, or changes what grant sets.
// It returns the grant that the user then has. A revocation that commits during the call makes it fail. It fails
// with KindDenied after the change if the user keeps the role or the snapshots that grant removes.
func (c *Client) SetGrant(ctx context.Context, project string, grant Grant) (Grant, error) {
	request := &pb.ProjectRequest{
		Project: project, Grant: &pb.Grant{User: grant.User, ExpiresNs: toNanos(grant.Expiry)},
		KeepsRole: grant.Role == "", KeepsExpiry: grant.Expiry.IsZero() && !grant.RemovesExpiry,
		RemovesSnapshots: grant.RemovesSnapshots && !grant.WithSnapshots, ConfirmsRestoredFiles: grant.ConfirmsRestoredFiles,
	}
	switch grant.Role {
	case "", RoleReader:
	case RoleManager:
		request.Grant.Role = pb.GrantRole_GRANT_ROLE_MANAGER
		if request.RemovesSnapshots {
			return Grant{}, errcode.New(errcode.Invalid, "role %q includes the snapshots of a collection, so a grant cannot remove them", RoleManager)
		}
	default:
		return Grant{}, errcode.New(errcode.Invalid, "role %q is neither %q nor %q", grant.Role, RoleReader,
			RoleManager)
	}
	if err := validateText("user", grant.User); err != nil {
		return Grant{}, err
	}
	currentVersion, previous, err := c.readGrantVersion(ctx, project, grant.User)
	if err != nil {
		return Grant{}, err
	}
	if grant.WithSnapshots {
		if err := c.requireVersion4(ctx, "grants of snapshots"); err != nil {
			return Grant{}, err
		}
	}
	request.ReadVersion = cmp.Or(grant.ReadVersion, currentVersion)
	request.Grant.WithSnapshots = grant.WithSnapshots || previous.WithSnapshots && !grant.RemovesSnapshots
	reply, err := c.changeProject(ctx, c.catalog.AddGrant, request)
	return toGrant(reply.GetGrant()), err
}

// FindNamesakes returns the grants of the other users who have the name of user, which is NAME@SITE.
func (p Project) FindNamesakes(user string) []Grant {
	name, _, _ := strings.Cut(user, "@")
	return slices.DeleteFunc(slices.Clone(p.Grants), func(grant Grant) bool {
		return grant.User == user || !strings.HasPrefix(grant.User, name+"@")
	})
}

// RevokeGrant ends the access of user, a Grant.User, to project, which may also be a collection or group:NAME. Once it
// has returned nil or ErrNoGrant, no new fetch by that user succeeds at any site. It fails with KindDenied if a group
// still gives that user access. It can be repeated.
func (c *Client) RevokeGrant(ctx context.Context, project, user string) error {
	if err := validateText("user", user); err != nil {
		return err
	}
	request := &pb.ProjectRequest{Project: project, Grant: &pb.Grant{User: user}}
	reply, err := c.changeProject(ctx, c.catalog.RevokeGrant, request)
	if reply.GetWasNeverGranted() {
		return errcode.New(errcode.NotFound, "%s %w on %q", user, ErrNoGrant, project)
	}
	return err
}
