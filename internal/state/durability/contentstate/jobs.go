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
		if err := jobstate.CreateJob(t.GetKeyspace(), variant.CreateJob); err != nil || variant.CreateJob.Options.IsForProject {
			return err
		}
		return u.beginManualProtect(variant.CreateJob.Options.Path)
	case *pb.JobCommand_CancelJob:
		return jobstate.CancelJob(t.GetKeyspace(), variant.CancelJob)
	case *pb.JobCommand_FenceJob:
		return jobstate.EndJob(t.GetKeyspace(), command.CollectionId, variant.FenceJob, pb.JobEnd_JOB_END_FENCED)
	case *pb.JobCommand_BeginJobAttempt:
		return jobstate.BeginAttempt(t.GetKeyspace(), command.CollectionId, variant.BeginJobAttempt)
	case *pb.JobCommand_ReportJob:
		return jobstate.ReportJob(t.GetKeyspace(), variant.ReportJob)
	case *pb.JobCommand_IncludeInJobs:
		return jobstate.SetExcluded(t.GetKeyspace(), command.CollectionId, variant.IncludeInJobs, false)
	case *pb.JobCommand_ExcludeFromJobs:
		if hasJobs, err := jobstate.ApplyRelease(t.GetKeyspace(), command.CollectionId, variant.ExcludeFromJobs); err != nil || !hasJobs {
			return err
		}
		// The stage may be that of a job, and have entries in the path.
		return errors.Join(u.abortStage(), u.saveState())
	}
	return errcode.New(errcode.Invalid, "job command is empty or names two collections")
}

// beginManualProtect makes the running unprotects that overlap path start again, and ends its exclusion from jobs.
func (u *collectionUpdate) beginManualProtect(path []byte) error {
	err := u.overtakeReleases(func(released []byte) bool {
		return names.IsWithin(released, path) || names.IsWithin(path, released)
	})
	if err != nil || u.Entry.Version < version.V4 {
		return err
	}
	return jobstate.SetExcluded(u.GetKeyspace(), u.collectionID, path, false)
}
