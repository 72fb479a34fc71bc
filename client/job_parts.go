package client

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// statePrecedence lists the states of a job's parts. The first that any part has is that of the job.
var statePrecedence = []pb.JobState{
	pb.JobState_JOB_STATE_OVERDUE, pb.JobState_JOB_STATE_RUNNING, pb.JobState_JOB_STATE_CANCELLED,
	pb.JobState_JOB_STATE_FENCED, pb.JobState_JOB_STATE_FAILED, pb.JobState_JOB_STATE_SUCCEEDED,
}

// mergeJobParts returns the status of a job from those of its collections, of which there must be at least one.
func mergeJobParts(parts []*pb.JobStatus) *pb.JobStatus {
	partCount := int(parts[0].Job.GetPartCount())
	if partCount == 0 {
		return parts[0]
	}
	merged := proto.CloneOf(slices.MinFunc(parts, func(a, b *pb.JobStatus) int {
		return slices.Index(statePrecedence, a.State) - slices.Index(statePrecedence, b.State)
	}))
	var agents []string
	run := &pb.JobRun{Number: 1, Result: &pb.JobResult{Progress: &pb.ProtectProgress{}}}
	for _, part := range parts {
		addJobResult(run.Result, cmp.Or(part.Job.CurrentRun, part.Job.LastRun).GetResult())
		agents, merged.LogIndex = append(agents, part.Agent), max(merged.LogIndex, part.LogIndex)
	}
	agents = slices.Compact(slices.Sorted(slices.Values(agents)))
	merged.Agent = strings.Join(agents, ",")
	merged.Job.Options.LimitBytesPerSecond *= uint64(len(agents))
	if len(parts) < partCount && merged.State == pb.JobState_JOB_STATE_SUCCEEDED {
		merged.State, run.Result.Error = pb.JobState_JOB_STATE_FAILED, errcode.ToFailure(errcode.New(errcode.NotFound,
			"the results of %d of the job's %d collections are no longer kept: run protect again", partCount-len(parts), partCount))
	}
	if merged.Job.CurrentRun, merged.Job.LastRun = run, nil; merged.DueNs == 0 && merged.Reason == "" {
		merged.Job.CurrentRun, merged.Job.LastRun = nil, run
	}
	if merged.State != pb.JobState_JOB_STATE_SUCCEEDED {
		merged.Job.LastSuccessNs = 0
	}
	return merged
}

// addJobResult adds part, which may be nil, to total. The first error stays.
func addJobResult(total, part *pb.JobResult) {
	if part.GetFailureCount() > 0 && total.FailureCount == 0 {
		total.FailureCode = part.FailureCode
	} else if part.GetFailureCount() > 0 && total.FailureCode != part.FailureCode {
		total.FailureCode = uint32(errcode.Other)
	}
	total.FailureCount += part.GetFailureCount()
	total.UnresolvedLinkCount += part.GetUnresolvedLinkCount()
	total.Error = cmp.Or(total.Error, part.GetError())
	sum, progress := total.Progress, part.GetProgress()
	sum.FileCount += progress.GetFileCount()
	sum.TotalBytes += progress.GetTotalBytes()
	sum.StripeCount += progress.GetStripeCount()
	sum.StoredBytes += progress.GetStoredBytes()
	sum.PlannedBytes += progress.GetPlannedBytes()
	sum.SentBytes += min(progress.GetSentBytes(), progress.GetPlannedBytes())
	sum.WorkCount += progress.GetWorkCount()
	sum.Failures = append(sum.Failures, progress.GetFailures()...)
	sum.Warnings = append(sum.Warnings, progress.GetWarnings()...)
	sum.Positions = append(sum.Positions, progress.GetPositions()...)
	sum.StallReason = cmp.Or(sum.StallReason, progress.GetStallReason())
}
