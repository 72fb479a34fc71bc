package view

import (
	"cmp"
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// getAccess returns the role of subject on name. tagName may be empty.
func getAccess(reader kv.Reader, subject principal.Principal, name, tagName string) (*sharing.Access, error) {
	user, err := getUser(reader, subject)
	guestName, isGuest := names.FromGuestUserName(subject.Name)
	if isGuest && subject.Role == principal.RoleUser && errcode.Get(err) == errcode.NotFound {
		access, _, err := sharing.GetGuestAccess(reader, subject.Site, guestName)
		if err == nil && (access.Name != name || access.Guest.Tag != tagName) {
			return nil, sharing.NewHiddenNameError(user, name)
		}
		return access, err
	}
	if err != nil {
		return nil, err
	}
	access, err := sharing.GetAccess(reader, user, name)
	if err == nil && IsHiddenFromAgent(subject, access) {
		return nil, sharing.NewHiddenNameError(user, name)
	}
	return access, err
}

// IsHiddenFromAgent reports whether subject is an agent, and access a grant on a collection. Agents of every release
// take a collection that they can look up for their owner's.
func IsHiddenFromAgent(subject principal.Principal, access *sharing.Access) bool {
	return subject.Role == principal.RoleAgent && access.Collection != nil && access.Role != sharing.RoleOwner
}

// RequireVersion4 returns errcode.Unavailable unless federation version 4, which feature needs, is active.
func (r *Request) RequireVersion4(ctx context.Context, feature string) error {
	if r.Replica.GetVersion(raftgroup.Access) >= version.V4 {
		return nil
	}
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil || r.Replica.GetVersion(raftgroup.Access) >= version.V4 {
		return err
	}
	return errcode.New(errcode.Unavailable, "%s needs federation version %d, which is not active yet", feature, version.V4)
}

// OpenUserView authenticates the call of a user, and returns a linearizable view of the access group, which the caller
// must close.
func (c *Core) OpenUserView(ctx context.Context) (user string, _ *consensus.View, _ error) {
	r, err := c.BeginDirectRequest(ctx, principal.RoleUser)
	if err == nil {
		err = r.ConfirmGroups(ctx, raftgroup.Access)
	}
	if err == nil {
		user, err = r.GetCallerUser(ctx)
	}
	if err != nil {
		return "", nil, err
	}
	return user, c.Replica.OpenView(raftgroup.Access), nil
}

// ProposeAsUser commits command as the calling user's change of name. The state machine checks the name and the role.
func (c *Core) ProposeAsUser(
	ctx context.Context, message retryableRequest, name string, command *pb.SharingCommand,
) (*pb.SharingResult, *pb.Position, error) {
	r, err := c.BeginDirectRequest(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateOwnedName(name)); err != nil {
		return nil, nil, err
	}
	return c.ProposeSharing(ctx, message, r.NewCommand(name, command))
}

// NewChangeResponse converts the results of ProposeSharing.
func NewChangeResponse(_ *pb.SharingResult, position *pb.Position, err error) (*pb.ChangeNameResponse, error) {
	if err != nil {
		return nil, err
	}
	return &pb.ChangeNameResponse{Positions: []*pb.Position{position}}, nil
}
