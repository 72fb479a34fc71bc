// Package jobs serves the records of detached and scheduled protects to their owners and agents.
package jobs

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/server/core/jobstatus"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

const (
	// minInterval keeps the entries of a schedule's runs a small part of the log.
	minInterval = 10 * time.Second
	maxInterval = 366 * 24 * time.Hour
	// minLimitBytesPerSecond lets each of a stripe's uploads make progress within the stores' timeouts.
	minLimitBytesPerSecond = 125_000
	// maxPartCount bounds the collections of one job.
	maxPartCount = 1024
	// maxFenceAlertDuration follows the first missed run of a fenced schedule, whose creator may no longer be able to cancel it.
	maxFenceAlertDuration = 30 * 24 * time.Hour
)

type service struct {
	pb.UnimplementedJobsServer
	site    string
	replica *local.Replica
	callers *callers.Authorizer
	finder  jobFinder
}

// Register makes runtime serve pb.JobsServer, and export the states of its site's jobs.
func Register(runtime *node.Runtime, replica *local.Replica, authorizer *callers.Authorizer) {
	s := &service{site: runtime.Principal.Site, replica: replica, callers: authorizer}
	pb.RegisterJobsServer(runtime.Server, s)
	runtime.AddCollector(s.collectMetrics)
}

// proposeCommand returns once the local replica has applied command.
func (s *service) proposeCommand(ctx context.Context, command *pb.JobCommand) (*pb.JobAttempt, error) {
	result, logIndex, err := s.replica.ProposeCommand(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Job{Job: command}})
	if err != nil {
		return nil, err
	}
	return result.Job, s.replica.WaitApplied(ctx, raftgroup.Durability, logIndex)
}

// confirmUser confirms the state, and returns the calling user.
func (s *service) confirmUser(ctx context.Context) (principal.Principal, error) {
	user, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err == nil {
		err = s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability)
	}
	return user, cmp.Or(err, membership.VerifyAccess(s.replica.GetReader(raftgroup.Access), user, user.GetAddress()))
}

// getManagedCollection returns a collection that user owns or manages.
func (s *service) getManagedCollection(user principal.Principal, collectionID uint64) (*pb.Collection, error) {
	access := s.replica.GetReader(raftgroup.Access)
	collection, err := sharing.GetCollection(access, collectionID)
	if err == nil && collection.Owner != user.GetAddress() {
		err = jobstatus.RequireManager(access, user, collection)
	}
	if errcode.IsRefusal(err) {
		err = errcode.New(errcode.Denied, "only the owner or a manager of a collection may start or cancel its jobs")
	}
	return collection, err
}

func validateOptions(options *pb.JobOptions, collection *pb.Collection) error {
	if err := cmp.Or(names.ValidateName(options.Name), names.ValidateTargetPath(options.Path)); err != nil {
		return err
	}
	interval := time.Duration(options.IntervalNs)
	switch {
	case collection.Unpublished && !options.IsForProject:
		return errcode.New(errcode.NotFound, "collection %q is unpublished, so it has nothing to protect", collection.Name)
	case options.IsForProject != (options.Name != collection.Name),
		options.IsForProject && !names.IsWithin(options.Path, []byte(collection.Name)):
		return errcode.New(errcode.Invalid, "path %q of %q is not in collection %q", options.Path, options.Name, collection.Name)
	case interval != 0 && (interval < minInterval || interval > maxInterval):
		return errcode.New(errcode.Invalid, "--every is %s; expected %s to 366d", interval, minInterval)
	case interval != 0 && options.IsForProject:
		return errcode.New(errcode.Invalid, "--every takes a collection, and %q is a project: schedule collection %q "+
			"with --update-project %[1]s", options.Name, collection.Name)
	case options.LimitBytesPerSecond != 0 && options.LimitBytesPerSecond < minLimitBytesPerSecond:
		return errcode.New(errcode.Invalid, "--limit-mbit is %g; expected at least 1", float64(options.LimitBytesPerSecond)*8/1e6)
	case len(options.Region) > names.MaxPathSize:
		return errcode.New(errcode.Invalid, "--region has %d bytes, which is no region's name", len(options.Region))
	case options.UpdatedProject != "" && interval == 0:
		return errcode.New(errcode.Invalid, "--update-project needs --every")
	case options.UpdatedProject != "":
		return names.ValidateName(options.UpdatedProject)
	}
	return nil
}

