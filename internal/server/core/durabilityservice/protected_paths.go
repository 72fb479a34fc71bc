package durabilityservice

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// MarkProtectedPaths implements pb.DurabilityServer. It only authorizes the call; package ordering commits the marks.
func (s *service) MarkProtectedPaths(ctx context.Context, request *pb.MarkProtectedPathsRequest) (*pb.Empty, error) {
	_, err := s.requireAgentCollection(ctx, request.CollectionId)
	return &pb.Empty{}, err
}
