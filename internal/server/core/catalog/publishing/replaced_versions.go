package publishing

import (
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/archived"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// recordReplacedVersions precedes an unpublication of name, which deletes the index's entries. For an archived version that
// was replaced before version.V5, such an entry is the only record of the replacement.
func recordReplacedVersions(ctx context.Context, core *view.Core, name string) error {
	r, err := core.BeginDirectRequest(ctx, view.ReaderRoles...)
	if err != nil {
		return err
	}
	user, err := r.GetCallerUser(ctx)
	if err != nil {
		return err
	}
	if err := r.ApplyConsistency(ctx, &pb.Consistency{Linearizable: true}, raftgroup.Access); err != nil {
		return err
	}
	collection, err := sharing.GetOwnedCollection(core.Replica.GetReader(raftgroup.Access), user, name)
	if errcode.IsRefusal(err) {
		return nil // The command reports that.
	} else if err != nil {
		return err
	}
	return RecordReplacedPaths(ctx, core.Replica, collection)
}

// RecordReplacedPaths is recordReplacedVersions for a caller that is authorized.
func RecordReplacedPaths(ctx context.Context, replica *consensus.Node, collection *pb.Collection) (err error) {
	shardID := raftgroup.GetIndexID(collection.Shard)
	if replica.GetVersion(shardID) < version.V5 {
		return nil
	}
	// The replacements precede the activation that this replica of the shard has applied.
	for start := []byte{}; start != nil && err == nil; {
		target := &pb.IndexIncarnation{CollectionId: collection.Id, PublisherId: collection.PublisherId}
		target.ReplacedPaths, start, err = archived.ListReplacedPaths(
			replica.GetReader(shardID), replica.GetReader(raftgroup.Durability), collection.Id, start)
		if err = errors.Join(err, ctx.Err()); err == nil && len(target.ReplacedPaths) > 0 {
			command := &pb.IndexCommand{Command: &pb.IndexCommand_ClearCollection{ClearCollection: target}}
			_, err = replica.Propose(ctx, view.NewIndexProposal(collection.Shard, command))
		}
	}
	return err
}