// newJob returns the record that user may create with options.
func (s *service) newJob(user principal.Principal, options *pb.JobOptions, collection *pb.Collection) (*pb.Job, error) {
	job := &pb.Job{
		Options: options, Creator: transport.ToSubject(user), IsByManager: collection.Owner != user.GetAddress(),
		Incarnation: collection.Incarnation, MoveCount: collection.MoveCount, TransferCount: collection.TransferCount,
		AccessIndex: s.replica.GetAppliedIndex(raftgroup.Access),
	}
	if job.IsByManager && (options.IsForProject || options.Region != "" || options.RetainUntilNs != 0 || options.UpdatedProject != "") {
		return nil, errcode.New(errcode.Denied, "only the owner of collection %q sets a region or a retention, "+
			"or protects or updates its files in a project", collection.Name)
	}
	if err := validateOptions(options, collection); err != nil {
		return nil, err
	}
	if options.UpdatedProject != "" {
		granted, err := sharing.GetAccess(s.replica.GetReader(raftgroup.Access), user.GetAddress(), options.UpdatedProject)
		if err != nil {
			return nil, err
		}
		return job, cmp.Or(granted.RequireProject(sharing.RoleManager), sharing.CheckUnfrozen(granted.Project))
	}
	if !job.IsByManager {
		return job, nil
	}
	return job, s.callers.RecordChange(user.GetAddress(), "request-protect", collection, [][]byte{options.Path})
}

// newParts returns a record for each collection of a job for a whole project. Their agents share its limit equally.
func (s *service) newParts(user principal.Principal, options *pb.JobOptions) (parts []*pb.Job, _ error) {
	if count := len(options.CollectionIds) + 1; count > maxPartCount {
		return nil, errcode.New(errcode.Invalid, "the job would cover %d collections; the maximum is %d", count, maxPartCount)
	}
	var collections []*pb.Collection
	isPublisher := map[uint64]bool{}
	for _, collectionID := range append([]uint64{options.CollectionId}, options.CollectionIds...) {
		collection, err := s.getManagedCollection(user, collectionID)
		if err != nil {
			return nil, err
		}
		collections, isPublisher[collection.PublisherId] = append(collections, collection), true
	}
	if limit, agentCount := options.LimitBytesPerSecond, uint64(len(isPublisher)); limit != 0 && limit < agentCount*minLimitBytesPerSecond {
		return nil, errcode.New(errcode.Invalid, "--limit-mbit is %g; expected at least 1 for each of %d agents", float64(limit)*8/1e6, agentCount)
	}
	for _, collection := range collections {
		part := proto.CloneOf(options)
		part.CollectionId, part.CollectionIds, part.Path = collection.Id, nil, []byte(collection.Name)
		part.LimitBytesPerSecond /= uint64(len(isPublisher))
		job, err := s.newJob(user, part, collection)
		if err != nil {
			return nil, err
		}
		parts = append(parts, job)
	}
	return parts, nil
}

// CreateJob returns the status of one part of a job that has several.
func (s *service) CreateJob(ctx context.Context, options *pb.JobOptions) (*pb.JobStatus, error) {
	user, err := s.confirmUser(ctx)
	if err != nil {
		return nil, err
	}
	collection, err := s.getManagedCollection(user, options.CollectionId)
	if err != nil {
		return nil, err
	}
	command := &pb.JobCommand{CollectionId: collection.Id}
	if len(options.CollectionIds) == 0 {
		variant := &pb.JobCommand_CreateJob{}
		variant.CreateJob, err = s.newJob(user, options, collection)
		command.Command = variant
	} else {
		parts := &pb.JobList{}
		parts.Jobs, err = s.newParts(user, options)
		command.Command = &pb.JobCommand_CreateJobParts{CreateJobParts: parts}
	}
	if err != nil {
		return nil, err
	}
	created, err := s.proposeCommand(ctx, command)
	if err != nil {
		return nil, err
	}
	return s.getStatus(created.Job)
}

func (s *service) getStatus(job *pb.Job) (*pb.JobStatus, error) {
	status, _, err := jobstatus.GetStatus(s.replica.Node, job)
	return status, err
}

// authorizeCancellation accepts the creator of a job without a role, since its loss leaves a fenced schedule.
func (s *service) authorizeCancellation(user principal.Principal, request *pb.CancelJobRequest) error {
	job, jobErr := jobstate.GetJob(s.replica.GetReader(raftgroup.Durability), request.JobCollectionId, request.JobId)
	if jobErr == nil && jobstate.GetCreator(job) == user.GetAddress() {
		return nil
	}
	collection, err := s.getManagedCollection(user, request.JobCollectionId)
	if err != nil || request.JobId == 0 || collection.Owner == user.GetAddress() {
		return err
	}
	return cmp.Or(jobErr, errcode.New(errcode.NotFound, "job %d does not exist", request.JobId))
}

