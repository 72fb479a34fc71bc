package agent

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

type jobRunnerServer struct {
	pb.UnimplementedJobRunnerServer
	*agent
}

// WakeJobs implements pb.JobRunnerServer.
func (s jobRunnerServer) WakeJobs(ctx context.Context, request *pb.WakeJobsRequest) (*pb.Empty, error) {
	collection := s.registry.GetCollection(request.CollectionId)
	manager, err := s.authorizeProtector(ctx, &pb.AuthorizeManagerRequest{Collection: collection.GetName(), OmitsRecord: true})
	if err == nil && manager == nil {
		err = s.registry.ConfirmOwner(ctx)
		collection = s.registry.GetCollection(request.CollectionId)
	}
	if err != nil {
		return nil, err
	}
	if collection == nil {
		return nil, errcode.New(errcode.NotFound, "agent %q does not publish collection %d", s.runtime.Principal.GetAddress(), request.CollectionId)
	}
	s.runner.WakeUp(request.MinLogIndex)
	if err := s.registry.CheckCallerRoot(string(collection.Root), request.CallerRoot); err != nil {
		return nil, err
	}
	planned := request.PlannedProtect
	// The core refuses a manager's job for a project.
	if planned == nil || manager != nil && planned.Name != collection.Name {
		return &pb.Empty{}, nil
	}
	if manager != nil {
		if err := checkManagerRequest(&pb.ProtectRequest{Name: planned.Name, Region: planned.Region, RetainUntilNs: planned.RetainUntilNs}); err != nil {
			return nil, err
		}
	}
	return &pb.Empty{}, s.jobs.CheckPlannedProtect(ctx, planned)
}
