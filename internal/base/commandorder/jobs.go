package commandorder

import (
	"context"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Each attempt of a job is a command that begins with a log entry, which checks that the job is active. Every cancellation
// in the collection makes the attempt's later calls stale. The agent then begins another attempt, if the job still is.

// BeginJobAttempt returns a context whose calls belong to attempt. A stale call passes its error to endAttempt.
func BeginJobAttempt(ctx context.Context, attempt *pb.JobAttempt, endAttempt func(error)) context.Context {
	collectionID := attempt.Job.Options.CollectionId
	return ReceiveFinalCommand(ctx, &pb.CommandHeader{
		Id: fmt.Appendf(nil, "job/%d/%d", collectionID, attempt.LogIndex), ReadIndexes: map[uint32]uint64{durability: attempt.LogIndex},
		Authority: &pb.ProtectAuthority{JobCollectionId: collectionID, JobId: attempt.Job.Id, AttemptIndex: attempt.LogIndex},
	}, endAttempt)
}

// SetManager returns a context whose calls a core refuses once manager has lost that role on their collection.
func SetManager(ctx context.Context, manager *pb.Subject) context.Context {
	if GetCommand(ctx) == nil {
		ctx = BeginCommand(ctx)
	}
	command := GetCommand(ctx)
	command.mutex.Lock()
	defer command.mutex.Unlock()
	command.header.Authority = &pb.ProtectAuthority{Manager: manager}
	return ctx
}

// GetAuthority returns nil unless the call of ctx belongs to a job, or to a manager's protect.
func GetAuthority(ctx context.Context) *pb.ProtectAuthority {
	if command := GetCommand(ctx); command != nil {
		return command.GetHeader().GetAuthority()
	}
	return nil
}

func addJobFence(keys Keys, call Call) Keys {
	if call.JobCollectionID != 0 && !keys.IsEmpty() {
		keys.Checked = slices.Concat(keys.Checked, hashObject("jobs", call.JobCollectionID))
	}
	return keys
}

// getJobCreationKeys orders the creation as the first step of a manual protect.
func getJobCreationKeys(_ Call, request *pb.JobOptions) Keys {
	keys := makeExclusiveKeys("jobs of path", request.CollectionId, request.Path)
	if request.IsForProject {
		// Its attempts mark the paths that they find.
		for _, collectionID := range append([]uint64{request.CollectionId}, request.CollectionIds...) {
			keys.Opposed = append(keys.Opposed, subtrees{collectionID, [][]byte{nil}}.listCheckedKeys("release")...)
		}
		return keys
	}
	protectKeys := getProtectKeys(subtrees{request.CollectionId, [][]byte{request.Path}})
	keys.Marked, keys.Opposed = slices.Concat(keys.Marked, protectKeys.Marked), protectKeys.Opposed
	if request.IntervalNs != 0 {
		keys.MarkedFinallyInAccess = listScheduleKeys(request.CollectionId) // It may replace a schedule.
	}
	return keys
}

// listScheduleKeys returns the keys that access has marked once a schedule of the collection may have ended.
func listScheduleKeys(collectionID uint64) []uint64 { return hashObject("schedules", collectionID) }

func getJobCancellationKeys(_ Call, request *pb.CancelJobRequest) Keys {
	keys := Keys{}
	if request.JobId == 0 {
		keys = makeExclusiveKeys("jobs of path", request.JobCollectionId, request.SchedulePath)
	}
	keys.Marked = slices.Concat(keys.Marked, hashObject("jobs", request.JobCollectionId), hashObject("job", request.JobId))
	keys.MarkedFinallyInAccess = listScheduleKeys(request.JobCollectionId)
	return keys
}
