package transport

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// commandHeader holds the pb.CommandHeader of a call.
const commandHeader = "fedstore-command-bin"

func appendCommandHeader(ctx context.Context, command *commandorder.Command) context.Context {
	encoded, _ := proto.Marshal(command.GetHeader()) // The message has no field that can be invalid.
	return metadata.AppendToOutgoingContext(ctx, commandHeader, string(encoded))
}

func invokeWithCommand(
	ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker,
	options ...grpc.CallOption,
) error {
	command := commandorder.GetCommand(ctx)
	if command == nil {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	err := invoke(appendCommandHeader(ctx, command), method, request, reply, connection, options...)
	command.RecordCallError(err)
	return err
}

func openStreamWithCommand(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer,
	options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	command := commandorder.GetCommand(ctx)
	if command == nil {
		return open(ctx, description, connection, method, options...)
	}
	stream, err := open(appendCommandHeader(ctx, command), description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	return commandClientStream{stream, command}, nil
}

type commandClientStream struct {
	grpc.ClientStream
	command *commandorder.Command
}

func (s commandClientStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	s.command.RecordCallError(err)
	return err
}

// CallOrderer runs handle for a method that has rule. getRequest is valid once the handler has its request.
type CallOrderer func(
	ctx context.Context, rule *commandorder.Rule, getRequest func() any, handle func(context.Context) error,
) error

// SetCallOrderer passes each call of an ordered method through orderer.
func (s *Server) SetCallOrderer(orderer CallOrderer) { s.orderCall = orderer }

// serveCommand runs handle with the caller's command, if any, in its context.
func (s *Server) serveCommand(
	ctx context.Context, method string, getRequest func() any, handle func(context.Context) error,
) (err error) {
	if values := metadata.ValueFromIncomingContext(ctx, commandHeader); len(values) > 0 {
		header := &pb.CommandHeader{}
		if err := proto.Unmarshal([]byte(values[0]), header); err != nil || len(header.Id) == 0 {
			return errcode.New(errcode.Invalid, "header %s is not a CommandHeader with an id", commandHeader)
		}
		ctx = commandorder.ReceiveCommand(ctx, header)
		defer func() { err = cmp.Or(commandorder.GetCommand(ctx).GetRejection(), err) }()
	}
	if rule := commandorder.GetRule(method); rule != nil && s.orderCall != nil {
		return s.orderCall(ctx, rule, getRequest, handle)
	}
	return handle(ctx)
}

func (s *Server) serveUnary(
	ctx context.Context, method string, request any, handler grpc.UnaryHandler,
) (reply any, err error) {
	err = s.serveCommand(ctx, method, func() any { return request }, func(ctx context.Context) error {
		reply, err = handler(ctx, request)
		return err
	})
	return reply, err
}

func (s *Server) serveStream(service any, stream grpc.ServerStream, method string, handler grpc.StreamHandler) error {
	wrapped := &commandServerStream{ServerStream: stream}
	getRequest := func() any { return wrapped.request }
	return s.serveCommand(stream.Context(), method, getRequest, func(ctx context.Context) error {
		wrapped.ctx = ctx
		return handler(service, wrapped)
	})
}

type commandServerStream struct {
	grpc.ServerStream
	ctx context.Context
	// request is the last message received.
	request any
}

func (s *commandServerStream) Context() context.Context { return s.ctx }

func (s *commandServerStream) RecvMsg(message any) error {
	s.request = message
	return s.ServerStream.RecvMsg(message)
}
