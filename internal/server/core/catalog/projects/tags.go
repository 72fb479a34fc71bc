package projects

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// beginTagRequest authenticates a user's call about project, and confirms the access group.
func beginTagRequest(ctx context.Context, core *view.Core, project string) (*view.Request, error) {
	r, err := core.BeginDirectRequest(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateName(project)); err != nil {
		return nil, err
	}
	return r, r.ConfirmGroups(ctx, raftgroup.Access)
}

func (s *Service) HoldProject(
	message *pb.HoldProjectRequest, stream grpc.ServerStreamingServer[pb.HoldProjectProgress],
) error {
	r, err := beginTagRequest(stream.Context(), s.core, message.Project)
	if err != nil {
		return err
	}
	result, position, err := holdProject(stream.Context(), r, message, stream.Send)
	if err != nil {
		return err
	}
	return stream.Send(&pb.HoldProjectProgress{Tag: result.Tag, Position: position, HoldPosition: getHoldPosition(s.core)})
}

// getHoldPosition includes each change of holds that this core has made, on which the delete_after of a copy depends.
func getHoldPosition(core *view.Core) *pb.Position {
	return &pb.Position{Group: raftgroup.Durability, Index: core.Replica.GetAppliedIndex(raftgroup.Durability)}
}

// FreezeProject accepts unprotected files.
func (s *Service) FreezeProject(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	r, err := beginTagRequest(ctx, s.core, message.Project)
	if err != nil {
		return nil, err
	}
	freeze := &pb.HoldProjectRequest{Project: message.Project, AllowUnprotected: true}
	result, position, err := holdProject(ctx, r, freeze, func(*pb.HoldProjectProgress) error { return nil })
	if err != nil {
		return nil, err
	}
	return &pb.ProjectResponse{Project: result.Project, Positions: []*pb.Position{position, getHoldPosition(s.core)}}, nil
}

func (s *Service) DeleteTag(ctx context.Context, message *pb.TagRequest) (*pb.TagDeletion, error) {
	r, err := beginTagRequest(ctx, s.core, message.Project)
	if err := cmp.Or(err, names.ValidateTag(message.Tag)); err != nil {
		return nil, err
	}
	deletion := &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: message.Tag}}
	result, position, err := s.core.ProposeSharing(ctx, message, r.NewCommand(message.Project, deletion))
	if err != nil {
		return nil, err
	}
	if err := releaseItems(ctx, r, result.Project); err != nil {
		return nil, err
	}
	return &pb.TagDeletion{Group: position.Group, Index: position.Index, HoldPosition: getHoldPosition(s.core)}, nil
}

func (s *Service) ListTags(ctx context.Context, message *pb.TagRequest) (*pb.TagList, error) {
	r, err := beginTagRequest(ctx, s.core, message.Project)
	if err != nil {
		return nil, err
	}
	resolved, err := r.ResolveName(ctx, message.Project)
	if err != nil {
		return nil, err
	}
	if err := resolved.RequireProject(sharing.RoleReader); err != nil {
		return nil, err
	}
	tags, err := sharing.ListTags(s.core.Replica.GetReader(raftgroup.Access), resolved.Project.Id)
	return &pb.TagList{Tags: tags}, err
}

// loadTagVisibilities returns what the manifests of a project's tags show, withdrawn items included.
func loadTagVisibilities(ctx context.Context, core *view.Core, projectID uint64) (visibilities []index.Visibility, _ error) {
	_, views, err := core.Resolutions.ResolveHeldViews(ctx, projectID, nil)
	for _, resolved := range views {
		visibilities = append(visibilities, resolved.Visibility.IncludeWithdrawn())
	}
	return visibilities, err
}
