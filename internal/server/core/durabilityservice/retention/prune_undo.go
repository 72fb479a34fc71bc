package retention

import (
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// UndoPrunes implements pb.SnapshotsServer.
func (s *Service) UndoPrunes(request *pb.UndoPrunesRequest, stream grpc.ServerStreamingServer[pb.SnapshotPage]) error {
	ctx := stream.Context()
	collection, err := s.callers.RequireOwnedCollection(ctx, request.Collection)
	if err != nil {
		return err
	}
	change, err := s.callers.BeginChange(collection.Owner, "undo-prune", collection, [][]byte{nil})
	if err != nil {
		return err
	}
	result, logIndex, err := s.replica.ProposeSnapshotCommand(ctx, &pb.SnapshotCommand{
		CollectionId: collection.Id, Command: &pb.SnapshotCommand_UndoPrunes{UndoPrunes: &pb.Empty{}},
	})
	change.RetractIfRejected(err)
	if err == nil {
		err = stream.Send(&pb.SnapshotPage{Position: &pb.Position{Group: raftgroup.Durability, Index: logIndex}})
	}
	return s.sendSnapshots(stream, collection.Id, result.GetSnapshots(), err)
}