// CancelJob returns a status without a job if request names a path that has no schedule.
func (s *service) CancelJob(ctx context.Context, request *pb.CancelJobRequest) (*pb.JobStatus, error) {
	user, err := s.confirmUser(ctx)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.authorizeCancellation(user, request), names.ValidateTargetPath(request.SchedulePath)); err != nil {
		return nil, err
	}
	request.ScheduleCreator = user.GetAddress()
	cancelled, err := s.proposeCommand(ctx, &pb.JobCommand{CollectionId: request.JobCollectionId, Command: &pb.JobCommand_CancelJob{CancelJob: request}})
	if err != nil || cancelled == nil {
		return &pb.JobStatus{}, err
	}
	return s.getStatus(cancelled.Job)
}

// newVisibilityCheck returns which jobs the caller may list: a user those that they or their managers created, and an
// agent those of its collections.
func (s *service) newVisibilityCheck(ctx context.Context) (jobFilter, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAgent)
	if err != nil {
		return nil, err
	}
	if caller.Role == principal.RoleAgent {
		publisher, err := s.callers.RequireUnconfirmedPublisher(ctx)
		return func(_ *pb.Job, collection *pb.Collection) bool {
			return collection.PublisherId == publisher.Id && collection.Owner == publisher.Owner
		}, err
	}
	return func(job *pb.Job, collection *pb.Collection) bool {
			return jobstate.GetCreator(job) == caller.GetAddress() ||
				collection.Owner == caller.GetAddress() && collection.TransferCount == job.TransferCount
		},
		membership.VerifyAccess(s.replica.GetReader(raftgroup.Access), caller, caller.GetAddress())
}

func (s *service) ListJobs(request *pb.ListJobsRequest, stream grpc.ServerStreamingServer[pb.JobStatus]) error {
	ctx := stream.Context()
	caller, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleAgent)
	if err == nil && request.MinLogIndex == 0 {
		err = s.replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability)
	} else if err == nil {
		err = s.replica.WaitApplied(ctx, raftgroup.Durability, request.MinLogIndex)
	}
	if err != nil {
		return err
	}
	isVisible, err := s.newVisibilityCheck(ctx)
	if err != nil {
		return err
	}
	var statuses []*pb.JobStatus // No iterator stays open while the caller is slow.
	err = s.scanStatuses(ctx, request, isVisible, func(collection *pb.Collection, found []*pb.JobStatus) {
		for _, status := range found {
			if isVisible(status.Job, collection) {
				statuses = append(statuses, status)
			}
		}
	})
	if err != nil {
		return err
	}
	for _, status := range statuses {
		if caller.Role == principal.RoleAgent {
			trimFindings(status.Job.LastRun.GetResult())
		}
		if err := stream.Send(status); err != nil {
			return err
		}
	}
	return nil
}

// scanStatuses is jobFinder.scanJobs on the local replica, with the status of each job.
func (s *service) scanStatuses(
	ctx context.Context, request *pb.ListJobsRequest, isSelected jobFilter, visit func(*pb.Collection, []*pb.JobStatus),
) error {
	access, durability := s.replica.GetReader(raftgroup.Access), s.replica.GetReader(raftgroup.Durability)
	return s.finder.scanJobs(ctx, access, durability, request, isSelected, func(collection *pb.Collection, jobs []*pb.Job) error {
		var statuses []*pb.JobStatus
		for _, job := range jobs {
			if status, err := s.getStatus(job); err == nil {
				statuses = append(statuses, status)
			} else if !errcode.IsRefusal(err) {
				return err
			}
		}
		visit(collection, statuses)
		return nil
	})
}

// trimFindings keeps the first failure of result, which may be nil, and no warning. Only `job wait` shows the others, once their run has ended.
func trimFindings(result *pb.JobResult) {
	if progress := result.GetProgress(); progress != nil {
		progress.Failures, progress.Warnings = progress.Failures[:min(1, len(progress.Failures))], nil
	}
}

// requireAgentJob confirms the access group. It logs the end of a fenced job, which frees its slot, and then fails.
func (s *service) requireAgentJob(ctx context.Context, collectionID, jobID uint64) error {
	if _, err := s.callers.RequireAgentCollection(ctx, collectionID); err != nil {
		return err
	}
	job, err := local.RetryIfStale(ctx, s.replica, func() (*pb.Job, error) {
		return jobstate.GetJob(s.replica.GetReader(raftgroup.Durability), collectionID, jobID)
	}, raftgroup.Durability)
	if err != nil {
		return err
	}
	status, err := s.getStatus(job)
	if err != nil || status.Reason == "" {
		return cmp.Or(err, jobstatus.RequireEnabledCreator(s.replica.Node, job))
	}
	if job.End == pb.JobEnd_JOB_END_NONE {
		_, err = s.proposeCommand(ctx, &pb.JobCommand{CollectionId: collectionID, Command: &pb.JobCommand_FenceJob{FenceJob: jobID}})
	}
	return cmp.Or(err, errcode.New(errcode.Conflict, "job %d has ended: %s", jobID, status.Reason))
}

