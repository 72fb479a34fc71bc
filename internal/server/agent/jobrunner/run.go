package jobrunner

import (
	"cmp"
	"context"
	"slices"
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
)

var attemptBackoff = retry.Backoff{MinDelay: 200 * time.Millisecond, MaxDelay: 30 * time.Second}

// runJob makes attempts until the current run of job has ended. It returns the status of job after that, or nil with an error.
func (r *Runner) runJob(ctx context.Context, job *pb.Job, lock *jobLock) (*pb.JobStatus, error) {
	key, lastProgress, failureCount := &pb.JobKey{CollectionId: job.Options.CollectionId, JobId: job.Id}, time.Now(), 0
	startTime, outages := time.Now(), &outageMonitor{runner: r, job: job}
	outages.setDueTime(startTime)
	for {
		attempt, err := protect.CallCore(ctx, r.core.BeginJobAttempt, key)
		if errcode.Get(err) == errcode.Unavailable && ctx.Err() == nil {
			outages.recordOutage(ctx, errcode.FromRPC(err))
		} else if err == nil {
			result := newRunResult(attempt.Job.CurrentRun.GetResult())
			var outageDeadline time.Time
			if limit := getOutageLimit(job); limit != 0 {
				outageDeadline = lastProgress.Add(limit)
			}
			err = r.runAttempt(protect.WithOutageDeadline(ctx, outageDeadline), attempt, lock, result)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if result.hasSavedData() {
				lastProgress, failureCount = time.Now(), 0
				outages.setDueTime(lastProgress)
			}
			if limit := getOutageLimit(job); errcode.Get(err) != errcode.Unavailable || limit != 0 && time.Since(lastProgress) > limit {
				outages.setDueTime(time.Now().Add(max(0, time.Duration(job.Options.IntervalNs)-time.Since(startTime))))
				return r.endRun(ctx, attempt, result.getResult(err), outages)
			}
			_, err = r.sendReport(ctx, attempt, result.getResult(err), false)
		}
		if err != nil && errcode.Get(err) != errcode.Unavailable {
			return nil, errcode.FromRPC(err)
		}
		if err := attemptBackoff.WaitBeforeRetry(ctx, failureCount); err != nil {
			return nil, err
		}
		failureCount++
	}
}

// endRun repeats its report until the log has it, since another attempt would save the files again that have changed meanwhile.
// It announces a failure without waiting for that.
func (r *Runner) endRun(ctx context.Context, attempt *pb.JobAttempt, result *pb.JobResult, outages *outageMonitor) (*pb.JobStatus, error) {
	status, err := r.sendReport(ctx, attempt, result, true)
	isLogged := err == nil && status.Job.LastRun.GetAttemptIndex() == attempt.LogIndex
	if (isLogged || errcode.Get(err) == errcode.Unavailable && ctx.Err() == nil) && (result.Error != nil || result.FailureCount > 0) {
		r.announceFailure(ctx, attempt.Job, describeFailure(result))
	}
	for errcode.Get(err) == errcode.Unavailable && timing.Sleep(ctx, listRetryDelay) == nil {
		outages.recordOutage(ctx, errcode.FromRPC(err))
		status, err = r.sendReport(ctx, attempt, result, true)
	}
	return status, errcode.FromRPC(err)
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
	// The core pins only versions that a snapshot has saved.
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
