package retention

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// updateJobExclusion precedes the batches of request, so that no job of the collection saves what they release. It reports
// whether the collection has an active job, and whether it has left the jobs unchanged because every copy will be refused.
func (s *Service) updateJobExclusion(
	ctx context.Context, collectionID uint64, request *pb.UpdateCopiesRequest,
) (hasJobs, isRefused bool, _ error) {
	active, _, err := jobstate.ListJobs(s.replica.GetReader(raftgroup.Durability), collectionID)
	if err != nil || len(active) == 0 {
		return false, false, err
	}
	if request.Action == pb.CopyAction_COPY_ACTION_RELEASE {
		if isRefused, err := s.predictWholeRefusal(collectionID, request); isRefused || err != nil {
			return true, isRefused, err
		}
	}
	path := append([]byte{}, request.Path...) // A nil path would leave the command empty.
	command := &pb.JobCommand{CollectionId: collectionID, Command: &pb.JobCommand_IncludeInJobs{IncludeInJobs: path}}
	if request.Action == pb.CopyAction_COPY_ACTION_RELEASE {
		command.Command = &pb.JobCommand_ExcludeFromJobs{ExcludeFromJobs: path}
	}
	return true, false, s.replica.ProposeAndApply(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Job{Job: command}})
}

// predictWholeRefusal reports whether the path of request has copies, and predictRefusal holds for all of them.
func (s *Service) predictWholeRefusal(collectionID uint64, request *pb.UpdateCopiesRequest) (isRefused bool, _ error) {
	for startAfter := (&pb.FileVersion{}); ; {
		files, err := listCopies(s.replica.GetReader(raftgroup.Durability), collectionID, request.Path, startAfter)
		if err != nil || len(files) == 0 {
			return isRefused, err
		}
		if isRefused, err = s.predictRefusal(files, request.EndsArchive); !isRefused {
			return false, err
		}
		startAfter = files[len(files)-1]
	}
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
