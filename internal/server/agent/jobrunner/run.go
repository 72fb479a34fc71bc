package jobrunner

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/server/agent/protect"
	"github.com/fedstore/fedstore/internal/server/agent/protectjob"
)

const (
	// reportInterval separates the log entries with the progress of a run.
	reportInterval = 5 * time.Second
	// heartbeatInterval separates the reports of a part that waits for another, so that it does not become overdue.
	heartbeatInterval = 45 * time.Second
	// maxScheduleOutage is how long a run of a schedule is repeated while it is unavailable, before it counts as failed.
	maxScheduleOutage = 10 * time.Minute
	// stripeDuration bounds the upload of one stripe. A restart repeats the two that are being sent.
	stripeDuration = 45 * time.Second
	// maxExpansion is the size of a stripe's groups divided by that of its payload, in the narrowest layout.
	maxExpansion = 2
	// updateTimeout bounds the silence of a core that updates a project.
	updateTimeout = 45 * time.Second
	// failureCommandTimeout bounds the agent's job_failure_command.
	failureCommandTimeout = time.Minute
)

var attemptBackoff = retry.Backoff{MinDelay: 200 * time.Millisecond, MaxDelay: 30 * time.Second}

// runJob makes attempts until the current run of job has ended. It returns a log index that includes that end.
func (r *Runner) runJob(ctx context.Context, job *pb.Job, lock *jobLock) (logIndex uint64, _ error) {
	key, lastProgress, failureCount := &pb.JobKey{CollectionId: job.Options.CollectionId, JobId: job.Id}, time.Now(), 0
	for {
		attempt, err := protect.CallCore(ctx, r.core.BeginJobAttempt, key)
		if err == nil {
			result := newRunResult(attempt.Job.CurrentRun.GetResult())
			err = r.runAttempt(ctx, attempt, lock, result)
			if result.hasSavedData() {
				lastProgress, failureCount = time.Now(), 0
			}
			interval := time.Duration(job.Options.IntervalNs)
			endsRun := errcode.Get(err) != errcode.Unavailable || interval != 0 && time.Since(lastProgress) > min(interval, maxScheduleOutage)
			if logIndex, err = r.reportResult(ctx, attempt, result.getResult(err), endsRun); err == nil && endsRun {
				return logIndex, nil
			}
		}
		if err != nil && errcode.Get(err) != errcode.Unavailable {
			return logIndex, errcode.FromRPC(err)
		}
		if err := attemptBackoff.WaitBeforeRetry(ctx, failureCount); err != nil {
			return logIndex, err
		}
		failureCount++
	}
}

// reportResult ends an attempt. The end of a run is repeated until the log has it, since another attempt would save the
// files again that have changed meanwhile.
func (r *Runner) reportResult(ctx context.Context, attempt *pb.JobAttempt, result *pb.JobResult, endsRun bool) (logIndex uint64, _ error) {
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	status, err := r.sendReport(ctx, attempt, result, endsRun)
	for endsRun && errcode.Get(err) == errcode.Unavailable && timing.Sleep(ctx, listRetryDelay) == nil {
		status, err = r.sendReport(ctx, attempt, result, endsRun)
	}
	if err == nil && status.Job.LastRun.GetAttemptIndex() == attempt.LogIndex && (result.Error != nil || result.FailureCount > 0) {
		r.announceFailure(ctx, attempt.Job, result)
	}
	return status.GetLogIndex(), err
}

func (r *Runner) sendReport(ctx context.Context, attempt *pb.JobAttempt, result *pb.JobResult, endsRun bool) (*pb.JobStatus, error) {
	return protect.CallCore(ctx, r.core.ReportJob, &pb.JobReport{
		CollectionId: attempt.Job.Options.CollectionId, JobId: attempt.Job.Id, AttemptIndex: attempt.LogIndex,
		Result: result, EndsRun: endsRun,
	})
}

// runAttempt reports its progress, and stops when the job ends or another process of the agent takes it over.
func (r *Runner) runAttempt(ctx context.Context, attempt *pb.JobAttempt, lock *jobLock, result *runResult) error {
	job := attempt.Job
	if attempt.IsReleased {
		return errcode.New(errcode.Conflict, "unprotect has released %q; protect it, or undo that, to save it again", formatTarget(job))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	sendProgress := func() {
		status, err := r.sendReport(ctx, attempt, result.getResult(nil), false)
		if err == nil && status.Job.CurrentRun.GetAttemptIndex() != attempt.LogIndex || errcode.Get(err) == errcode.Conflict {
			cancel(errcode.New(errcode.Conflict, "job %d has ended, or another process runs it", job.Id))
		}
	}
	stopHeartbeats := timing.RepeatInBackground(heartbeatInterval, sendProgress)
	lockErr := lock.Acquire(ctx, 1)
	stopHeartbeats()
	defer timing.RepeatInBackground(reportInterval, sendProgress)()
	defer cancel(nil)
	if lockErr != nil {
		return context.Cause(ctx)
	}
	defer lock.Release(1)
	request := &pb.ProtectRequest{Name: job.Options.Name, Path: job.Options.Path}
	// Once a schedule has set its region, the rule stays until the owner changes it.
	if job.LastSuccessNs == 0 {
		request.Region = job.Options.Region
	}
	if job.Options.IntervalNs == 0 || job.Options.RetainUntilNs > job.CurrentRun.StartNs {
		request.RetainUntilNs = job.Options.RetainUntilNs
	}
	commandContext := commandorder.BeginJobAttempt(ctx, attempt, func(err error) { cancel(errcode.FromRPC(err)) })
	err := r.protects.RunProtect(commandContext, request, r.newAttemptOptions(attempt), result)
	if err == nil && job.Options.ProjectItemVersion != nil {
		err = r.checkProjectVersion(ctx, job.Options)
	}
	if err == nil && job.Options.IsForProject {
		err = r.checkOtherItems(ctx, job)
	}
	// The project gets no version that the run has failed to save.
	if err == nil && job.Options.UpdatedProject != "" && result.getResult(nil).FailureCount == 0 {
		err = r.updateProject(ctx, job, result)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), errcode.FromRPC(err))
	}
	return nil
}

