package projects

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// changeProject proposes command for the calling user. The state machine checks the user's role.
func changeProject(ctx context.Context, core *view.Core, message *pb.ProjectRequest, command *pb.SharingCommand) (*pb.ProjectResponse, error) {
	user, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err != nil {
		return nil, err
	}
	return proposeProjectChange(ctx, core, user, message, command)
}

func proposeProjectChange(ctx context.Context, core *view.Core, user principal.Principal, message *pb.ProjectRequest, command *pb.SharingCommand) (*pb.ProjectResponse, error) {
	if err := names.ValidateOwnedName(message.Project); err != nil {
		return nil, err
	}
	command.Actor = transport.ToSubject(user)
	command.User, command.Name, command.ReadVersion = user.GetAddress(), message.Project, message.ReadVersion
	result, position, err := core.ProposeSharing(ctx, message, command)
	if err != nil {
		return nil, err
	}
	if len(result.RemainingGroups) > 0 {
		return nil, newRemainingAccessError(message, result.RemainingGroups)
	}
	return &pb.ProjectResponse{
		Project: result.Project, FileCount: result.FileCount, ItemCounts: result.ItemCounts, Grant: result.Grant,
		Positions: []*pb.Position{position},
	}, nil
}

func (s *Service) CreateProject(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return changeProject(ctx, s.core, message, &pb.SharingCommand{Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}})
}

func (s *Service) RemoveItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return view.ServeUnary(ctx, s.core, message, removeItems, pb.CatalogClient.RemoveItems, principal.RoleUser)
}

// removeItems commits the removal before it reads any shard, and then counts what it covered.
func removeItems(ctx context.Context, r *view.Request, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	selectors, err := parseSelectors(message.Paths)
	if err != nil {
		return nil, err
	}
	if len(message.RequestId) == 0 {
		// The leader must recognize the removal if the count is forwarded to it.
		message.RequestId = []byte(rand.Text())
	}
	// message keeps its tagged name, because it may be forwarded.
	untagged, removal := proto.CloneOf(message), &pb.SharingCommand_RemoveItems{RemoveItems: &pb.ProjectRemoval{Paths: message.Paths}}
	if untagged.Project, removal.RemoveItems.Tag, err = names.ParseTaggedName(message.Project); err != nil {
		return nil, err
	}
	response, err := proposeRemoval(ctx, r, untagged, &pb.SharingCommand{Command: removal})
	if err != nil {
		return nil, err
	}
	if err := r.WaitApplied(ctx, raftgroup.Access, response.Positions[0].Index); err != nil {
		return nil, err
	}
	project, tagName := response.Project, removal.RemoveItems.Tag
	if !project.Frozen && tagName == "" {
		if err := countRemoval(ctx, r, project, selectors); err != nil {
			return nil, err
		}
	}
	if err := finishWithdrawal(ctx, r, project, tagName, selectors); err != nil {
		return nil, err
	}
	if sharing.NeedsHolds(project) {
		response.Positions = append(response.Positions, getHoldPosition(r.Core))
	}
	response.FileCount, response.Failures = summarizeSelectors(selectors, "%q is not in the project")
	refusals, err := listRefusedWithdrawals(ctx, r, project, selectors)
	response.Failures = append(response.Failures, refusals...)
	return response, err
}

// proposeRemoval repeats a manager's removal without the paths in collections that the project lacks, for which the
// log rejects the others too. That rejection fences late additions of those collections.
func proposeRemoval(
	ctx context.Context, r *view.Request, message *pb.ProjectRequest, command *pb.SharingCommand,
) (*pb.ProjectResponse, error) {
	response, rejection := proposeProjectChange(ctx, r.Core, r.Caller, message, command)
	if errcode.Get(rejection) != errcode.NotFound {
		return response, rejection
	}
	r.ConfirmedGroups = nil
	if err := r.ConfirmGroups(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	resolved, err := r.Resolutions.ResolveName(r.Caller, message.Project)
	if err != nil || resolved.RequireProject(sharing.RoleManager) != nil {
		return nil, rejection
	}
	paths := slices.DeleteFunc(slices.Clone(message.Paths), func(path *pb.ProjectPath) bool {
		return !slices.ContainsFunc(resolved.Collections, func(c *pb.Collection) bool { return c.Name == path.Collection })
	})
	if len(paths) == 0 || len(paths) == len(message.Paths) {
		return nil, rejection
	}
	message, command = proto.CloneOf(message), proto.CloneOf(command)
	message.RequestId = append(message.RequestId, "/known"...)
	command.GetRemoveItems().Paths = paths
	return proposeProjectChange(ctx, r.Core, r.Caller, message, command)
}

// countRemoval counts what selectors covered in the version before that of project.
func countRemoval(ctx context.Context, r *view.Request, project *pb.Project, selectors []*selector) error {
	reader := r.Replica.GetReader(raftgroup.Access)
	previous, err := sharing.LoadVisibility(reader, project.Id, project.Version-1)
	if err != nil {
		return err
	}
	collections, err := sharing.ListProjectCollections(reader, project)
	if err != nil {
		return err
	}
	for _, collection := range collections {
		if slices.ContainsFunc(selectors, func(selected *selector) bool { return selected.collectionName == collection.Name }) {
			markForPruning(r.Core, project, collection)
		}
		for _, selected := range selectors {
			if selected.collectionName != collection.Name {
				continue
			}
			if err := r.WaitForItems(ctx, project, []raftgroup.ID{raftgroup.GetIndexID(collection.Shard)}); err != nil {
				return err
			}
			if err := countItems(r, project, collection, previous, selected); err != nil {
				return err
			}
		}
	}
	return nil
}

// countItems counts the visible items within selected. Items that were removed before match it
// without counting, so that the command can be rerun while a mistyped path still fails.
func countItems(r *view.Request, project *pb.Project, collection *pb.Collection, visibility *sharing.Visibility, selected *selector) (err error) {
	items, err := index.NewItemCursor(r.GetShardReader(collection), project.Id, collection.Id, selected.path, visibility.IgnoreRemovals())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for path := range names.WalkSubtree(items, selected.path, nil) {
		r.Progress.AddWork()
		selected.isMatched = true
		if items.GetVersion() < visibility.GetRemovalVersion(collection.Id, path) {
			continue
		}
		file, err := items.GetFile()
		if err != nil {
			return err
		}
		selected.countFile(file)
	}
	return nil
}
