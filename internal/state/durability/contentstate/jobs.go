package contentstate

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
)

// ExecuteJobCommand applies command, and orders it with the stages and releases of its collection.
func (t *Transaction) ExecuteJobCommand(command *pb.JobCommand) error {
	u, err := t.beginCollectionUpdate(command.CollectionId)
	if err != nil {
		return err
	}
	switch variant := command.Command.(type) {
	case *pb.JobCommand_CreateJob:
		if options := variant.CreateJob.GetOptions(); options == nil || options.CollectionId != command.CollectionId {
			break
		}
		hasReplaced, err := jobstate.CreateJob(t.GetKeyspace(), variant.CreateJob)
		// A change of a schedule's options is no request to save what has been released.
		if err != nil || variant.CreateJob.Options.IsForProject || hasReplaced && t.Entry.Version >= version.V5 {
			return err
		}
		path := variant.CreateJob.Options.Path
		return errors.Join(u.overtakeOverlappingReleases(path), jobstate.EndExclusions(t.GetKeyspace(), command.CollectionId, path, t.Entry.Index))
	case *pb.JobCommand_CreateJobParts:
		return jobstate.CreateParts(t.GetKeyspace(), variant.CreateJobParts.Jobs)
	case *pb.JobCommand_EndExclusions:
		for _, path := range variant.EndExclusions.Paths {
			err = errors.Join(err, jobstate.EndExclusions(t.GetKeyspace(), command.CollectionId, path, variant.EndExclusions.StartIndex))
		}
		return err
	case *pb.JobCommand_CancelJob:
		return jobstate.CancelJob(t.GetKeyspace(), variant.CancelJob)
	case *pb.JobCommand_FenceJob:
		return jobstate.EndJob(t.GetKeyspace(), command.CollectionId, variant.FenceJob, pb.JobEnd_JOB_END_FENCED)
	case *pb.JobCommand_BeginJobAttempt:
		return jobstate.BeginAttempt(t.GetKeyspace(), command.CollectionId, variant.BeginJobAttempt)
	case *pb.JobCommand_ReportJob:
		return jobstate.ReportJob(t.GetKeyspace(), variant.ReportJob)
	case *pb.JobCommand_IncludeInJobs:
		return jobstate.EndExclusions(t.GetKeyspace(), command.CollectionId, variant.IncludeInJobs, t.Entry.Index)
	case *pb.JobCommand_ExcludeFromJobs:
		if hasJobs, err := jobstate.ApplyRelease(t.GetKeyspace(), command.CollectionId, variant.ExcludeFromJobs); err != nil || !hasJobs {
			return err
		}
		// The stage may be that of a job, and have entries in the path.
		return errors.Join(u.abortStage(), u.saveState())
	}
	return errcode.New(errcode.Invalid, "job command is empty or names two collections")
}

// overtakeOverlappingReleases makes the running unprotects that overlap path start again.
func (u *collectionUpdate) overtakeOverlappingReleases(path []byte) error {
	return u.overtakeReleases(func(released []byte) bool {
		return names.IsWithin(released, path) || names.IsWithin(path, released)
	})
}