func (r *Runner) newAttemptOptions(attempt *pb.JobAttempt) protectjob.Attempt {
	limit := attempt.Job.Options.LimitBytesPerSecond
	options := protectjob.Attempt{JobID: attempt.Job.Id, LogIndex: attempt.LogIndex, IsRepetition: attempt.Job.CurrentRun.Number > 1}
	options.IsScheduled = attempt.Job.Options.IntervalNs != 0
	options.IsForWholeProject = attempt.Job.Options.ProjectItemVersion != nil
	bytesPerSecond := r.runtime.Trust.GetSite(r.runtime.Principal.Site).GetLinkBytesPerSecond()
	if limit != 0 {
		// A burst is what 10 ms allow, so that the groups of a stripe take turns.
		options.Limiter = rate.NewLimiter(rate.Limit(limit), int(min(limit/100, 1<<30)))
		bytesPerSecond = min(cmp.Or(bytesPerSecond, limit), limit)
	}
	options.MaxPayloadSize = uint64(float64(bytesPerSecond) * stripeDuration.Seconds() / maxExpansion)
	return options
}

// checkProjectVersion follows the protect of a part. Each collection is listed separately, so the parts have saved one version
// only if the project has no other collection, or its items have not changed.
func (r *Runner) checkProjectVersion(ctx context.Context, options *pb.JobOptions) error {
	info, err := protect.CallCore(ctx, r.registry.Catalog.GetName, &pb.GetNameRequest{Name: options.Name, Consistency: &pb.Consistency{Linearizable: true}})
	hasOtherCollection := slices.ContainsFunc(info.GetCollections(), func(other *pb.Collection) bool { return other.Id != options.CollectionId })
	if current := info.GetProject().GetItemVersion(); err == nil && hasOtherCollection && current != options.GetProjectItemVersion() {
		return errcode.New(errcode.VersionChanged, "project %q changed from version %d to %d during the job, so no version is known to be "+
			"saved whole: run protect again", options.Name, options.GetProjectItemVersion(), current)
	}
	return err
}

// checkOtherItems fails the job of a project as its protect would, for the items that no part of the job saves.
func (r *Runner) checkOtherItems(ctx context.Context, job *pb.Job) error {
	return client.CheckProjectJob(ctx, &profile.Profile{
		Principal: principal.FromSubject(job.Creator), Trust: r.runtime.Trust, Core: r.runtime.Core,
	}, job.Options)
}

// updateProject is `project update` for the collections of the job's creator.
func (r *Runner) updateProject(ctx context.Context, job *pb.Job, result *runResult) error {
	project := job.Options.UpdatedProject
	info, err := protect.CallCore(ctx, r.registry.Catalog.GetName, &pb.GetNameRequest{Name: project, Consistency: &pb.Consistency{Linearizable: true}})
	if err == nil {
		request := &pb.ProjectRequest{
			Project: project, RequestId: commandorder.NewID(), ReadVersion: info.GetProject().GetVersion(),
			JobCollectionId: job.Options.CollectionId, JobId: job.Id,
		}
		open := func(ctx context.Context) (pb.Catalog_StreamUpdateItemsClient, error) {
			return r.registry.Catalog.StreamUpdateItems(ctx, request)
		}
		err = watchdog.ReadStream(commandorder.BeginCommand(ctx), updateTimeout, open, func(response *pb.ProjectResponse) error {
			result.addUpdate(response)
			return nil
		})
	}
	if err != nil {
		return errcode.New(errcode.Get(err), "update project %q: %w", project, errcode.FromRPC(err))
	}
	return nil
}

func formatTarget(job *pb.Job) string { return job.Options.Name + ":" + string(job.Options.Path) }

// announceFailure runs the agent's job_failure_command, if it has one.
func (r *Runner) announceFailure(ctx context.Context, job *pb.Job, result *pb.JobResult) {
	message := cmp.Or(result.Error.GetMessage(), fmt.Sprintf("%d files failed", result.FailureCount))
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
