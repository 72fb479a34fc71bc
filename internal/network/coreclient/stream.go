package coreclient

import (
	"context"
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// NewStream implements grpc.ClientConnInterface. A call with a single request fails over like a
// unary call until its first reply. Otherwise a stream that breaks returns errcode.Unavailable,
// and the next one prefers another core. The caller must end ctx or receive until an error.
func (c *Connection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	ctx, err := c.prepareCommand(ctx, method)
	if err != nil {
		return nil, err
	}
	s := &stream{ctx: ctx, description: description, method: method, options: options, state: failover{connection: c}}
	if failed, hasFailed := c.failedEndpoints.LoadAndDelete(method); hasFailed {
		s.state.tried = slices.Clone(failed.([]*endpoint))
	}
	if err := s.openStream(); err != nil {
		return nil, err
	}
	return s, nil
}

type stream struct {
	grpc.ClientStream
	ctx         context.Context
	description *grpc.StreamDesc
	method      string
	options     []grpc.CallOption
	state       failover
	attempt     *attempt
	// request is the single request, kept until the first reply. It is nil for a client stream.
	request  proto.Message
	hasReply bool
}

func (s *stream) openStream() error {
	for {
		attempt, err := s.state.beginAttempt(s.ctx, s.options)
		if err != nil {
			return err
		}
		opened, err := attempt.connection.NewStream(attempt.ctx, s.description, s.method, s.options...)
		if err == nil {
			s.ClientStream, s.attempt = opened, attempt
			return nil
		}
		attempt.endCall()
		if shouldRetry, err := s.state.recordFailure(s.ctx, attempt, err); !shouldRetry {
			return err
		}
	}
}

// SendMsg returns io.EOF if the stream has ended; RecvMsg then returns the cause.
func (s *stream) SendMsg(message any) error {
	if request, isProto := message.(proto.Message); isProto && !s.description.ClientStreams {
		s.request = proto.Clone(request)
	}
	return errcode.FromRPC(s.ClientStream.SendMsg(message))
}

func (s *stream) RecvMsg(message any) error {
	for {
		err := s.ClientStream.RecvMsg(message)
		if err != nil || !s.description.ServerStreams {
			s.attempt.endCall()
		}
		if err == nil || errors.Is(err, io.EOF) {
			if !s.hasReply {
				s.request, s.hasReply = nil, true
			}
			return err
		}
		shouldRetry, err := s.state.recordFailure(s.ctx, s.attempt, err)
		if shouldRetry && s.description.ClientStreams && !s.hasReply {
			s.state.connection.failedEndpoints.Store(s.method, s.state.tried)
		}
		if !shouldRetry || s.request == nil {
			return err
		}
		if err := s.openStream(); err != nil {
			return err
		}
		// A failure of these two is reported by the next RecvMsg.
		_ = s.ClientStream.SendMsg(s.request)
		_ = s.CloseSend()
	}
}
