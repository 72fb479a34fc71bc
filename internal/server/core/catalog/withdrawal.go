package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// markIfWithdrawn reduces the entry of a withdrawn item to what the manifest and a listing show. A
// parent directory is never read, and keeps giving its mode to the other items.
func (r *resolution) markIfWithdrawn(entry *pb.Entry) {
	if r.Project != nil && r.visibility.IsWithdrawn(entry.File.CollectionId, entry.File.Path) && !isParent(entry.File) {
		*entry = pb.Entry{Path: entry.Path, File: entry.File, Superseded: entry.Superseded, IsWithdrawn: true}
		entry.Failure = newRefusal(errcode.Denied, "it has been withdrawn from this version of the project")
		if entry.IsWithheld = r.visibility.IsWithheld(entry.File.CollectionId, entry.File.Path); entry.IsWithheld {
			entry.Failure = newRefusal(errcode.Denied, "it is withheld, because it may have been shared only for a symbolic "+
				"link: the owner of its collection can add it by name, or remove it")
		}
	}
}

// finishWithdrawal follows the removal that created the version of project. It ends the holds of the
// withdrawn items, and counts them for each selector that removed no file from the current version.
// tagName is empty unless the removal was of one tag.
func (r *request) finishWithdrawal(
	ctx context.Context, project *pb.Project, tagName string, selectors []*selector,
) error {
	if !sharing.NeedsHolds(project) {
		return nil
	}
	r.tryEndHolds(ctx, project, selectors)
	isCounted := func(selected *selector) bool { return selected.fileCount > 0 }
	uncounted := slices.DeleteFunc(slices.Clone(selectors), isCounted)
	if len(uncounted) == 0 {
		return nil
	}
	_, views, err := r.loadHeldViews(ctx, project.Id)
	if err != nil {
		return err
	}
	for _, resolved := range views {
		if tagName != "" && resolved.tag.GetName() != tagName {
			continue
		}
		r.progress.addWork()
		previous := resolved.view
		previous.HoldVersion = project.Version - 1
		visibility, err := r.resolutions.loadVisibility(r.replica.GetReader(raftgroup.Access), previous)
		if err != nil {
			return err
		}
		for _, selected := range uncounted {
			for _, collection := range resolved.selectCollections([]byte(selected.collectionName)) {
				if !sharing.MayWithdraw(r.caller.GetAddress(), project, collection) {
					continue
				}
				if err := r.countWithdrawnItems(project, collection, visibility, selected); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// listRefusedWithdrawals returns a failure for each selector whose files a tag still serves, because the caller
// may remove them only from the current version.
func (r *request) listRefusedWithdrawals(
	ctx context.Context, project *pb.Project, selectors []*selector,
) (failures []*pb.FileFailure, _ error) {
	user := r.caller.GetAddress()
	if project.TagCount == 0 || user == project.Owner {
		return nil, nil
	}
	_, views, err := r.loadHeldViews(ctx, project.Id)
	if err != nil {
		return nil, err
	}
	for _, selected := range selectors {
		var tagNames []string
		for _, resolved := range views {
			for _, collection := range resolved.selectCollections([]byte(selected.collectionName)) {
				if resolved.tag == nil || sharing.MayWithdraw(user, project, collection) {
					continue
				}
				scope := &pb.ListServingProjectsRequest{Path: selected.path}
				if path, err := r.findServedPath(project, collection, resolved.visibility, scope); err != nil {
					return nil, err
				} else if path != nil {
					tagNames = append(tagNames, resolved.tag.Name)
				}
			}
		}
		if len(tagNames) > 0 {
			refusal := newRefusal(errcode.Denied,
				"the tags %q still serve it: a manager removes files only from the current version, and the owner of "+
					"the collection or the project withdraws them from tags", tagNames)
			failures = append(failures, &pb.FileFailure{Path: selected.getProjectPath(), Failure: refusal})
		}
	}
	return failures, nil
}

// countWithdrawnItems raises the count of selected to the files within it that visibility shows.
// Items that were withdrawn before match it without counting, so that the command can be rerun.
func (s *server) countWithdrawnItems(
	project *pb.Project, collection *pb.Collection, visibility *sharing.Visibility, selected *selector,
) (err error) {
	reader := s.getShardReader(collection)
	items, err := index.NewItemCursor(reader, project.Id, collection.Id, selected.path, visibility.IncludeWithdrawn())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	var counted selector
	for path := range names.WalkSubtree(items, selected.path, nil) {
		selected.isMatched = true
		file, err := items.GetFile()
		if err != nil {
			return err
		}
		if !visibility.IsWithdrawn(collection.Id, path) {
			counted.countFile(file)
		}
	}
	selected.fileCount = max(selected.fileCount, counted.fileCount)
	return nil
}

// tryEndHolds lets the caller's next command release the copies that it has just withdrawn. The
// withdrawal itself has committed, so what fails or takes long here is left to maintainHolds.
func (r *request) tryEndHolds(ctx context.Context, project *pb.Project, selectors []*selector) {
	ctx, cancel := context.WithTimeout(ctx, maxConsensusWait)
	defer cancel()
	local := &request{server: r.server}
	err := local.confirmGroups(ctx, raftgroup.Durability)
	if err == nil {
		err = local.endHolds(ctx, project.Id, selectors)
	}
	if err != nil {
		r.runtime.Logger.Info("holds will end in the background", "project", project.Name, "error", err)
	}
}

func (s *server) ListServingProjects(
	ctx context.Context, message *pb.ListServingProjectsRequest,
) (*pb.ServingProjectList, error) {
	return s.findServingProjects(ctx, message, ctx.Err)
}

func (s *server) StreamServingProjects(
	message *pb.ListServingProjectsRequest, stream grpc.ServerStreamingServer[pb.ServingProjectProgress],
) error {
	list, err := s.findServingProjects(stream.Context(), message, func() error {
		return stream.Send(&pb.ServingProjectProgress{})
	})
	if err != nil {
		return err
	}
	return stream.Send(&pb.ServingProjectProgress{List: list})
}

// findServingProjects calls reportProgress as it searches versions and tags, since each may replay a project's links.
func (s *server) findServingProjects(
	ctx context.Context, message *pb.ListServingProjectsRequest, reportProgress func() error,
) (*pb.ServingProjectList, error) {
	r, err := s.beginDirectRequest(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateName(message.Collection)); err != nil {
		return nil, err
	}
	source, _, err := r.prepareRead(ctx, message.Collection, message.Path, &pb.Consistency{Linearizable: true})
	if err != nil {
		return nil, err
	}
	if source.Collection == nil {
		return nil, errcode.New(errcode.Invalid, "%q is a project, expected a collection", source.Name)
	}
	access := s.replica.OpenView(raftgroup.Access)
	defer access.Close()
	projects, err := sharing.ListProjects(access, func(project *pb.Project) bool {
		return slices.Contains(project.CollectionIds, source.Collection.Id)
	})
	if err != nil {
		return nil, err
	}
	// A wait that fails after a report would make the client's repetitions count as progress.
	for _, project := range projects {
		if err := r.waitForItems(ctx, project, appendShardGroups(nil, source.collections)); err != nil {
			return nil, err
		}
	}
	list := &pb.ServingProjectList{}
	for _, project := range projects {
		tags, err := sharing.ListTags(access, project.Id)
		if err != nil {
			return nil, err
		}
		serving := &pb.ServingProject{Name: project.Name, Owner: project.Owner, IsFrozen: project.Frozen}
		for _, tag := range append([]*pb.Tag{nil}, tags...) {
			visibility, err := s.resolutions.loadVisibility(access, sharing.GetView(project, tag))
			if err != nil {
				return nil, err
			}
			switch path, err := s.findServedPath(project, source.Collection, visibility, message); {
			case err != nil:
				return nil, err
			case path != nil && tag == nil:
				serving.IsCurrent, serving.FirstPath = true, path
			case path != nil:
				serving.Tags, serving.FirstPath = append(serving.Tags, tag.Name), path
			}
			if err := reportProgress(); err != nil {
				return nil, err
			}
		}
		if serving.FirstPath != nil {
			list.Projects = append(list.Projects, serving)
		}
	}
	return list, nil
}

// findServedPath returns the path of the first readable file that message selects, or nil.
func (s *server) findServedPath(
	project *pb.Project, collection *pb.Collection, visibility *sharing.Visibility, message *pb.ListServingProjectsRequest,
) (_ []byte, err error) {
	items, err := index.NewItemCursor(s.getShardReader(collection), project.Id, collection.Id, message.Path, visibility)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	entries, err := index.NewEntryCursor(s.getShardReader(collection), collection.Id)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, entries.Close()) }()
	for path := range names.WalkSubtree(items, message.Path, nil) {
		if message.OnlyUnindexed && !collection.Unpublished {
			if hash, err := entries.FindHash(path); err != nil {
				return nil, err
			} else if hash != nil {
				continue
			}
		}
		file, err := items.GetFile()
		if err != nil || !isParent(file) {
			return file.GetPath(), err
		}
	}
	return nil, nil
}
