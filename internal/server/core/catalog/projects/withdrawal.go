package projects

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
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// finishWithdrawal follows the removal that created the version of project. It ends the holds of the
// withdrawn items, and counts them for each selector that removed no file from the current version.
// tagName is empty unless the removal was of one tag.
func finishWithdrawal(
	ctx context.Context, r *view.Request, project *pb.Project, tagName string, selectors []*selector,
) error {
	if !sharing.NeedsHolds(project) {
		return nil
	}
	tryEndHolds(ctx, r, project, selectors)
	isCounted := func(selected *selector) bool { return selected.fileCount > 0 }
	uncounted := slices.DeleteFunc(slices.Clone(selectors), isCounted)
	if len(uncounted) == 0 {
		return nil
	}
	_, views, err := loadHeldViews(ctx, r, project.Id)
	if err != nil {
		return err
	}
	for _, resolved := range views {
		if tagName != "" && resolved.Tag.GetName() != tagName {
			continue
		}
		r.Progress.AddWork()
		previous := resolved.View
		previous.HoldVersion = project.Version - 1
		visibility, err := r.Resolutions.LoadVisibility(r.Replica.GetReader(raftgroup.Access), previous)
		if err != nil {
			return err
		}
		for _, selected := range uncounted {
			if err := ctx.Err(); err != nil {
				return err
			}
			r.Progress.AddWork()
			for _, collection := range resolved.SelectCollections([]byte(selected.collectionName)) {
				if !sharing.MayWithdraw(r.Caller.GetAddress(), project, collection) {
					continue
				}
				if err := countWithdrawnItems(r.Core, project, collection, visibility, selected); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// listRefusedWithdrawals returns a failure for each selector whose files a tag still serves, because the caller
// may remove them only from the current version.
func listRefusedWithdrawals(
	ctx context.Context, r *view.Request, project *pb.Project, selectors []*selector,
) (failures []*pb.FileFailure, _ error) {
	user := r.Caller.GetAddress()
	if project.TagCount == 0 || user == project.Owner {
		return nil, nil
	}
	_, views, err := loadHeldViews(ctx, r, project.Id)
	if err != nil {
		return nil, err
	}
	for _, selected := range selectors {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		r.Progress.AddWork()
		var tagNames []string
		for _, resolved := range views {
			for _, collection := range resolved.SelectCollections([]byte(selected.collectionName)) {
				if resolved.Tag == nil || sharing.MayWithdraw(user, project, collection) {
					continue
				}
				scope := &pb.ListServingProjectsRequest{Path: selected.path}
				if path, err := findServedPath(r.Core, project, collection, resolved.Visibility, scope); err != nil {
					return nil, err
				} else if path != nil {
					tagNames = append(tagNames, resolved.Tag.Name)
				}
			}
		}
		if len(tagNames) > 0 {
			refusal := view.NewRefusal(errcode.Denied,
				"the tags %q still serve it: a manager removes files only from the current version, and the owner of "+
					"the collection or the project withdraws them from tags", tagNames)
			failures = append(failures, &pb.FileFailure{Path: selected.getProjectPath(), Failure: refusal})
		}
	}
	return failures, nil
}

// countWithdrawnItems raises the count of selected to the files within it that visibility shows.
// Items that were withdrawn before match it without counting, so that the command can be rerun.
func countWithdrawnItems(
	core *view.Core, project *pb.Project, collection *pb.Collection, visibility *sharing.Visibility, selected *selector,
) (err error) {
	reader := core.GetShardReader(collection)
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
func tryEndHolds(ctx context.Context, r *view.Request, project *pb.Project, selectors []*selector) {
	ctx, cancel := context.WithTimeout(ctx, view.MaxConsensusWait)
	defer cancel()
	local := &view.Request{Core: r.Core}
	err := local.ConfirmGroups(ctx, raftgroup.Durability)
	if err == nil {
		err = endHolds(ctx, local, project.Id, selectors)
	}
	if err != nil {
		r.Runtime.Logger.Info("holds will end in the background", "project", project.Name, "error", err)
	}
}

func (s *Service) ListServingProjects(
	ctx context.Context, message *pb.ListServingProjectsRequest,
) (*pb.ServingProjectList, error) {
	return findServingProjects(ctx, s.core, message, ctx.Err)
}

func (s *Service) StreamServingProjects(
	message *pb.ListServingProjectsRequest, stream grpc.ServerStreamingServer[pb.ServingProjectProgress],
) error {
	list, err := findServingProjects(stream.Context(), s.core, message, func() error {
		return stream.Send(&pb.ServingProjectProgress{})
	})
	if err != nil {
		return err
	}
	return stream.Send(&pb.ServingProjectProgress{List: list})
}

// findServingProjects calls reportProgress as it searches versions and tags, since each may replay a project's links.
func findServingProjects(
	ctx context.Context, core *view.Core, message *pb.ListServingProjectsRequest, reportProgress func() error,
) (*pb.ServingProjectList, error) {
	r, err := core.BeginDirectRequest(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateName(message.Collection)); err != nil {
		return nil, err
	}
	source, _, err := listing.PrepareRead(ctx, r, message.Collection, message.Path, &pb.Consistency{Linearizable: true})
	if err != nil {
		return nil, err
	}
	if err := source.RequireCollection(sharing.RoleOwner); err != nil {
		return nil, err
	}
	access := core.Replica.OpenView(raftgroup.Access)
	defer access.Close()
	projects, err := sharing.ListProjects(access, func(project *pb.Project) bool {
		return slices.Contains(project.CollectionIds, source.Collection.Id)
	})
	if err != nil {
		return nil, err
	}
	// A wait that fails after a report would make the client's repetitions count as progress.
	for _, project := range projects {
		if err := r.WaitForItems(ctx, project, view.AppendShardGroups(nil, source.Collections)); err != nil {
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
			visibility, err := core.Resolutions.LoadVisibility(access, sharing.GetView(project, tag))
			if err != nil {
				return nil, err
			}
			switch path, err := findServedPath(core, project, source.Collection, visibility, message); {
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
func findServedPath(
	core *view.Core, project *pb.Project, collection *pb.Collection, visibility *sharing.Visibility, message *pb.ListServingProjectsRequest,
) (_ []byte, err error) {
	items, err := index.NewItemCursor(core.GetShardReader(collection), project.Id, collection.Id, message.Path, visibility)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	exclusions, err := names.ParseExclusions(string(collection.Root), collection.Excludes)
	if err != nil {
		return nil, err
	}
	for path := range names.WalkSubtree(items, message.Path, nil) {
		file, err := items.GetFile()
		if err != nil {
			return nil, err
		}
		if !view.IsParent(file) && (!message.OnlyUnindexed || collection.Unpublished || exclusions.CoversEntry(path, file.GetType().IsDirectory())) {
			return file.GetPath(), nil
		}
	}
	return nil, nil
}
