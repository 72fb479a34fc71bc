package revocations

import (
	"cmp"
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/catalog/publishing"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// repeatRemoval leaves the end of holds to the leader's maintenance, and removed items to the project's next change.
func (r *repeater) repeatRemoval(ctx context.Context, removal sharing.Removal) error {
	if err := cmp.Or(r.waitLinearizable(ctx, raftgroup.Durability), r.waitLinearizable(ctx, raftgroup.Access)); err != nil {
		return err
	}
	target, commands, err := removal.ListCommands(r.replica.GetReader(raftgroup.Access))
	if len(commands) == 0 || err != nil {
		return err
	}
	if target.Collection != nil {
		return r.unpublishCollection(ctx, target.Collection, commands[0])
	}
	if isKept, err := r.keepMarkedCopies(ctx, target.Project); !isKept || err != nil {
		return err
	}
	for i := 0; i < len(commands) && err == nil; i++ {
		err = r.proposeCommand(ctx, &pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: commands[i]}})
	}
	return err
}

func (r *repeater) unpublishCollection(ctx context.Context, collection *pb.Collection, command *pb.SharingCommand) error {
	err := r.waitLinearizable(ctx, raftgroup.GetIndexID(collection.Shard))
	if err == nil {
		err = publishing.RecordReplacedPaths(ctx, r.replica, collection)
	}
	if err == nil {
		err = r.proposeCommand(ctx, &pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: command}})
	}
	if err == nil {
		collection, err = sharing.GetCollection(r.replica.GetReader(raftgroup.Access), collection.Id)
	}
	if err != nil || !collection.Unpublished {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	return publishing.ClearCollection(ctx, r.replica, collection)
}

// keepMarkedCopies keeps a removal from project from releasing a copy whose snapshots are pruned: the undone history may
// have had another reference to it. The removal of a link also removes its target, so this covers every collection.
func (r *repeater) keepMarkedCopies(ctx context.Context, project *pb.Project) (isKept bool, _ error) {
	collectionIDs, err := contentstate.ListMarkedCollections(r.replica.GetReader(raftgroup.Durability))
	if err != nil {
		return false, err
	}
	collectionIDs = slices.DeleteFunc(collectionIDs, func(id uint64) bool { return !slices.Contains(project.CollectionIds, id) })
	if len(collectionIDs) > 0 && r.replica.GetVersion(raftgroup.Durability) < version.V5 {
		r.runtime.Logger.Warn("a removal of an undone restore is not repeated, because it could release a last copy", "project", project.Name)
		return false, nil
	}
	for _, id := range collectionIDs {
		marks := &pb.SnapshotCommand_MarkProjectItems{MarkProjectItems: &pb.MarkProjectItemsCommand{KeepsMarkedCopies: true}}
		command := &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: &pb.SnapshotCommand{CollectionId: id, Command: marks}}}
		proposalCtx, cancel := context.WithTimeout(ctx, consensusTimeout)
		_, err := r.replica.Propose(proposalCtx, consensus.Proposal{Group: raftgroup.Durability, Message: command})
		cancel()
		if err != nil {
			return false, err
		}
	}
	return true, nil
}
