package catalog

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
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// changeProject proposes command for the calling user. The state machine checks the user's role.
func (s *server) changeProject(ctx context.Context, message *pb.ProjectRequest, command *pb.SharingCommand) (*pb.ProjectResponse, error) {
	user, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err != nil {
		return nil, err
	}
	return s.proposeProjectChange(ctx, user, message, command)
}

func (s *server) proposeProjectChange(ctx context.Context, user principal.Principal, message *pb.ProjectRequest, command *pb.SharingCommand) (*pb.ProjectResponse, error) {
	if err := names.ValidateName(message.Project); err != nil {
		return nil, err
	}
	command.Actor = transport.ToSubject(user)
	command.User, command.Name, command.ReadVersion = user.GetAddress(), message.Project, message.ReadVersion
	result, position, err := s.proposeSharing(ctx, message, command)
	if err != nil {
		return nil, err
	}
	return &pb.ProjectResponse{
		Project: result.Project, FileCount: result.FileCount, ItemCounts: result.ItemCounts, Grant: result.Grant,
		Positions: []*pb.Position{position},
	}, nil
}

func (s *server) CreateProject(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return s.changeProject(ctx, message, &pb.SharingCommand{Command: &pb.SharingCommand_CreateProject{CreateProject: &pb.Empty{}}})
}

func (s *server) RemoveItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	return serveUnary(ctx, s, message, (*request).removeItems, pb.CatalogClient.RemoveItems, principal.RoleUser)
}

// removeItems commits the removal before it reads any shard, and then counts what it covered.
func (r *request) removeItems(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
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
	response, err := r.proposeRemoval(ctx, untagged, &pb.SharingCommand{Command: removal})
	if err != nil {
		return nil, err
	}
	if err := r.waitApplied(ctx, raftgroup.Access, response.Positions[0].Index); err != nil {
		return nil, err
	}
	project, tagName := response.Project, removal.RemoveItems.Tag
	if !project.Frozen && tagName == "" {
		if err := r.countRemoval(ctx, project, selectors); err != nil {
			return nil, err
		}
	}
	if err := r.finishWithdrawal(ctx, project, tagName, selectors); err != nil {
		return nil, err
	}
	if sharing.NeedsHolds(project) {
		response.Positions = append(response.Positions, r.getHoldPosition())
	}
	response.FileCount, response.Failures = summarizeSelectors(selectors, "%q is not in the project")
	refusals, err := r.listRefusedWithdrawals(ctx, project, selectors)
	response.Failures = append(response.Failures, refusals...)
	return response, err
}

// proposeRemoval repeats a manager's removal without the paths in collections that the project lacks, for which the
// log rejects the others too. That rejection fences late additions of those collections.
func (r *request) proposeRemoval(
	ctx context.Context, message *pb.ProjectRequest, command *pb.SharingCommand,
) (*pb.ProjectResponse, error) {
	response, rejection := r.proposeProjectChange(ctx, r.caller, message, command)
	if errcode.Get(rejection) != errcode.NotFound {
		return response, rejection
	}
	r.confirmedGroups = nil
	if err := r.confirmGroups(ctx, raftgroup.Access); err != nil {
		return nil, err
	}
	resolved, err := r.resolutions.resolveName(r.caller, message.Project)
	if err != nil || resolved.RequireProject(sharing.RoleManager) != nil {
		return nil, rejection
	}
	paths := slices.DeleteFunc(slices.Clone(message.Paths), func(path *pb.ProjectPath) bool {
		return !slices.ContainsFunc(resolved.collections, func(c *pb.Collection) bool { return c.Name == path.Collection })
	})
	if len(paths) == 0 || len(paths) == len(message.Paths) {
		return nil, rejection
	}
	message, command = proto.CloneOf(message), proto.CloneOf(command)
	message.RequestId = append(message.RequestId, "/known"...)
	command.GetRemoveItems().Paths = paths
	return r.proposeProjectChange(ctx, r.caller, message, command)
}

// countRemoval counts what selectors covered in the version before that of project.
func (r *request) countRemoval(ctx context.Context, project *pb.Project, selectors []*selector) error {
	reader := r.replica.GetReader(raftgroup.Access)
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
			r.markForPruning(project, collection)
		}
		for _, selected := range selectors {
			if selected.collectionName != collection.Name {
				continue
			}
			if err := r.waitForItems(ctx, project, []raftgroup.ID{raftgroup.GetIndexID(collection.Shard)}); err != nil {
				return err
			}
			if err := r.countItems(project, collection, previous, selected); err != nil {
				return err
			}
		}
	}
	return nil
}

// countItems counts the visible items within selected. Items that were removed before match it
// without counting, so that the command can be rerun while a mistyped path still fails.
func (r *request) countItems(project *pb.Project, collection *pb.Collection, visibility *sharing.Visibility, selected *selector) (err error) {
	items, err := index.NewItemCursor(r.getShardReader(collection), project.Id, collection.Id, selected.path, visibility.IgnoreRemovals())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, items.Close()) }()
	for path := range names.WalkSubtree(items, selected.path, nil) {
		r.progress.addWork()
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
