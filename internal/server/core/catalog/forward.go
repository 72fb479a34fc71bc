package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// Listings have their own connection, so that they never delay an authorization.
	unaryLane  = "catalog"
	streamLane = "catalog-stream"
)

// readerRoles are the principals that act as a user. An agent acts as its owner.
var readerRoles = []principal.Role{principal.RoleUser, principal.RoleAgent}

// laggingError asks for a request to be forwarded.
type laggingError struct {
	group  raftgroup.ID
	leader string
	// isOptional is set if the local replica may answer when the leader does not.
	isOptional bool
}

// GRPCStatus makes the error errcode.Unavailable where the request is not forwarded.
func (e *laggingError) GRPCStatus() *status.Status { return status.New(codes.Unavailable, e.Error()) }

func (e *laggingError) Error() string {
	return fmt.Sprintf("the replica of group %d lags behind its leader at site %s", e.group, e.leader)
}

// beginRequest authenticates a call from one of roles, sent directly or through another core.
func (s *server) beginRequest(ctx context.Context, roles ...principal.Role) (*request, error) {
	caller, err := transport.RequirePeer(ctx, roles...)
	if err == nil {
		return &request{server: s, caller: caller, canForward: true}, nil
	}
	caller, headerErr := transport.GetForwardedCaller(ctx)
	if !slices.Contains(roles, caller.Role) {
		return nil, cmp.Or(headerErr, err)
	}
	return &request{server: s, caller: caller}, nil
}

// beginDirectRequest authenticates a call that needs only the access group, which is small and
// replicated first, and so waits for it instead of being forwarded.
func (s *server) beginDirectRequest(ctx context.Context, roles ...principal.Role) (*request, error) {
	caller, err := transport.RequirePeer(ctx, roles...)
	return &request{server: s, caller: caller}, err
}

func (s *server) connectToCore(siteName, lane string) (pb.CatalogClient, error) {
	for _, site := range s.runtime.Trust.GetDirectory().GetSites() {
		if site.Name == siteName {
			connection, err := s.runtime.Dialer.GetConnection(transport.GetCoreTarget(site), lane)
			return pb.NewCatalogClient(connection), err
		}
	}
	return nil, errcode.New(errcode.Unavailable, "site %s is not in the directory of site %s yet", siteName, s.runtime.Principal.Site)
}

// beginForwarding returns the context of the call to the leader. For an optional call, the context
// ends after maxLeaderSilence unless stopTimer is called first.
func (r *request) beginForwarding(ctx context.Context, lagging *laggingError) (_ context.Context, stopTimer func() bool) {
	r.canForward = false
	ctx = transport.ForwardCaller(ctx, r.caller)
	if !lagging.isOptional {
		return ctx, func() bool { return true }
	}
	// The end of the incoming call releases the context.
	ctx, cancel := context.WithCancel(ctx)
	return ctx, time.AfterFunc(maxLeaderSilence, cancel).Stop
}

// serveUnary answers a call from one of roles with serve, or with forward if the replica lags.
func serveUnary[Request, Response any](ctx context.Context, s *server, message Request,
	serve func(*request, context.Context, Request) (Response, error),
	forward func(pb.CatalogClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	roles ...principal.Role,
) (response Response, err error) {
	r, err := s.beginRequest(ctx, roles...)
	if err != nil {
		return response, err
	}
	response, err = serve(r, ctx, message)
	lagging, isLagging := errors.AsType[*laggingError](err)
	if !isLagging {
		return response, err
	}
	client, err := s.connectToCore(lagging.leader, unaryLane)
	if err != nil {
		return response, err
	}
	forwardCtx, stopTimer := r.beginForwarding(ctx, lagging)
	defer stopTimer()
	if response, err = forward(client, forwardCtx, message); lagging.isOptional && err != nil && !errcode.IsRefusal(err) {
		return serve(r, ctx, message)
	}
	s.lagStates[lagging.group].leaderReplyCount.Add(1)
	return response, errcode.FromRPC(err)
}

// serveStream is serveUnary for a stream of pages to a reader. serve keeps the resume position in
// message current, so that the leader continues after the pages that have been sent.
func serveStream[Request, Page any](s *server, message Request, stream grpc.ServerStreamingServer[Page],
	serve func(*request, context.Context, Request, func(*Page) error) error,
	forward func(pb.CatalogClient, context.Context, Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Page], error),
) error {
	ctx := stream.Context()
	r, err := s.beginRequest(ctx, readerRoles...)
	if err != nil {
		return err
	}
	err = serve(r, ctx, message, stream.Send)
	lagging, isLagging := errors.AsType[*laggingError](err)
	if !isLagging {
		return err
	}
	client, err := s.connectToCore(lagging.leader, streamLane)
	if err != nil {
		return err
	}
	forwardCtx, stopTimer := r.beginForwarding(ctx, lagging)
	defer stopTimer()
	isAnswered := false
	pages, err := forward(client, forwardCtx, message)
	if err == nil {
		err = receivePages(pages, func(page *Page) error {
			if isAnswered = isAnswered || stopTimer(); !isAnswered {
				return context.Canceled
			}
			s.lagStates[lagging.group].leaderReplyCount.Add(1)
			return stream.Send(page)
		})
	}
	if lagging.isOptional && !isAnswered && err != nil && !errcode.IsRefusal(err) {
		return serve(r, ctx, message, stream.Send)
	}
	return errcode.FromRPC(err)
}

func receivePages[Page any](pages grpc.ServerStreamingClient[Page], visit func(*Page) error) error {
	for {
		page, err := pages.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return errcode.FromRPC(err)
		}
		if err := visit(page); err != nil {
			return err
		}
	}
}