func (s *service) BeginJobAttempt(ctx context.Context, key *pb.JobKey) (*pb.JobAttempt, error) {
	if err := s.requireAgentJob(ctx, key.CollectionId, key.JobId); err != nil {
		return nil, err
	}
	return s.proposeCommand(ctx, &pb.JobCommand{CollectionId: key.CollectionId, Command: &pb.JobCommand_BeginJobAttempt{BeginJobAttempt: key.JobId}})
}

func (s *service) ReportJob(ctx context.Context, report *pb.JobReport) (*pb.JobStatus, error) {
	if err := s.requireAgentJob(ctx, report.CollectionId, report.JobId); err != nil {
		return nil, err
	}
	if size := proto.Size(report); size > jobstate.MaxReportSize {
		return nil, errcode.New(errcode.Invalid, "the report has %d bytes; the maximum is %d", size, jobstate.MaxReportSize)
	}
	if !report.EndsRun {
		trimFindings(report.Result)
	}
	reported, err := s.proposeCommand(ctx, &pb.JobCommand{CollectionId: report.CollectionId, Command: &pb.JobCommand_ReportJob{ReportJob: report}})
	if err != nil {
		return nil, err
	}
	trimFindings(reported.Job.LastRun.GetResult())
	return s.getStatus(reported.Job)
}

// needsReplacement reports whether status is that of a fenced schedule whose path none of later covers. later are of the same collection.
func needsReplacement(status *pb.JobStatus, later []*pb.JobStatus) bool {
	options := status.Job.Options
	if status.State != pb.JobState_JOB_STATE_FENCED || options.IntervalNs == 0 ||
		time.Duration(status.NowNs-jobstate.GetDueTime(status.Job)) > maxFenceAlertDuration {
		return false
	}
	for _, other := range later {
		if other.Job.Options.IntervalNs != 0 && names.IsWithin(options.Path, other.Job.Options.Path) {
			return false
		}
	}
	return true
}

// collectMetrics covers the jobs of the site's users. The core exports them, because a dead agent cannot.
func (s *service) collectMetrics(ctx context.Context, samples node.Samples) error {
	counts, failingCount := map[pb.JobState]int{}, 0
	isLocal := func(job *pb.Job, _ *pb.Collection) bool { return job.Creator.GetSite() == s.site }
	// An earlier collector may have used up the timeout of ctx, as in an outage, which must not hide a failing schedule.
	err := s.scanStatuses(context.WithoutCancel(ctx), &pb.ListJobsRequest{}, isLocal, func(collection *pb.Collection, statuses []*pb.JobStatus) {
		for i, status := range statuses {
			job := status.Job
			if !isLocal(job, collection) {
				continue
			}
			counts[status.State]++
			isFenced := needsReplacement(status, statuses[i+1:])
			if !isFenced && !jobstatus.IsActive(status) {
				continue
			}
			isFailing := isFenced || status.State == pb.JobState_JOB_STATE_OVERDUE || !jobstate.HasSucceeded(job.LastRun.GetResult())
			if isFailing {
				failingCount++
			}
			if job.Options.IntervalNs == 0 {
				continue
			}
			labels := []string{"collection", collection.Name, "job_id", strconv.FormatUint(job.Id, 10)}
			age := time.Duration(status.NowNs - cmp.Or(job.LastSuccessNs, job.CreatedNs))
			samples.AddGauge("schedule_success_age_seconds",
				"Time since the start of a schedule's last run without a failure, or since its creation.", age.Seconds(), labels...)
			samples.AddGauge("schedule_interval_seconds", "The interval of a schedule.", time.Duration(job.Options.IntervalNs).Seconds(), labels...)
			samples.AddFlag("schedule_failing", "Whether a schedule is overdue or fenced, or its last run has failed.", isFailing, labels...)
		}
	})
	samples.AddGauge("jobs_failing", "Active jobs that are overdue or whose last run has failed, and fenced schedules.", float64(failingCount))
	for number, name := range pb.JobState_name {
		samples.AddGauge("jobs", "Detached and scheduled protects of this site's users.", float64(counts[pb.JobState(number)]),
			"state", strings.ToLower(strings.TrimPrefix(name, "JOB_STATE_")))
	}
	return err
}
