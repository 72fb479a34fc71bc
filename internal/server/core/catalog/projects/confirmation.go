package projects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// confirmItems serves an addition that only ends the withholding of items: one with confirms_withheld, or one that
// names a withheld item of a frozen project. For any other it returns neither a response nor an error.
func confirmItems(ctx context.Context, r *view.Request, message *pb.ProjectRequest, selectors []*selector) (*pb.ProjectResponse, error) {
	isExplicit := message.Mirroring.GetConfirmsWithheld()
	resolved, err := r.ResolveName(ctx, message.Project)
	if err != nil || !isExplicit && (!resolved.Project.GetFrozen() || selectsDurableVersions(message) || message.Mirroring.GetDryRun()) {
		return nil, err
	}
	if err := cmp.Or(names.ValidateName(message.Project), resolved.RequireProject(sharing.RoleManager)); err != nil {
		return nil, err
	}
	fileCount, err := matchPinnedItems(ctx, r, message.Project, selectors)
	if err != nil {
		return nil, err
	}
	paths := map[string]bool{}
	for _, selected := range selectors {
		paths[string(selected.getProjectPath())] = true
	}
	if !isExplicit && fileCount == 0 {
		// A repeated request has the result of the first.
		if isRepeated, err := sharing.HasConfirmation(r.Replica.GetReader(raftgroup.Access), resolved.Project.Id, paths); !isRepeated {
			return nil, err
		}
	}
	response := &pb.ProjectResponse{Project: resolved.Project}
	var matched []*pb.ProjectPath
	for _, selected := range selectors {
		if selected.isMatched {
			matched = append(matched, &pb.ProjectPath{Collection: selected.collectionName, Path: selected.path})
		}
	}
	if r.Replica.GetVersion(raftgroup.Access) < version.V4 {
		matched = nil // Nothing is withheld yet.
	}
	for i, batch := range slices.Collect(slices.Chunk(matched, sharing.MaxHistoryPathCount)) {
		request := proto.CloneOf(message)
		if len(request.RequestId) > 0 {
			request.RequestId = fmt.Append(request.RequestId, "/", i)
		}
		command := &pb.SharingCommand{Command: &pb.SharingCommand_ConfirmItems{ConfirmItems: &pb.ItemConfirmation{Paths: batch}}}
		if response, err = proposeProjectChange(ctx, r.Core, r.Caller, request, command); err != nil {
			return nil, err
		}
		r.Progress.AddWork()
	}
	if !isExplicit && len(matched) > 0 {
		r.Progress.AddWarning(names.JoinProjectPath(matched[0].Collection, matched[0].Path),
			"project %q is frozen, so the named paths keep their versions, and are only confirmed", message.Project)
	}
	_, response.Failures = summarizeSelectors(selectors, "%q is in no version of the project, or was withdrawn")
	response.FileCount = fileCount
	return response, nil
}

// matchPinnedItems marks the selectors that have an item in the current version of project or in a tag. It returns the
// number of paths within them that one of those withholds.
func matchPinnedItems(ctx context.Context, r *view.Request, project string, selectors []*selector) (withheldCount uint64, _ error) {
	consistency := &pb.Consistency{Linearizable: true}
	current, _, err := listing.PrepareRead(ctx, r, project, nil, consistency)
	if err != nil {
		return 0, err
	}
	tags, err := sharing.ListTags(r.Replica.GetReader(raftgroup.Access), current.Project.Id)
	versions := []*view.Resolution{current}
	for i := 0; i < len(tags) && err == nil; i++ {
		var tagged *view.Resolution
		tagged, _, err = listing.PrepareRead(ctx, r, names.JoinTaggedName(project, tags[i].Name), nil, consistency)
		versions = append(versions, tagged)
	}
	if err != nil {
		return 0, err
	}
	withheldPaths := map[string]bool{}
	for _, resolved := range versions {
		for _, selected := range selectors {
			if err := matchSelector(r, resolved, selected, withheldPaths); err != nil {
				return 0, err
			}
		}
	}
	return uint64(len(withheldPaths)), nil
}

// matchSelector is matchPinnedItems for one version and one selector, and extends withheldPaths.
func matchSelector(r *view.Request, resolved *view.Resolution, selected *selector, withheldPaths map[string]bool) (err error) {
	collections := resolved.SelectCollections([]byte(selected.collectionName))
	if len(collections) == 0 {
		return nil
	}
	collection := collections[0]
	items, err := index.NewItemCursor(r.GetShardReader(collection), resolved.Project.Id, collection.Id, selected.path,
		resolved.Visibility.WithholdItems(nil))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for path := range names.WalkSubtree(items, selected.path, nil) {
		r.Progress.AddWork()
		if selected.isMatched = true; len(resolved.Withholding.Paths[collection.Id]) == 0 {
			break
		}
		if resolved.Visibility.IsWithheld(collection.Id, path) {
			withheldPaths[string(resolved.ToNamePath(collection, path))] = true
		}
	}
	return nil
}
