package projects

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func (s *Service) DeleteProject(ctx context.Context, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	if !message.AllowsFrozen {
		if err := s.checkNotFrozen(ctx, message.Name); err != nil {
			return nil, err
		}
	}
	deletion := &pb.SharingCommand{Command: &pb.SharingCommand_DeleteProject{DeleteProject: &pb.Empty{}}}
	result, position, err := s.core.ProposeAsUser(ctx, message, message.Name, deletion)
	if err == nil {
		err = releaseItems(ctx, &view.Request{Core: s.core}, result.Project)
	}
	return &pb.ChangeNameResponse{Positions: []*pb.Position{position, getHoldPosition(s.core)}}, err
}

// checkNotFrozen leaves every other refusal to the state machine, which also knows a repeated request. The command order
// rejects the deletion if a freeze follows this read.
func (s *Service) checkNotFrozen(ctx context.Context, name string) error {
	user, state, err := s.core.OpenUserView(ctx)
	if err != nil {
		return err
	}
	defer state.Close()
	access, err := sharing.GetAccess(state, user, name)
	if code := errcode.Get(err); code == errcode.NotFound || code == errcode.Denied || code == errcode.Invalid {
		return nil
	}
	if err == nil && access.Role == sharing.RoleOwner && access.Project.GetFrozen() {
		return errcode.New(errcode.Denied, "project %q is frozen, and its deletion ends its citation and the hold on its copies: "+
			"pass --allow-frozen to accept that", name)
	}
	return err
}

// releaseItems follows the deletion of project or of one of its tags. It ends the holds, and has the items pruned, that
// no version needs.
func releaseItems(ctx context.Context, r *view.Request, project *pb.Project) error {
	tryEndHolds(ctx, r, project, nil)
	collections, err := sharing.ListProjectCollections(r.Replica.GetReader(raftgroup.Access), project)
	for _, collection := range collections {
		markForPruning(r.Core, project, collection)
	}
	return err
}
