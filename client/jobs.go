package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// jobPollInterval separates the reads of WaitForJob.
	jobPollInterval = 250 * time.Millisecond
	// jobReportInterval is that at which an agent logs its progress.
	jobReportInterval = 5 * time.Second
)

// JobOptions configure StartJob.
type JobOptions struct {
	// Region and RetainUntil are as in ProtectOptions.
	Region      string
	RetainUntil time.Time
	// LimitBytesPerSecond, unless it is 0, bounds the rate of the job's uploads.
	LimitBytesPerSecond uint64
	// Interval, unless it is 0, makes the job a schedule, which replaces an earlier one of the same target.
	Interval time.Duration
	// UpdatedProject, if set, is updated after each run of a schedule that has saved everything.
	UpdatedProject string
}

// Job is a protect that an agent runs without a client.
type Job struct {
	ID     uint64
	Target Target
	JobOptions
	// Creator is the owner or a manager of the collection.
	Creator string
	// Agent is NAME@SITE, or several of those with commas.
	Agent string
	// State is running, scheduled, failing, overdue, succeeded, failed, cancelled or fenced.
	State string
	// Message says why the job has ended, what it waits for, and what its last run has failed with.
	Message string
	// IsFailing is set for an active job that is overdue, or whose last run has failed.
	IsFailing bool
	// Result is that of the current run, or else of the last one.
	Result ProtectResult
	// LastSuccess is the start of the last run that saved everything. NextRun is set for a schedule between runs.
	Created, LastSuccess, NextRun time.Time
}

func toProtectResult(result *pb.JobResult) ProtectResult {
	progress := result.GetProgress()
	return ProtectResult{
		FileCount: progress.GetFileCount(), TotalBytes: progress.GetTotalBytes(), StripeCount: progress.GetStripeCount(),
		StoredBytes: progress.GetStoredBytes(), FailedCount: result.GetFailureCount(),
		UnresolvedLinkCount: result.GetUnresolvedLinkCount(), SnapshotID: progress.GetSnapshotId(),
		PlannedBytes: progress.GetPlannedBytes(), SentBytes: min(progress.GetSentBytes(), progress.GetPlannedBytes()),
	}
}

func hasRunFailed(run *pb.JobRun) bool {
	return run.GetResult().GetError() != nil || run.GetResult().GetFailureCount() > 0
}

// describeRun returns "" unless run, which may be nil, has failed or is stalled.
func describeRun(run *pb.JobRun) string {
	result := run.GetResult()
	message := cmp.Or(result.GetError().GetMessage(), result.GetProgress().GetStallReason())
	if failures := result.GetProgress().GetFailures(); message == "" && len(failures) > 0 {
		return fmt.Sprintf("failure 1 of %d: %q: %s", result.FailureCount, failures[0].Path, failures[0].Failure.GetMessage())
	}
	return message
}

// describeJob returns Job.Message.
func describeJob(status *pb.JobStatus) string {
	if status.GetReason() != "" {
		return status.Reason
	}
	var messages []string
	if status.GetState() == pb.JobState_JOB_STATE_OVERDUE {
		messages = append(messages, fmt.Sprintf("agent %s does not run it: that is stopped or disconnected, or the job's user is disabled", status.Agent))
	}
	record := status.GetJob()
	if message := describeRun(cmp.Or(record.GetCurrentRun(), record.GetLastRun())); message != "" {
		messages = append(messages, message)
	}
	if record.GetCurrentRun() != nil && hasRunFailed(record.LastRun) {
		messages = append(messages, "the last run has failed: "+describeRun(record.LastRun))
	}
	return strings.Join(messages, "; ")
}

