package listing

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// PrepareRead resolves name and brings the replica to the state that a read of path needs. It also
// returns a time such that the read has every change committed before it. The staleness must be counted from that time,
// because the replica may catch up between the read and its reply.
func PrepareRead(ctx context.Context, r *view.Request, name string, path []byte, consistency *pb.Consistency) (*view.Resolution, time.Time, error) {
	if err := names.ValidateTargetPath(path); err != nil {
		return nil, time.Time{}, err
	}
	groups := append(make([]raftgroup.ID, 0, 3), raftgroup.Access, raftgroup.Durability)
	if consistency.GetLinearizable() {
		// The local state predicts the shards, so that all groups are confirmed in one round trip.
		if predicted, err := r.Resolutions.ResolveName(r.Caller, name); err == nil {
			groups = view.AppendShardGroups(groups, predicted.SelectCollections(path))
		}
	}
	if err := r.ApplyConsistency(ctx, consistency, groups...); err != nil {
		return nil, time.Time{}, err
	}
	accessTime := r.GetConfirmedTime(raftgroup.Access)
	resolved, err := r.ResolveName(ctx, name)
	if err != nil {
		return nil, time.Time{}, err
	}
	groups = view.AppendShardGroups(groups, resolved.SelectCollections(path))
	if err := r.ApplyConsistency(ctx, consistency, groups...); err != nil {
		return nil, time.Time{}, err
	}
	if err := r.PreferLeader(ctx, groups[2:]); err != nil {
		return nil, time.Time{}, err
	}
	if err := r.ApplyReadPositions(ctx, consistency, groups...); err != nil {
		return nil, time.Time{}, err
	}
	r.ReadGroups = groups
	confirmedTime := r.GetConfirmedTime(groups...)
	if accessTime.Before(confirmedTime) {
		confirmedTime = accessTime
	}
	if resolved, err = linktargets.WithholdItems(ctx, r, resolved); err != nil {
		return nil, time.Time{}, err
	}
	return resolved, confirmedTime, r.WaitForItems(ctx, resolved.Project, groups)
}
