package projects

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

func (s *Service) DeleteProject(ctx context.Context, message *pb.ChangeNameRequest) (*pb.ChangeNameResponse, error) {
	deletion := &pb.SharingCommand{Command: &pb.SharingCommand_DeleteProject{DeleteProject: &pb.Empty{}}}
	result, position, err := s.core.ProposeAsUser(ctx, message, message.Name, deletion)
	if err == nil {
		err = releaseItems(ctx, &view.Request{Core: s.core}, result.Project)
	}
	return &pb.ChangeNameResponse{Positions: []*pb.Position{position, getHoldPosition(s.core)}}, err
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