func toJob(status *pb.JobStatus) Job {
	record, options := status.GetJob(), status.GetJob().GetOptions()
	result := cmp.Or(record.GetCurrentRun(), record.GetLastRun()).GetResult()
	job := Job{
		ID: record.GetId(), Target: Target{Name: options.GetName(), Path: string(options.GetPath())}, Agent: status.GetAgent(),
		JobOptions: JobOptions{
			Region: options.GetRegion(), RetainUntil: fromNanos(options.GetRetainUntilNs()), LimitBytesPerSecond: options.GetLimitBytesPerSecond(),
			Interval: time.Duration(options.GetIntervalNs()), UpdatedProject: options.GetUpdatedProject(),
		},
		State:   strings.ToLower(strings.TrimPrefix(status.GetState().String(), "JOB_STATE_")),
		Message: describeJob(status),
		Result:  toProtectResult(result), Created: fromNanos(record.GetCreatedNs()), LastSuccess: fromNanos(record.GetLastSuccessNs()),
	}
	// The plan counts whole files, of which a run may have had to send only the changed blocks.
	if last := record.GetLastRun(); last != nil && record.CurrentRun == nil && !hasRunFailed(last) && status.GetState() != pb.JobState_JOB_STATE_CANCELLED &&
		status.GetState() != pb.JobState_JOB_STATE_FENCED {
		job.Result.SentBytes = job.Result.PlannedBytes
	}
	job.Creator = record.GetCreator().GetName() + "@" + record.GetCreator().GetSite()
	if options != nil && options.ProjectItemVersion != nil {
		job.Target.Path = ""
	}
	job.IsFailing = status.GetDueNs() != 0 && (status.State == pb.JobState_JOB_STATE_OVERDUE || hasRunFailed(record.GetLastRun()))
	if record.GetCurrentRun() == nil {
		job.NextRun = fromNanos(status.GetDueNs())
	}
	return job
}

func (c *Client) getJobsClient() pb.JobsClient { return pb.NewJobsClient(c.profile.Core) }

// findJobCollections returns the collections that a job for target covers, at least one, and its options.
func (c *Client) findJobCollections(ctx context.Context, target Target) ([]*pb.Collection, *pb.JobOptions, error) {
	if err := target.validateFields(); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	info, err := c.catalog.GetName(ctx, &pb.GetNameRequest{Name: target.Name, Consistency: &pb.Consistency{Linearizable: true}})
	if err != nil {
		return nil, nil, err
	}
	if err := c.profile.Core.RequireVersion(ctx, version.V4, "jobs"); err != nil {
		return nil, nil, err
	}
	options, collections := &pb.JobOptions{Name: target.Name, Path: []byte(target.Path), IsForProject: info.GetProject() != nil}, info.GetCollections()
	if selectedName, _ := names.SplitProjectPath(options.Path); options.IsForProject && selectedName != "" {
		collections = slices.DeleteFunc(collections, func(other *pb.Collection) bool { return other.GetName() != selectedName })
	}
	if len(collections) == 0 {
		return nil, nil, errcode.New(errcode.NotFound, "project %q has nothing at %q", target.Name, target.Path)
	}
	if options.IsForProject {
		if target.Path == "" {
			options.ProjectItemVersion = new(info.GetProject().GetItemVersion())
		}
		refusal := newForeignRefusal(collections[0])
		collections = slices.DeleteFunc(collections, func(other *pb.Collection) bool { return other.GetOwner() != c.GetUser() })
		if len(collections) == 0 {
			return nil, nil, refusal
		}
		options.Path = []byte(cmp.Or(target.Path, collections[0].GetName()))
	}
	options.CollectionId = collections[0].GetId()
	for _, collection := range collections[1:] {
		options.CollectionIds = append(options.CollectionIds, collection.GetId())
	}
	return collections, options, nil
}

