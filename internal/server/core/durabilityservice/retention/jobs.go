package retention

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// updateJobExclusion precedes the batches of request, so that no job of the collection saves what they release. It reports
// whether the collection has an active job.
func (s *Service) updateJobExclusion(ctx context.Context, collectionID uint64, request *pb.UpdateCopiesRequest) (hasJobs bool, _ error) {
	active, _, err := jobstate.ListJobs(s.replica.GetReader(raftgroup.Durability), collectionID)
	if err != nil || len(active) == 0 {
		return false, err
	}
	path := append([]byte{}, request.Path...) // A nil path would leave the command empty.
	command := &pb.JobCommand{CollectionId: collectionID, Command: &pb.JobCommand_IncludeInJobs{IncludeInJobs: path}}
	if request.Action == pb.CopyAction_COPY_ACTION_RELEASE {
		command.Command = &pb.JobCommand_ExcludeFromJobs{ExcludeFromJobs: path}
	}
	return true, s.replica.ProposeAndApply(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Job{Job: command}})
}

func newNoCopyError(request *pb.UpdateCopiesRequest, hasJobs bool) error {
	effect := ""
	if hasJobs && request.Action == pb.CopyAction_COPY_ACTION_RELEASE {
		effect = "; the collection's jobs leave it out from now on"
	} else if hasJobs {
		effect = "; the collection's jobs no longer leave it out"
	}
	return errcode.New(errcode.NotFound, "%q has no durable copy%s", request.Collection+":"+string(request.Path), effect)
}
