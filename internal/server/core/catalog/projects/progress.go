package projects

import (
	"context"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/server/core/jobstatus"
)

type projectStream = grpc.ServerStreamingServer[pb.ProjectResponse]

// streamProgress turns serve into a function for ServeStream, which sends progress and then the response.
func streamProgress(
	serve func(context.Context, *view.Request, *pb.ProjectRequest) (*pb.ProjectResponse, error),
) func(context.Context, *view.Request, *pb.ProjectRequest, func(*pb.ProjectResponse) error) error {
	return func(ctx context.Context, r *view.Request, message *pb.ProjectRequest,
		send func(*pb.ProjectResponse) error) error {
		if r.Caller.Role != principal.RoleUser {
			return errcode.New(errcode.Denied, "only a user changes a project, and %q has role %q",
				r.Caller.GetAddress(), r.Caller.Role)
		}
		r.Progress = &view.ProgressReporter{Send: send}
		stopReports := timing.RepeatInBackground(view.ProgressInterval, r.Progress.SendProgress)
		response, err := serve(ctx, r, message)
		if err == nil {
			err = commandorder.CompleteCall(ctx)
		}
		stopReports()
		if err != nil {
			return err
		}
		response.Warnings = r.Progress.Warnings
		return send(response)
	}
}

func (s *Service) StreamAddItems(message *pb.ProjectRequest, stream projectStream) error {
	return view.ServeStream(s.core, message, stream, streamProgress(addItems), pb.CatalogClient.StreamAddItems)
}

func (s *Service) StreamRemoveItems(message *pb.ProjectRequest, stream projectStream) error {
	return view.ServeStream(s.core, message, stream, streamProgress(removeItems), pb.CatalogClient.StreamRemoveItems)
}

func (s *Service) StreamUpdateItems(message *pb.ProjectRequest, stream projectStream) error {
	update := func(ctx context.Context, r *view.Request, message *pb.ProjectRequest, send func(*pb.ProjectResponse) error) (err error) {
		if r.Caller.Role == principal.RoleAgent && message.JobId != 0 {
			if r.Caller, err = jobstatus.AuthorizeUpdate(ctx, r.Replica, r.Caller, message); err != nil {
				return err
			}
		}
		return streamProgress(updateItems)(ctx, r, message, send)
	}
	return view.ServeStream(s.core, message, stream, update, pb.CatalogClient.StreamUpdateItems)
}
