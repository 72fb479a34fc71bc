package local

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// EndJobExclusions lets the jobs of a collection save paths again, because a confirmed user began to protect those at
// startIndex. Later exclusions stay.
func (r *Replica) EndJobExclusions(ctx context.Context, collectionID uint64, paths [][]byte, startIndex uint64) error {
	if err := r.WaitApplied(ctx, raftgroup.Durability, startIndex); err != nil {
		return err
	}
	if hasExclusions, err := jobstate.HasExclusions(r.GetReader(raftgroup.Durability), collectionID); !hasExclusions {
		return err
	}
	command := &pb.JobCommand_EndExclusions{EndExclusions: &pb.EndExclusionsCommand{Paths: paths, StartIndex: startIndex}}
	return r.ProposeAndApply(ctx, &pb.DurabilityCommand{
		Command: &pb.DurabilityCommand_Job{Job: &pb.JobCommand{CollectionId: collectionID, Command: command}},
	})
}
