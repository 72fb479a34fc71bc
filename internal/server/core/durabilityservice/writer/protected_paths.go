package writer

import (
	"cmp"
	"context"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// MarkProtectedPaths implements pb.DurabilityServer. Package ordering commits the marks.
func (s *Service) MarkProtectedPaths(ctx context.Context, request *pb.MarkProtectedPathsRequest) (*pb.Empty, error) {
	_, err := s.callers.RequireAgentCollection(ctx, request.CollectionId)
	for _, path := range request.Paths {
		err = cmp.Or(err, names.ValidatePrefix(path))
	}
	if err == nil && request.ManualStartIndex != 0 {
		err = s.replica.EndJobExclusions(ctx, request.CollectionId, request.Paths, request.ManualStartIndex)
	}
	return &pb.Empty{}, err
}
