package listing

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// PrepareRead resolves name and brings the replica to the state that a read of path needs. It also
// returns the groups that the read uses.
func PrepareRead(ctx context.Context, r *view.Request, name string, path []byte, consistency *pb.Consistency) (*view.Resolution, []raftgroup.ID, error) {
	if err := names.ValidateTargetPath(path); err != nil {
		return nil, nil, err
	}
	groups := append(make([]raftgroup.ID, 0, 3), raftgroup.Access, raftgroup.Durability)
	if consistency.GetLinearizable() {
		// The local state predicts the shards, so that all groups are confirmed in one round trip.
		if predicted, err := r.Resolutions.ResolveName(r.Caller, name); err == nil {
			groups = view.AppendShardGroups(groups, predicted.SelectCollections(path))
		}
	}
	if err := r.ApplyConsistency(ctx, consistency, groups...); err != nil {
		return nil, nil, err
	}
	resolved, err := r.ResolveName(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	groups = view.AppendShardGroups(groups, resolved.SelectCollections(path))
	if err := r.ApplyConsistency(ctx, consistency, groups...); err != nil {
		return nil, nil, err
	}
	if err := r.PreferLeader(ctx, groups[2:]); err != nil {
		return nil, nil, err
	}
	r.ReadGroups = groups
	if resolved, err = linktargets.WithholdItems(ctx, r, resolved); err != nil {
		return nil, nil, err
	}
	return resolved, groups, r.WaitForItems(ctx, resolved.Project, groups)
}
