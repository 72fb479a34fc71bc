package view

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
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/network/readpositions"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// Listings have their own connection, so that they never delay an authorization.
	unaryLane  = "catalog"
	StreamLane = "catalog-stream"
)

// ReaderRoles are the principals that act as a user. An agent acts as its owner.
var ReaderRoles = []principal.Role{principal.RoleUser, principal.RoleAgent}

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

// BeginRequest authenticates a call from one of roles, sent directly or through another core.
func (c *Core) BeginRequest(ctx context.Context, roles ...principal.Role) (*Request, error) {
	caller, err := transport.RequirePeer(ctx, roles...)
	if err == nil {
		return &Request{Core: c, Caller: caller, canForward: true}, nil
	}
	caller, headerErr := transport.GetForwardedCaller(ctx)
	if !slices.Contains(roles, caller.Role) {
		return nil, cmp.Or(headerErr, err)
	}
	return &Request{Core: c, Caller: caller}, nil
}

// BeginDirectRequest authenticates a call that needs only the access group, which is small and
// replicated first, and so waits for it instead of being forwarded.
func (c *Core) BeginDirectRequest(ctx context.Context, roles ...principal.Role) (*Request, error) {
	caller, err := transport.RequirePeer(ctx, roles...)
	return &Request{Core: c, Caller: caller}, err
}

func (c *Core) ConnectToCore(siteName, lane string) (pb.CatalogClient, error) {
	for _, site := range c.Runtime.Trust.GetRegistry().GetSites() {
		if site.Name == siteName {
			connection, err := c.Runtime.Dialer.GetConnection(transport.GetCoreTarget(site), lane)
			return pb.NewCatalogClient(connection), err
		}
	}
	return nil, errcode.New(errcode.Unavailable, "site %s is not in the site registry of site %s yet", siteName, c.Runtime.Principal.Site)
}

// beginForwarding returns the context of the call to the leader. For an optional call, the context
// ends after maxLeaderSilence unless stopTimer is called first.
func (r *Request) beginForwarding(ctx context.Context, lagging *laggingError) (_ context.Context, stopTimer func() bool) {
	r.canForward = false
	ctx = transport.ForwardCaller(ctx, r.Caller)
	if !lagging.isOptional {
		return ctx, func() bool { return true }
	}
	// The end of the incoming call releases the context.
	ctx, cancel := context.WithCancel(ctx)
	return ctx, time.AfterFunc(maxLeaderSilence, func() {
		if r.getLinkAllowance(lagging.group) == maxLinkAllowance {
			r.lagStates[lagging.group].timeout.Store(&leaderTimeout{lagging.leader, time.Now()})
		}
		cancel()
	}).Stop
}

// ServeUnary answers a call from one of roles with serve, or with forward if the replica lags.
func ServeUnary[Message, Response any](ctx context.Context, c *Core, message Message,
	serve func(context.Context, *Request, Message) (Response, error),
	forward func(pb.CatalogClient, context.Context, Message, ...grpc.CallOption) (Response, error),
	roles ...principal.Role,
) (response Response, err error) {
	r, err := c.BeginRequest(ctx, roles...)
	if err != nil {
		return response, err
	}
	serveLocally := func() (Response, error) {
		response, err := serve(ctx, r, message)
		readpositions.SetTrailer(ctx, r.GetReadPositions(err))
		return response, err
	}
	response, err = serveLocally()
	lagging, isLagging := errors.AsType[*laggingError](err)
	if !isLagging {
		return response, err
	}
	client, err := c.ConnectToCore(lagging.leader, unaryLane)
	if err != nil {
		return response, err
	}
	forwardCtx, stopTimer := r.beginForwarding(ctx, lagging)
	defer stopTimer()
	var trailer metadata.MD
	if response, err = forward(client, forwardCtx, message, grpc.Trailer(&trailer)); lagging.isOptional && err != nil && !errcode.IsRefusal(err) {
		return serveLocally()
	}
	readpositions.SetTrailer(ctx, readpositions.ParseTrailer(trailer))
	c.lagStates[lagging.group].recordLeaderReply()
	return response, convertForwardedError(err)
}

// convertForwardedError passes on that the leader lacks the method, so that the caller uses its fallback
// for older releases.
func convertForwardedError(err error) error {
	if errcode.IsUnimplemented(err) {
		return status.Errorf(codes.Unimplemented, "forward to the leader: %v", errcode.FromRPC(err))
	}
	return errcode.FromRPC(err)
}

// ServeStream is ServeUnary for a stream of pages to a reader. serve keeps the resume position in
// message current, so that the leader continues after the pages that have been sent.
func ServeStream[Message, Page any](c *Core, message Message, stream grpc.ServerStreamingServer[Page],
	serve func(context.Context, *Request, Message, func(*Page) error) error,
	forward func(pb.CatalogClient, context.Context, Message, ...grpc.CallOption) (grpc.ServerStreamingClient[Page], error),
) error {
	ctx := stream.Context()
	r, err := c.BeginRequest(ctx, ReaderRoles...)
	if err != nil {
		return err
	}
	serveLocally := func() error {
		err := serve(ctx, r, message, func(page *Page) error {
			// The client may end a listing before its trailer.
			switch page := any(page).(type) {
			case *pb.ListPage:
				page.ReadPositions = r.GetReadPositions(nil)
			case *pb.FetchPage:
				page.ReadPositions = r.GetReadPositions(nil)
			}
			return stream.Send(page)
		})
		readpositions.SetTrailer(ctx, r.GetReadPositions(err))
		return err
	}
	err = serveLocally()
	lagging, isLagging := errors.AsType[*laggingError](err)
	if !isLagging {
		return err
	}
	client, err := c.ConnectToCore(lagging.leader, StreamLane)
	if err != nil {
		return err
	}
	forwardCtx, stopTimer := r.beginForwarding(ctx, lagging)
	defer stopTimer()
	isAnswered := false
	pages, err := forward(client, forwardCtx, message)
	if err == nil {
		err = ReceivePages(pages, func(page *Page) error {
			if isAnswered = isAnswered || stopTimer(); !isAnswered {
				return context.Canceled
			}
			c.lagStates[lagging.group].recordLeaderReply()
			return stream.Send(page)
		})
		readpositions.SetTrailer(ctx, readpositions.GetStreamPositions(pages, cmp.Or(err, io.EOF)))
	}
	if lagging.isOptional && !isAnswered && err != nil && !errcode.IsRefusal(err) {
		return serveLocally()
	}
	return convertForwardedError(err)
}

func ReceivePages[Page any](pages grpc.ServerStreamingClient[Page], visit func(*Page) error) error {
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