// StartJob records a protect of target, which the agents of its collections run and resume by themselves. It returns once
// the job is in the log. In a project, the job covers the user's own collections.
func (c *Client) StartJob(ctx context.Context, target Target, options JobOptions) (Job, error) {
	if err := errors.Join(validateText("region", options.Region), validateText("project", options.UpdatedProject)); err != nil {
		return Job{}, err
	}
	collections, request, err := c.findJobCollections(ctx, target)
	if err == nil && options.UpdatedProject != "" {
		_, err = c.GetProject(ctx, options.UpdatedProject)
	}
	wakeUp := &pb.WakeJobsRequest{PlannedProtect: &pb.JobOptions{
		Name: target.Name, Path: []byte(target.Path), Region: options.Region, IntervalNs: int64(options.Interval),
	}}
	if err == nil && !request.IsForProject {
		wakeUp.CallerRoot, err = c.getCallerRoot(collections[0])
	}
	collectionsByAgent := map[string]*pb.Collection{}
	for _, collection := range collections {
		if agent := collection.GetAgentName() + "@" + collection.GetAgentSite(); err == nil && collectionsByAgent[agent] == nil {
			collectionsByAgent[agent], wakeUp.CollectionId = collection, collection.GetId()
			err = c.wakeAgent(ctx, collection, wakeUp)
		}
	}
	if err != nil {
		return Job{}, err
	}
	request.Region, request.RetainUntilNs, request.LimitBytesPerSecond = options.Region, toNanos(options.RetainUntil), options.LimitBytesPerSecond
	request.IntervalNs, request.UpdatedProject = int64(options.Interval), options.UpdatedProject
	callContext, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	status, err := c.getJobsClient().CreateJob(callContext, request)
	if err != nil {
		return Job{}, errcode.FromRPC(err)
	}
	for _, collection := range collectionsByAgent {
		c.notifyAgent(ctx, collection, status)
	}
	job := toJob(status)
	job.LimitBytesPerSecond = options.LimitBytesPerSecond
	return job, nil
}

// wakeAgent waits for an agent that is stopped, as Protect does.
func (c *Client) wakeAgent(ctx context.Context, collection *pb.Collection, request *pb.WakeJobsRequest) error {
	call := agentCall[pb.Empty]{site: collection.GetAgentSite(), name: collection.GetAgentName(), target: collection.GetName()}
	attempt := func(ctx context.Context, failureCount int, _ *watchdog.Clock) error {
		err := c.callJobRunner(ctx, collection, request, failureCount)
		if transport.IsAgentAbsent(err) && failureCount+1 == reportedAbsenceCount && c.options.ReportStoppedAgent != nil {
			c.options.ReportStoppedAgent(call.name + "@" + call.site)
		}
		return err
	}
	return c.repeatLongCall(ctx, fmt.Sprintf("agent %s@%s", call.name, call.site), attempt, func() uint64 { return 0 }, call.findBlockedRead)
}

func (c *Client) callJobRunner(ctx context.Context, collection *pb.Collection, request *pb.WakeJobsRequest, failureCount int) error {
	target, err := fetch.GetAgentTarget(ctx, c.profile.Trust, collection.GetAgentSite(), collection.GetAgentName(), failureCount)
	if err != nil {
		return err
	}
	connection, err := c.profile.Dialer.GetConnection(target, "")
	if err == nil {
		_, err = pb.NewJobRunnerClient(connection).WakeJobs(ctx, request)
	}
	if errcode.IsUnimplemented(err) {
		return errcode.New(errcode.Conflict, "agent %s@%s cannot run jobs; upgrade it", collection.GetAgentName(), collection.GetAgentSite())
	}
	return errcode.FromRPC(err)
}

// notifyAgent saves the agent the wait for its next listing of jobs.
func (c *Client) notifyAgent(ctx context.Context, collection *pb.Collection, status *pb.JobStatus) {
	ctx, cancel := context.WithTimeout(ctx, min(blockedReadTimeout, c.options.Timeout))
	defer cancel()
	_ = c.callJobRunner(ctx, collection, &pb.WakeJobsRequest{CollectionId: collection.GetId(), MinLogIndex: status.GetLogIndex()}, 0)
}

