// Package jobstatus combines the record of a detached or scheduled protect with the access group, which can end its
// authority.
package jobstatus

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// overdueDelay is the time after which a due run that has not begun, or a run without a report, is overdue. It exceeds
// the agent's longest pause between two attempts.
const overdueDelay = 2 * time.Minute

// GetStatus derives the status of job from the local replica, and returns its collection.
func GetStatus(replica *consensus.Node, job *pb.Job) (*pb.JobStatus, *pb.Collection, error) {
	access := replica.GetReader(raftgroup.Access)
	collection, err := sharing.GetCollection(access, job.Options.CollectionId)
	if err != nil {
		return nil, nil, err
	}
	status := &pb.JobStatus{
		Job: job, Agent: collection.AgentName + "@" + collection.AgentSite, NowNs: replica.GetUnixNanos(),
		LogIndex: replica.GetAppliedIndex(raftgroup.Durability),
	}
	switch job.End {
	case pb.JobEnd_JOB_END_FINISHED:
		if status.State = pb.JobState_JOB_STATE_FAILED; jobstate.HasSucceeded(job.LastRun.GetResult()) {
			status.State = pb.JobState_JOB_STATE_SUCCEEDED
		}
	case pb.JobEnd_JOB_END_CANCELLED:
		status.State, status.Reason = pb.JobState_JOB_STATE_CANCELLED, "it was cancelled"
	case pb.JobEnd_JOB_END_REPLACED:
		status.State, status.Reason = pb.JobState_JOB_STATE_CANCELLED, "a later schedule has replaced it"
	case pb.JobEnd_JOB_END_RELEASED:
		status.State, status.Reason = pb.JobState_JOB_STATE_FENCED, "unprotect has released a path of its collection"
	default:
		if status.Reason, err = findFence(access, job, collection, status.LogIndex); status.Reason != "" {
			status.State = pb.JobState_JOB_STATE_FENCED
		} else {
			status.State, status.DueNs = getActiveState(job, status.NowNs), jobstate.GetDueTime(job)
		}
	}
	return status, collection, err
}

// findFence returns what has ended the authority of job, or "". None of these events can be undone.
func findFence(access kv.Reader, job *pb.Job, collection *pb.Collection, logIndex uint64) (reason string, _ error) {
	registry, err := membership.GetRegistry(access)
	if err != nil {
		return "", err
	}
	creator := principal.FromSubject(job.Creator)
	authorityIndex, err := membership.GetAuthorityIndex(access, creator.Site)
	if err != nil {
		return "", err
	}
	isRevoked := errcode.IsRefusal(principal.VerifyCredentials(registry, membership.FindSite(registry, creator.Site), creator))
	switch {
	case raftgroup.IsLaterHistory(logIndex, job.Id):
		return "the metadata was restored from a backup, which may lack a cancellation or an unprotect", nil
	case collection.TransferCount != job.TransferCount || !job.IsByManager && collection.Owner != creator.GetAddress():
		return "its collection was transferred", nil
	// The job of a project may begin with an unpublished collection, whose pinned copies it checks.
	case collection.Incarnation != job.Incarnation || collection.Unpublished && !job.Options.IsForProject:
		return "its collection was unpublished", nil
	case collection.MoveCount != job.MoveCount:
		return "its collection was moved", nil
	case isRevoked:
		return "the credentials with which it was created were revoked", nil
	case authorityIndex > job.AccessIndex:
		return "the authority of its creator's site was replaced", nil
	case job.End == pb.JobEnd_JOB_END_FENCED:
		return "its authority has ended", nil
	case !job.IsByManager:
		return "", nil
	}
	if err = requireManagerRole(access, creator, collection, job.AccessIndex); errcode.Get(err) == errcode.Denied {
		return "its creator no longer manages its collection", nil
	}
	return "", err
}

func getActiveState(job *pb.Job, nowNanos int64) pb.JobState {
	switch {
	case nowNanos-cmp.Or(job.CurrentRun.GetReportNs(), jobstate.GetDueTime(job)) > int64(overdueDelay):
		return pb.JobState_JOB_STATE_OVERDUE
	case job.CurrentRun != nil:
		return pb.JobState_JOB_STATE_RUNNING
	case jobstate.HasSucceeded(job.LastRun.GetResult()):
		return pb.JobState_JOB_STATE_SCHEDULED
	}
	return pb.JobState_JOB_STATE_FAILING
}

// IsActive reports whether the job of status can still run.
func IsActive(status *pb.JobStatus) bool { return status.DueNs != 0 }

// RequireManager returns errcode.Denied unless user is enabled, and manages or owns collection.
func RequireManager(access kv.Reader, user principal.Principal, collection *pb.Collection) error {
	return cmp.Or(membership.VerifyAccess(access, user, user.GetAddress()), requireManagerRole(access, user, collection, math.MaxUint64))
}

