package retention

import (
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/projectpins"
	"github.com/fedstore/fedstore/internal/state/durability/jobstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// updateJobExclusion precedes the batches of request, so that no job of the collection saves what they release. It reports
// whether it concerns an active job of the collection, and whether it has left the jobs unchanged because no copy will be released.
func (s *Service) updateJobExclusion(
	ctx context.Context, collection *pb.Collection, request *pb.UpdateCopiesRequest,
) (hasJobs, isRefused bool, _ error) {
	collectionID := collection.Id
	active, _, err := jobstate.ListJobs(s.replica.GetReader(raftgroup.Durability), collectionID)
	if err != nil || len(active) == 0 {
		return false, false, err
	}
	if request.Action == pb.CopyAction_COPY_ACTION_RELEASE {
		if isRefused, err := s.predictWholeRefusal(collectionID, request); isRefused || err != nil {
			return true, isRefused, err
		}
		// An exclusion fences the jobs of projects, which a mistyped path must not do.
		if slices.ContainsFunc(active, func(job *pb.Job) bool { return job.Options.IsForProject }) {
			if isKnown, err := s.isPathKnown(ctx, collection, request.Path); !isKnown || err != nil {
				return false, true, err
			}
		}
	}
	path := append([]byte{}, request.Path...) // A nil path would leave the command empty.
	command := &pb.JobCommand{CollectionId: collectionID, Command: &pb.JobCommand_IncludeInJobs{IncludeInJobs: path}}
	if request.Action == pb.CopyAction_COPY_ACTION_RELEASE {
		command.Command = &pb.JobCommand_ExcludeFromJobs{ExcludeFromJobs: path}
	}
	return true, false, s.replica.ProposeAndApply(ctx, &pb.DurabilityCommand{Command: &pb.DurabilityCommand_Job{Job: command}})
}

// isPathKnown reports whether the subtree at path has a copy, an entry in the index or an item of a project.
func (s *Service) isPathKnown(ctx context.Context, collection *pb.Collection, path []byte) (_ bool, err error) {
	files, err := listCopies(s.replica.GetReader(raftgroup.Durability), collection.Id, path, &pb.FileVersion{})
	if err != nil || len(files) > 0 {
		return err == nil, err
	}
	shardID := raftgroup.GetIndexID(collection.Shard)
	if err := s.replica.WaitLinearizable(ctx, raftgroup.Access, shardID); err != nil {
		return false, err
	}
	shard := s.replica.GetReader(shardID)
	entries, err := index.NewEntryCursor(shard, collection.Id)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, entries.Close()) }()
	for range names.WalkSubtree(entries, path, nil) {
		return true, nil
	}
	projects, err := projectpins.ListProjects(s.replica.GetReader(raftgroup.Access), collection.Id)
	if err != nil {
		return false, err
	}
	finder, err := projectpins.NewFinder(shard, collection.Id, projects, s.loadVisibility)
	if err != nil {
		return false, err
	}
	return finder.HasItemWithin(path), finder.Close()
}

// predictWholeRefusal reports whether the path of request has copies, and predictRefusal holds for all of them.
func (s *Service) predictWholeRefusal(collectionID uint64, request *pb.UpdateCopiesRequest) (isRefused bool, _ error) {
	for startAfter := (&pb.FileVersion{}); ; {
		files, err := listCopies(s.replica.GetReader(raftgroup.Durability), collectionID, request.Path, startAfter)
		if err != nil || len(files) == 0 {
			return isRefused, err
		}
		if isRefused, err = s.predictRefusal(files, request.EndsArchive); !isRefused {
			return false, err
		}
		startAfter = files[len(files)-1]
	}
}

func newNoCopyError(request *pb.UpdateCopiesRequest, hasJobs bool) error {
	effect := ""
	if hasJobs && request.Action == pb.CopyAction_COPY_ACTION_RELEASE {
		effect = "; the collection's jobs leave it out from now on"
	} else if hasJobs {
		effect = "; the collection's jobs no longer leave it out"
	}
	return errcode.New(errcode.NotFound, "%q has no durable copy%s", request.Collection+":"+string(request.Path), effect)
}