func (c *Client) listJobStatuses(ctx context.Context, request *pb.ListJobsRequest) (statuses []*pb.JobStatus, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	if err := c.profile.Core.RequireVersion(ctx, version.V4, "jobs"); err != nil {
		return nil, err
	}
	stream, err := c.getJobsClient().ListJobs(ctx, request)
	for err == nil {
		var status *pb.JobStatus
		if status, err = stream.Recv(); err == nil {
			statuses = append(statuses, status)
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return nil, errcode.FromRPC(err)
	case request.JobId != 0 && len(statuses) == 0:
		return nil, errcode.New(errcode.NotFound, "user %s has no job %d", c.GetUser(), request.JobId)
	}
	return statuses, nil
}

// ListJobs returns the active jobs and the latest that have ended, oldest first. An owner also gets those of managers.
func (c *Client) ListJobs(ctx context.Context) (jobs []Job, _ error) {
	statuses, err := c.listJobStatuses(ctx, &pb.ListJobsRequest{})
	partsByID := map[uint64][]*pb.JobStatus{}
	for _, status := range statuses {
		partsByID[status.Job.GetId()] = append(partsByID[status.Job.GetId()], status)
	}
	for _, parts := range partsByID {
		jobs = append(jobs, toJob(mergeJobParts(parts)))
	}
	slices.SortFunc(jobs, func(a, b Job) int { return cmp.Compare(a.ID, b.ID) })
	return jobs, err
}

func (c *Client) listJobParts(ctx context.Context, jobID uint64) ([]*pb.JobStatus, error) {
	if jobID == 0 {
		return nil, errcode.New(errcode.NotFound, "no job has ID 0")
	}
	return c.listJobStatuses(ctx, &pb.ListJobsRequest{JobId: jobID})
}

// CancelJob ends a job, after which it commits nothing. What it has saved stays. A job that has ended is returned as it is,
// but a fenced schedule becomes cancelled, which ends its alert.
func (c *Client) CancelJob(ctx context.Context, jobID uint64) (Job, error) {
	parts, err := c.listJobParts(ctx, jobID)
	for i, part := range parts {
		if err == nil && (part.GetDueNs() != 0 || isFencedSchedule(part)) {
			parts[i], err = c.cancelJob(ctx, &pb.CancelJobRequest{JobCollectionId: part.Job.Options.GetCollectionId(), JobId: jobID})
		}
	}
	if err != nil {
		return Job{}, err
	}
	return toJob(mergeJobParts(parts)), nil
}

func isFencedSchedule(status *pb.JobStatus) bool {
	return status.State == pb.JobState_JOB_STATE_FENCED && status.Job.GetOptions().GetIntervalNs() != 0
}

// findEndedSchedule returns the user's last schedule of the path of options, or nil if there is none or another one saves that path.
func (c *Client) findEndedSchedule(ctx context.Context, options *pb.JobOptions) (ended *pb.JobStatus, _ error) {
	statuses, err := c.listJobStatuses(ctx, &pb.ListJobsRequest{JobCollectionIds: []uint64{options.CollectionId}})
	for _, status := range statuses {
		switch job := toJob(status); {
		case job.Interval == 0 || !names.IsWithin(options.Path, []byte(job.Target.Path)):
		case status.DueNs != 0:
			return nil, nil
		case job.Target.Path == string(options.Path) && job.Creator == c.GetUser():
			ended = status
		}
	}
	return ended, err
}

// CancelSchedule is CancelJob for the user's schedule of exactly target. It can be repeated. It returns errcode.NotFound if target
// has had no schedule, or if only another one saves it.
func (c *Client) CancelSchedule(ctx context.Context, target Target) (Job, error) {
	_, options, err := c.findJobCollections(ctx, target)
	if err != nil {
		return Job{}, err
	}
	var status *pb.JobStatus
	if !options.IsForProject {
		status, err = c.cancelJob(ctx, &pb.CancelJobRequest{JobCollectionId: options.CollectionId, SchedulePath: options.Path})
	}
	if err == nil && status.GetJob() == nil && !options.IsForProject {
		if status, err = c.findEndedSchedule(ctx, options); status != nil && isFencedSchedule(status) {
			status, err = c.cancelJob(ctx, &pb.CancelJobRequest{JobCollectionId: options.CollectionId, JobId: status.Job.Id})
		}
	}
	if err == nil && status.GetJob() == nil {
		err = errcode.New(errcode.NotFound, "%q has no schedule; 'fedstore job list' names the others", target.Name+":"+target.Path)
	}
	return toJob(status), err
}

func (c *Client) cancelJob(ctx context.Context, request *pb.CancelJobRequest) (*pb.JobStatus, error) {
	callContext, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	status, err := c.getJobsClient().CancelJob(callContext, request)
	if err == nil && status.GetJob().GetCurrentRun() != nil {
		name, site, _ := strings.Cut(status.GetAgent(), "@")
		c.notifyAgent(ctx, &pb.Collection{Id: request.JobCollectionId, AgentName: name, AgentSite: site}, status)
	}
	return status, errcode.FromRPC(err)
}

// WaitForJob ends as Protect would have, and uses only the report functions of options. For a schedule it takes the run in
// progress or due, or else the last one. The job goes on if the wait times out or is cancelled.
func (c *Client) WaitForJob(ctx context.Context, jobID uint64, options ProtectOptions) (ProtectResult, error) {
	parts, err := c.listJobParts(ctx, jobID)
	if err != nil {
		return ProtectResult{}, err
	}
	status, request := mergeJobParts(parts), &pb.ListJobsRequest{JobId: jobID}
	for _, part := range parts {
		request.JobCollectionIds = append(request.JobCollectionIds, part.Job.Options.GetCollectionId())
	}
	runNumber, lastPoll := cmp.Or(status.Job.CurrentRun, status.Job.LastRun).GetNumber(), time.Now()
	if status.Job.CurrentRun == nil && status.DueNs != 0 && status.DueNs <= status.NowNs {
		runNumber++ // The last result is outdated.
	}
	var progress jobProgress
	for {
		job, now := toJob(status), time.Now()
		timeWithoutProgress := progress.recordReport(status.Job.CurrentRun.GetResult(), now.Sub(lastPoll))
		lastPoll = now
		switch {
		case status.Job.LastRun.GetNumber() >= runNumber && (status.Reason == "" || request.MinLogIndex != 0):
			return c.reportJobResult(ctx, job, status.Job, options)
		case status.Reason != "":
			return job.Result, errcode.New(errcode.Conflict, "job %d is %s: %s", jobID, job.State, status.Reason)
		case timeWithoutProgress > c.options.Timeout+jobReportInterval:
			return job.Result, errcode.New(errcode.Unavailable, "job %d has made no progress for %s, and continues: %s", jobID,
				c.options.Timeout, cmp.Or(names.EscapeText(job.Message), "agent "+job.Agent+" reports none"))
		}
		if options.ReportProgress != nil {
			options.ReportProgress(job.Result)
		}
		if err := timing.Sleep(ctx, jobPollInterval); err != nil {
			return job.Result, err
		}
		request.MinLogIndex = status.LogIndex
		statuses, err := c.listJobStatuses(ctx, request)
		if err != nil {
			return job.Result, err
		}
		status = mergeJobParts(statuses)
	}
}

// reportJobResult takes a job whose run has ended. It repeats CheckProjectJob, of whose failures the job has at most the first.
func (c *Client) reportJobResult(ctx context.Context, job Job, record *pb.Job, options ProtectOptions) (ProtectResult, error) {
	options.Region, options.RetainUntil = job.Region, job.RetainUntil
	run, result := &protectRun{client: c, target: job.Target, options: options}, record.GetLastRun().GetResult()
	failures := &run.failures
	failures.report = options.ReportFailure
	for _, failure := range result.GetProgress().GetFailures() {
		failures.addFailure(failure.GetPath(), errcode.FromFailure(failure.GetFailure()))
	}
	for _, warning := range result.GetProgress().GetWarnings() {
		if options.ReportWarning != nil {
			options.ReportWarning(FileFailure{Path: string(warning.GetPath()), Err: errcode.FromFailure(warning.GetFailure())})
		}
	}
	err := errcode.FromFailure(result.GetError())
	if namedCount := failures.count; err == nil && result.GetFailureCount() > namedCount {
		err = errcode.New(errcode.Code(result.FailureCode), "%d files failed, of which the job has kept the names of %d; "+
			"'fedstore find --unprotected' lists the others", result.FailureCount, namedCount)
	}
	err = cmp.Or(err, c.positions.recordPositions(result.GetProgress().GetPositions()))
	totals, ownCount := toProtectResult(result), failures.count
	if record.GetOptions().GetIsForProject() {
		err = cmp.Or(err, run.checkOtherItems(ctx, record.Options.ProjectItemVersion != nil))
	}
	totals.FailedCount += failures.count - ownCount
	return totals, failures.getError(err)
}
