package writer

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// MarkProtectedPaths implements pb.DurabilityServer. It only authorizes the call; package ordering commits the marks.
func (s *Service) MarkProtectedPaths(ctx context.Context, request *pb.MarkProtectedPathsRequest) (*pb.Empty, error) {
	_, err := s.callers.RequireAgentCollection(ctx, request.CollectionId)
	return &pb.Empty{}, err
}