// requireManagerRole accepts no grant from after maxStartIndex.
func requireManagerRole(access kv.Reader, user principal.Principal, collection *pb.Collection, maxStartIndex uint64) error {
	granted, err := sharing.GetAccess(access, user.GetAddress(), collection.Name)
	if errcode.IsRefusal(err) || err == nil && (granted.RequireCollection(sharing.RoleManager) != nil || granted.ManagerStartIndex > maxStartIndex) {
		return errcode.New(errcode.Denied, "%s is no manager of collection %q", user.GetAddress(), collection.Name)
	}
	return err
}

// RequireAuthority checks the pb.ProtectAuthority of an agent's call for collection against the local replica. It returns
// errcode.Conflict if the call's job has ended or is fenced, and errcode.Denied if its manager may no longer protect.
func RequireAuthority(ctx context.Context, replica *consensus.Node, collection *pb.Collection) error {
	authority := commandorder.GetAuthority(ctx)
	if authority.GetManager() != nil {
		return RequireManager(replica.GetReader(raftgroup.Access), principal.FromSubject(authority.Manager), collection)
	}
	if authority.GetJobId() == 0 {
		return nil
	}
	if err := replica.WaitApplied(ctx, raftgroup.Durability, authority.AttemptIndex); err != nil {
		return err
	}
	job, err := jobstate.GetJob(replica.GetReader(raftgroup.Durability), authority.JobCollectionId, authority.JobId)
	if err != nil && errcode.Get(err) != errcode.NotFound {
		return err
	}
	if job.GetCurrentRun().GetAttemptIndex() == authority.AttemptIndex && job != nil {
		if status, _, err := GetStatus(replica, job); err != nil {
			return err
		} else if IsActive(status) {
			return RequireEnabledCreator(replica, job)
		}
	}
	return errcode.New(errcode.Conflict, "job %d has ended, or another process runs it", authority.JobId)
}

// RequireEnabledCreator returns errcode.Denied while the manager who has created job is disabled. An agent's own
// credentials cover its owner.
func RequireEnabledCreator(replica *consensus.Node, job *pb.Job) error {
	if !job.IsByManager {
		return nil
	}
	creator := principal.FromSubject(job.Creator)
	return membership.VerifyAccess(replica.GetReader(raftgroup.Access), creator, creator.GetAddress())
}

// AuthorizeUpdate returns the user in whose name agent may make request, which names a running schedule of agent.
func AuthorizeUpdate(
	ctx context.Context, replica *consensus.Node, agent principal.Principal, request *pb.ProjectRequest,
) (principal.Principal, error) {
	status, collection, err := findUpdatingSchedule(ctx, replica, request)
	if err != nil {
		return agent, err
	}
	if status == nil || status.Agent != agent.GetAddress() {
		return agent, errcode.New(errcode.Denied, "agent %q runs no schedule that updates project %q", agent.GetAddress(), request.Project)
	}
	return principal.FromSubject(status.Job.Creator), membership.VerifyAccess(replica.GetReader(raftgroup.Access), agent, collection.Owner)
}

// ConfirmUpdate fails unless the schedule of request, which user created, is still running. It follows the scans of the update,
// so that this shares no file which was written after the schedule ended.
func ConfirmUpdate(ctx context.Context, replica *consensus.Node, user principal.Principal, request *pb.ProjectRequest) error {
	status, _, err := findUpdatingSchedule(ctx, replica, request)
	if err == nil && (status == nil || principal.FromSubject(status.Job.Creator).GetAddress() != user.GetAddress()) {
		return errcode.New(errcode.Denied, "job %d no longer updates project %q", request.JobId, request.Project)
	}
	return err
}

// findUpdatingSchedule is a linearizable read. The status is nil unless request names a running schedule of its project.
func findUpdatingSchedule(ctx context.Context, replica *consensus.Node, request *pb.ProjectRequest) (*pb.JobStatus, *pb.Collection, error) {
	if err := replica.WaitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return nil, nil, err
	}
	job, err := jobstate.GetJob(replica.GetReader(raftgroup.Durability), request.JobCollectionId, request.JobId)
	if errcode.Get(err) == errcode.NotFound {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	status, collection, err := GetStatus(replica, job)
	if err != nil || !IsActive(status) || job.CurrentRun == nil || job.Options.UpdatedProject == "" || job.Options.UpdatedProject != request.Project {
		return nil, nil, err
	}
	return status, collection, requireProjectRole(replica.GetReader(raftgroup.Access), job)
}

// requireProjectRole ends only the updates of job, so that its collection is still saved. They never resume.
func requireProjectRole(access kv.Reader, job *pb.Job) error {
	// The job of an earlier release has no AccessIndex, and precedes the upgrade.
	upgradeIndex, err := membership.GetVersion5LogIndex(access)
	if err != nil {
		return err
	}
	granted, err := sharing.GetAccess(access, jobstate.GetCreator(job), job.Options.UpdatedProject)
	if err == nil && !granted.HasManagedProjectSince(cmp.Or(job.AccessIndex, upgradeIndex)) {
		return errcode.New(errcode.Denied, "job %d no longer updates project %q, because that was deleted or %s lost the role of its manager: "+
			"start the schedule again", job.Id, job.Options.UpdatedProject, granted.User)
	}
	return err
}
