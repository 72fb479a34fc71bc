package view

import (
	"cmp"
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// CheckAccessAfterRead follows a read of the entries or copies of resolved, and precedes its reply. The groups replicate
// independently, so the read may have names that followed a revocation which the access replica lacked. The items of a
// project need no check, because the access group makes them visible.
func (r *Request) CheckAccessAfterRead(ctx context.Context, resolved *Resolution) error {
	collection := resolved.Collection
	if collection == nil || slices.Contains(r.ConfirmedGroups, raftgroup.Access) {
		return nil
	}
	batchIndex, batchErr := index.GetAccessIndex(r.Replica.GetCachedReader(raftgroup.GetIndexID(collection.Shard)), collection.Id)
	usage, usageErr := usagestate.GetCollectionUsage(r.Replica.GetCachedReader(raftgroup.Durability), collection.Id)
	requiredIndex := max(batchIndex, usage.GetAccessIndex())
	if err := cmp.Or(batchErr, usageErr); err != nil || requiredIndex <= r.resolvedIndex {
		return err
	}
	if err := r.requireIndex(ctx, raftgroup.Access, requiredIndex); err != nil {
		return err
	}
	_, err := r.ResolveName(ctx, resolved.Name)
	return err
}
