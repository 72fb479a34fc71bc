package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// resolveForAddition refuses, before anything is staged, a request that the state machine would
// refuse to publish.
func (r *request) resolveForAddition(ctx context.Context, message *pb.ProjectRequest) (resolved *resolution, err error) {
	err = r.checkAccess(ctx, func() error {
		if resolved, err = r.resolutions.resolveName(r.caller, message.Project); err != nil {
			return err
		}
		if err := resolved.RequireProject(sharing.RoleManager); err != nil {
			return err
		}
		reader := r.replica.GetReader(raftgroup.Access)
		return cmp.Or(sharing.CheckUnfrozen(resolved.Project),
			sharing.CheckAdditionFence(reader, resolved.Project, resolved.User, message.ReadVersion))
	})
	return resolved, err
}

func (s *server) AddItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return serveUnary(ctx, s, message, (*request).addItems, pb.CatalogClient.AddItems, principal.RoleUser)
}

// addItems pins the current versions within each path. For a path with no current file it pins those
// of the last snapshot that has it, so a deleted file can be granted but is never added implicitly.
func (r *request) addItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	selectors, err := parseSelectors(message.Paths)
	if err != nil {
		return nil, err
	}
	resolved, err := r.resolveForAddition(ctx, message)
	if err != nil {
		return nil, err
	}
	sources := map[string]*resolution{}
	for _, selected := range selectors {
		source, err := r.resolveName(ctx, selected.collectionName)
		if err != nil {
			return nil, err
		}
		if source.Collection == nil {
			return nil, errcode.New(errcode.Invalid, "%q is a project, expected a collection", source.Name)
		}
		sources[source.Name] = source
	}
	stage := r.newStager(resolved.Project)
	if message.AtNs == 0 && message.SnapshotId == nil {
		for _, selected := range selectors {
			if err := stage.addSubtree(ctx, sources[selected.collectionName].Collection, selected, &pb.IndexRun{Prefix: selected.path}); err != nil {
				return nil, err
			}
		}
		if err := stage.finishCommands(ctx); err != nil {
			return nil, err
		}
	}
	for _, selected := range selectors {
		if selected.isMatched {
			continue
		}
		if err := r.stageDurableVersions(ctx, stage, sources[selected.collectionName], selected, message); err != nil {
			return nil, err
		}
	}
	return r.publishStage(ctx, message, stage, selectors)
}

// publishStage makes the staged items visible. It fails if no selector has matched.
func (r *request) publishStage(ctx context.Context, message *pb.ProjectRequest, stage *stager, selectors []*selector) (*pb.ProjectResponse, error) {
	if err := stage.finishCommands(ctx); err != nil {
		return nil, err
	}
	fileCount, failures := summarizeSelectors(selectors, "%q has no published file and no durable copy")
	if len(failures) == len(selectors) {
		return nil, errcode.FromFailure(failures[0].Failure)
	}
	staged := stage.staged
	staged.FileCount = fileCount
	for _, selected := range selectors {
		if selected.isMatched {
			staged.Paths = append(staged.Paths, selected.getProjectPath())
		}
	}
	if err := r.recordAddition(message.Project, staged); err != nil {
		return nil, err
	}
	response, err := r.proposeProjectChange(ctx, r.caller, message, &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: staged}})
	if err != nil {
		return nil, err
	}
	response.Failures = failures
	return response, nil
}

func (s *server) UpdateItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return serveUnary(ctx, s, message, (*request).updateItems, pb.CatalogClient.UpdateItems, principal.RoleUser)
}

// updateItems pins the current version of each changed item from the caller's own collections. It
// adds no new files, and an item whose file is gone keeps its version.
func (r *request) updateItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	if len(message.Paths) > 0 {
		return nil, errcode.New(errcode.Invalid, "an update has %d paths, expected none: it covers the whole project", len(message.Paths))
	}
	_, groups, err := r.prepareRead(ctx, message.Project, nil, &pb.Consistency{Linearizable: true})
	if err != nil {
		return nil, err
	}
	resolved, err := r.resolveForAddition(ctx, message)
	if err != nil {
		return nil, err
	}
	if err := r.waitForItems(ctx, resolved.Project, appendShardGroups(groups, resolved.collections)); err != nil {
		return nil, err
	}
	stage := r.newStager(resolved.Project)
	var selectors []*selector
	for _, collection := range resolved.collections {
		if collection.Owner != resolved.User || collection.Unpublished {
			continue
		}
		selected := &selector{collectionName: collection.Name}
		if err := r.stageChangedItems(ctx, stage, resolved, collection, selected); err != nil {
			return nil, err
		}
		if err := stage.finishCommands(ctx); err != nil {
			return nil, err
		}
		if selected.isMatched {
			selectors = append(selectors, selected)
		}
	}
	if len(selectors) == 0 {
		return &pb.ProjectResponse{Project: resolved.Project}, nil
	}
	return r.publishStage(ctx, message, stage, selectors)
}

func (s *server) stageChangedItems(ctx context.Context, stage *stager, resolved *resolution, collection *pb.Collection, selected *selector) (err error) {
	join, err := s.openJoin(resolved, collection, &query{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, join.Close()) }()
	for path := range names.WalkSubtree(join, nil, nil) {
		currentHash, err := join.entries.FindHash(path)
		if err != nil {
			return err
		}
		item, err := join.items.GetFile()
		if err != nil {
			return err
		}
		if currentHash == nil || bytes.Equal(currentHash, item.Hash) {
			continue
		}
		// The end excludes files beneath the path, should it become a directory meanwhile.
		run := &pb.IndexRun{Prefix: item.Path, End: names.AppendSuccessor(nil, item.Path)}
		if err := stage.addRun(ctx, stagedRun{collection, selected, run}, index.GetItemSize(path)); err != nil {
			return err
		}
	}
	return nil
}
