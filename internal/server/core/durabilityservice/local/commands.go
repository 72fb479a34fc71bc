package local

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// NewUpdateCopiesCommand wraps command for the log.
func NewUpdateCopiesCommand(command *pb.UpdateCopiesCommand) *pb.DurabilityCommand {
	return &pb.DurabilityCommand{Command: &pb.DurabilityCommand_UpdateCopies{UpdateCopies: command}}
}

// ProposeCopyUpdate returns the result of command and its log index. It logs a range instead of the files if it can.
// It waits a while for every replica to apply a bulk update, so that a caller's pending batches bound their backlog.
func (r *Replica) ProposeCopyUpdate(ctx context.Context, command *pb.UpdateCopiesCommand) (*pb.DurabilityResult, uint64, error) {
	result, logIndex, err := r.proposeRangeOrFiles(ctx, command)
	if err == nil && len(command.Files) >= minBulkWeight {
		ctx, cancel := context.WithTimeout(ctx, replicaLagTimeout)
		defer cancel()
		_ = r.WaitReplicasApplied(ctx, raftgroup.Durability, logIndex) // The update has committed.
	}
	return result, logIndex, err
}

func (r *Replica) proposeRangeOrFiles(ctx context.Context, command *pb.UpdateCopiesCommand) (*pb.DurabilityResult, uint64, error) {
	if r.GetVersion(raftgroup.Durability) >= version.V4 {
		converted, err := contentstate.ConvertToRange(r.GetReader(raftgroup.Durability), command)
		if err != nil {
			return nil, 0, err
		}
		if converted != nil {
			if result, logIndex, err := r.ProposeCommand(ctx, NewUpdateCopiesCommand(converted)); !result.GetIsRangeOutdated() {
				return result, logIndex, err
			}
		}
	}
	return r.ProposeCommand(ctx, NewUpdateCopiesCommand(command))
}

// ProposeSnapshotCommand returns the result of command and its log index.
func (r *Replica) ProposeSnapshotCommand(ctx context.Context, command *pb.SnapshotCommand) (*pb.SnapshotResult, uint64, error) {
	result, logIndex, err := r.ProposeCommand(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
	return result.GetSnapshot(), logIndex, err
}

// UpdateStore logs the record of a store, and waits for the local replica.
func (r *Replica) UpdateStore(ctx context.Context, site string, store *pb.StorageStore) error {
	command := &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_UpdateStore{UpdateStore: &pb.UpdateStoreCommand{Site: site, Store: store}},
	}
	if r.GetVersion(raftgroup.Durability) >= version.V3 {
		command.ProposerIndex = r.GetAppliedIndex(raftgroup.Durability)
	}
	return r.ProposeAndApply(ctx, command)
}
