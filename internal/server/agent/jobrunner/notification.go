package jobrunner

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// failureCommandTimeout bounds the agent's job_failure_command.
const failureCommandTimeout = time.Minute

func describeFailure(result *pb.JobResult) string {
	return cmp.Or(result.Error.GetMessage(), fmt.Sprintf("%d files failed", result.FailureCount))
}

// announceFailure runs the agent's job_failure_command, if it has one.
func (r *Runner) announceFailure(ctx context.Context, job *pb.Job, message string) {
	r.runtime.Logger.Error("a job has failed", "job_id", job.Id, "target", formatTarget(job), "error", message)
	arguments := r.runtime.Config.JobFailureCommand
	if len(arguments) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, failureCommandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), fmt.Sprint("FEDSTORE_JOB_ID=", job.Id), "FEDSTORE_JOB_TARGET="+formatTarget(job),
		"FEDSTORE_JOB_ERROR="+strings.ReplaceAll(message, "\x00", ""))
	if err := command.Run(); err != nil {
		r.runtime.Logger.Error("job_failure_command has failed", "job_id", job.Id, "error", err)
	}
}

// announceFences compares a listing with r.listedJobs, and announces each job that has been fenced since. It
// requires r.mutex.
func (r *Runner) announceFences(statuses []*pb.JobStatus) {
	announce := func(job *pb.Job, reason string) {
		r.registry.StartBackground(func(ctx context.Context) { r.announceFailure(ctx, job, "the job is fenced, because "+reason) })
	}
	for _, status := range statuses {
		// No agent has seen a fence that the log lacks.
		earlier, wasListed := r.listedJobs[getPartKey(status.Job)]
		if status.State == pb.JobState_JOB_STATE_FENCED && (wasListed && earlier.isActive() || !wasListed && status.Job.End == pb.JobEnd_JOB_END_NONE) {
			announce(status.Job, status.Reason)
		}
	}
	for _, job := range r.findMissingJobs(statuses) {
		announce(job, "its collection was transferred or moved to another agent, or the metadata was restored")
	}
}

// findMissingJobs returns the active jobs of r.listedJobs that statuses lacks. It requires r.mutex.
func (r *Runner) findMissingJobs(statuses []*pb.JobStatus) (jobs []*pb.Job) {
	isListed := map[partKey]bool{}
	for _, status := range statuses {
		isListed[getPartKey(status.Job)] = true
	}
	for key, earlier := range r.listedJobs {
		if earlier.isActive() && !isListed[key] {
			jobs = append(jobs, earlier.status.Job)
		}
	}
	return jobs
}

// outageMonitor announces the runs of a schedule that cannot begin, because no core can log them.
type outageMonitor struct {
	runner *Runner
	job    *pb.Job
	// deadline is when the earliest run that has not been announced counts as failed.
	deadline time.Time
}

// getOutageLimit returns how long a run of job is repeated while it is unavailable, or 0 if that has no limit.
func getOutageLimit(job *pb.Job) time.Duration {
	return min(time.Duration(job.Options.IntervalNs), maxScheduleOutage)
}

func (m *outageMonitor) setDueTime(dueTime time.Time) {
	m.deadline = dueTime.Add(getOutageLimit(m.job))
}

// recordOutage takes an error with errcode.Unavailable.
func (m *outageMonitor) recordOutage(ctx context.Context, err error) {
	if interval := time.Duration(m.job.Options.IntervalNs); interval != 0 && time.Now().After(m.deadline) {
		m.deadline = time.Now().Add(interval)
		m.runner.announceFailure(ctx, m.job, truncateText("the run cannot begin: "+err.Error()))
	}
}
