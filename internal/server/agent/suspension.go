package agent

import (
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

type restoreRecordsServer struct {
	pb.UnimplementedRestoreRecordsServer
	*agent
}

// ApplyRestoreRecord also requests a scan, which runs if the collection has been confirmed.
func (s restoreRecordsServer) ApplyRestoreRecord(
	request *pb.RestoreRecordRequest, stream grpc.ServerStreamingServer[pb.RestoreRecord],
) error {
	ctx := stream.Context()
	if request.TransferredRegion != "" {
		caller, err := transport.RequirePeer(ctx, principal.RoleUser)
		if err != nil {
			return err
		}
		return s.regions.ApplyTransferredRecord(ctx, caller, request, stream.Send)
	}
	if err := s.requireOwner(ctx); err != nil {
		return err
	}
	collection, err := s.registry.GetRestoredCollection(ctx, request)
	if err != nil {
		return err
	}
	if err := s.regions.ApplyRestoreRecord(ctx, collection, request, stream.Send); err != nil {
		return err
	}
	s.indexer.QueueChange(collection.Name, "", scan.ScopeSubtree)
	return nil
}
