package callers

import (
	"cmp"
	"context"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// RequireSnapshotReader confirms the state, and returns a collection whose snapshots the calling user may read.
func (a *Authorizer) RequireSnapshotReader(ctx context.Context, name string) (*pb.Collection, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateName(name)); err != nil {
		return nil, err
	}
	if err := a.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return nil, err
	}
	state := a.replica.GetReader(raftgroup.Access)
	access, err := sharing.GetAccess(state, caller.GetAddress(), name)
	if err := cmp.Or(membership.VerifyAccess(state, caller, caller.GetAddress()), err); err != nil {
		return nil, err
	}
	return access.Collection, cmp.Or(access.RequireCollection(sharing.RoleReader), access.RequireSnapshots())
}
