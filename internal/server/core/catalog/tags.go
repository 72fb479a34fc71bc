package catalog

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// beginTagRequest authenticates a user's call about project, and confirms the access group.
func (s *server) beginTagRequest(ctx context.Context, project string) (*request, error) {
	r, err := s.beginDirectRequest(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateName(project)); err != nil {
		return nil, err
	}
	return r, r.confirmGroups(ctx, raftgroup.Access)
}

// newCommand completes command as the caller's change of name.
func (r *request) newCommand(name string, command *pb.SharingCommand) *pb.SharingCommand {
	command.Actor, command.User, command.Name = transport.ToSubject(r.caller), r.caller.GetAddress(), name
	return command
}

func (s *server) HoldProject(
	message *pb.HoldProjectRequest, stream grpc.ServerStreamingServer[pb.HoldProjectProgress],
) error {
	r, err := s.beginTagRequest(stream.Context(), message.Project)
	if err != nil {
		return err
	}
	result, position, err := r.holdProject(stream.Context(), message, stream.Send)
	if err != nil {
		return err
	}
	return stream.Send(&pb.HoldProjectProgress{Tag: result.Tag, Position: position, HoldPosition: s.getHoldPosition()})
}

// getHoldPosition includes each change of holds that this core has made, on which the delete_after of a copy depends.
func (s *server) getHoldPosition() *pb.Position {
	return &pb.Position{Group: raftgroup.Durability, Index: s.replica.GetAppliedIndex(raftgroup.Durability)}
}

// FreezeProject accepts unprotected files.
func (s *server) FreezeProject(ctx context.Context, message *pb.ProjectRequest) (*pb.ProjectResponse, error) {
	r, err := s.beginTagRequest(ctx, message.Project)
	if err != nil {
		return nil, err
	}
	freeze := &pb.HoldProjectRequest{Project: message.Project, AllowUnprotected: true}
	result, position, err := r.holdProject(ctx, freeze, func(*pb.HoldProjectProgress) error { return nil })
	if err != nil {
		return nil, err
	}
	return &pb.ProjectResponse{Project: result.Project, Positions: []*pb.Position{position, s.getHoldPosition()}}, nil
}

func (s *server) DeleteTag(ctx context.Context, message *pb.TagRequest) (*pb.TagDeletion, error) {
	r, err := s.beginTagRequest(ctx, message.Project)
	if err := cmp.Or(err, names.ValidateTag(message.Tag)); err != nil {
		return nil, err
	}
	deletion := &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: message.Tag}}
	result, position, err := s.proposeSharing(ctx, message, r.newCommand(message.Project, deletion))
	if err != nil {
		return nil, err
	}
	r.tryEndHolds(ctx, result.Project, nil)
	collections, err := sharing.ListProjectCollections(s.replica.GetReader(raftgroup.Access), result.Project)
	if err != nil {
		return nil, err
	}
	for _, collection := range collections {
		s.markForPruning(result.Project, collection)
	}
	return &pb.TagDeletion{Group: position.Group, Index: position.Index, HoldPosition: s.getHoldPosition()}, nil
}

func (s *server) ListTags(ctx context.Context, message *pb.TagRequest) (*pb.TagList, error) {
	r, err := s.beginTagRequest(ctx, message.Project)
	if err != nil {
		return nil, err
	}
	resolved, err := r.resolveName(ctx, message.Project)
	if err != nil {
		return nil, err
	}
	if err := resolved.RequireProject(sharing.RoleReader); err != nil {
		return nil, err
	}
	tags, err := sharing.ListTags(s.replica.GetReader(raftgroup.Access), resolved.Project.Id)
	return &pb.TagList{Tags: tags}, err
}

// newProjectTimeError refuses to select a version of project by time or snapshot, and names its tags.
func (s *server) newProjectTimeError(project *pb.Project) error {
	tags, err := sharing.ListTags(s.replica.GetReader(raftgroup.Access), project.Id)
	if err != nil {
		return err
	}
	var tagNames []string
	for _, tag := range tags {
		tagNames = append(tagNames, tag.Name)
	}
	return errcode.New(errcode.Invalid, "%q is a project, whose earlier versions are read with --tag, not by time or "+
		"snapshot; its tags: %.2000s", project.Name, cmp.Or(strings.Join(tagNames, ", "), "none"))
}

// loadTagVisibilities returns what the manifests of a project's tags show, withdrawn items included.
func (s *server) loadTagVisibilities(ctx context.Context, projectID uint64) (visibilities []index.Visibility, _ error) {
	_, views, err := s.resolutions.resolveHeldViews(ctx, projectID, nil)
	for _, resolved := range views {
		visibilities = append(visibilities, resolved.visibility.IncludeWithdrawn())
	}
	return visibilities, err
}
