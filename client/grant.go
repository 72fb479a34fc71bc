package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Role is what a grant permits.
type Role string

// A reader fetches. A manager also grants and revokes.
const (
	RoleReader  Role = "reader"
	RoleManager Role = "manager"
)

// ErrNoGrant is the cause when RevokeGrant names a user who has never had a grant on the project.
var ErrNoGrant = errors.New("has never had a grant")

// Grant gives one user access to a project.
type Grant struct {
	// User is NAME@SITE.
	User string
	// Role, if empty, is that of the user's existing grant, and otherwise RoleReader.
	Role Role
	// Expiry is zero for a grant that never expires. In a request, zero keeps an existing grant's expiry.
	Expiry time.Time
	// RemovesExpiry, in a request without Expiry, makes an existing grant permanent.
	RemovesExpiry bool
}

func toGrant(grant *pb.Grant) Grant {
	role := RoleReader
	if grant.GetRole() == pb.GrantRole_GRANT_ROLE_MANAGER {
		role = RoleManager
	}
	return Grant{User: grant.GetUser(), Role: role, Expiry: fromNanos(grant.GetExpiresNs())}
}

// AddGrant is SetGrant without its result.
func (c *Client) AddGrant(ctx context.Context, project string, grant Grant) error {
	_, err := c.SetGrant(ctx, project, grant)
	return err
}

// SetGrant gives grant.User access to project, or changes the role or expiry that grant sets. It returns
// the grant that the user then has.
func (c *Client) SetGrant(ctx context.Context, project string, grant Grant) (Grant, error) {
	request := &pb.ProjectRequest{
		Project: project, Grant: &pb.Grant{User: grant.User, ExpiresNs: toNanos(grant.Expiry)},
		KeepsRole: grant.Role == "", KeepsExpiry: grant.Expiry.IsZero() && !grant.RemovesExpiry,
	}
	switch grant.Role {
	case "", RoleReader:
	case RoleManager:
		request.Grant.Role = pb.GrantRole_GRANT_ROLE_MANAGER
	default:
		return Grant{}, errcode.New(errcode.Invalid, "role %q is neither %q nor %q", grant.Role, RoleReader,
			RoleManager)
	}
	if err := validateText("user", grant.User); err != nil {
		return Grant{}, err
	}
	reply, err := c.changeProject(ctx, c.guardCall(ctx, project, c.catalog.AddGrant), request)
	return toGrant(reply.GetGrant()), err
}

// FindNamesakes returns the grants of the other users who have the name of user, which is NAME@SITE.
func (p Project) FindNamesakes(user string) []Grant {
	name, _, _ := strings.Cut(user, "@")
	return slices.DeleteFunc(slices.Clone(p.Grants), func(grant Grant) bool {
		return grant.User == user || !strings.HasPrefix(grant.User, name+"@")
	})
}

// RevokeGrant ends the access of user to project. Once it has returned nil or ErrNoGrant, no new fetch by
// that user succeeds at any site. It can be repeated.
func (c *Client) RevokeGrant(ctx context.Context, project, user string) error {
	if err := validateText("user", user); err != nil {
		return err
	}
	request := &pb.ProjectRequest{Project: project, Grant: &pb.Grant{User: user}}
	reply, err := c.changeProject(ctx, c.catalog.RevokeGrant, request)
	if reply.GetWasNeverGranted() {
		return errcode.New(errcode.NotFound, "%s %w on project %q", user, ErrNoGrant, project)
	}
	return err
}
