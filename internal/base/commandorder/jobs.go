package commandorder

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Each attempt of a job is a command that begins with a log entry, which checks that the job is active. Every cancellation
// in the collection makes the attempt's later calls stale. The agent then begins another attempt, if the job still is.

const jobPrefix = "job/"

// BeginJobAttempt returns a context whose calls belong to the attempt that began at logIndex of the durability group, in a
// job of collectionID. A stale call passes its error to endAttempt, because each repetition would be stale too.
func BeginJobAttempt(ctx context.Context, collectionID, logIndex uint64, endAttempt func(error)) context.Context {
	ctx = ReceiveCommand(ctx, &pb.CommandHeader{
		Id: fmt.Appendf(nil, "%s%d/%d", jobPrefix, collectionID, logIndex), ReadIndexes: map[uint32]uint64{durability: logIndex},
	})
	GetCommand(ctx).observeRejection = endAttempt
	return ctx
}

// GetJobAttemptIndex returns the logIndex of BeginJobAttempt, or 0 if the call of ctx belongs to no job.
func GetJobAttemptIndex(ctx context.Context) (logIndex uint64) {
	var collectionID uint64
	if command := GetCommand(ctx); command != nil {
		_, _ = fmt.Sscanf(string(command.GetHeader().GetId()), jobPrefix+"%d/%d", &collectionID, &logIndex) // Other IDs do not match.
	}
	return logIndex
}

func addJobFence(keys Keys, call Call) Keys {
	if rest, isJob := bytes.CutPrefix(call.CommandID, []byte(jobPrefix)); isJob && !keys.IsEmpty() {
		collectionID, _, _ := bytes.Cut(rest, []byte("/"))
		keys.Checked = slices.Concat(keys.Checked, hashObject("jobs", string(collectionID)))
	}
	return keys
}

// getJobCreationKeys orders the creation as the first step of a manual protect.
func getJobCreationKeys(_ Call, request *pb.JobOptions) Keys {
	keys := makeExclusiveKeys("jobs of path", request.CollectionId, request.Path)
	if request.IsForProject {
		// Its attempts mark the paths that they find.
		keys.Opposed = subtrees{request.CollectionId, [][]byte{nil}}.listCheckedKeys("release")
		return keys
	}
	protectKeys := getProtectKeys(subtrees{request.CollectionId, [][]byte{request.Path}})
	keys.Marked, keys.Opposed = slices.Concat(keys.Marked, protectKeys.Marked), protectKeys.Opposed
	return keys
}

func getJobCancellationKeys(_ Call, request *pb.CancelJobRequest) Keys {
	keys := Keys{}
	if request.JobId == 0 {
		keys = makeExclusiveKeys("jobs of path", request.JobCollectionId, request.SchedulePath)
	}
	keys.Marked = slices.Concat(keys.Marked, hashObject("jobs", request.JobCollectionId), hashObject("job", request.JobId))
	return keys
}
