package readpositions

import (
	"context"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A gRPC call has its positions in the trailer, because the absence of a path is an error and has no message.
const trailerKey = "read-positions-bin"

// SetTrailer adds positions to the trailer of the call that ctx serves.
func SetTrailer(ctx context.Context, positions List) {
	if len(positions) > 0 {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(trailerKey, string(positions))) // The call has ended.
	}
}

// ParseTrailer reverses SetTrailer.
func ParseTrailer(trailer metadata.MD) List { return List(strings.Join(trailer.Get(trailerKey), "")) }

// GetStreamPositions returns the positions in the trailer of stream, whose RecvMsg has returned err.
func GetStreamPositions(stream grpc.ClientStream, err error) List {
	if !errors.Is(err, io.EOF) && !errcode.IsRefusal(err) {
		return nil
	}
	return ParseTrailer(stream.Trailer())
}

func getConsistency(request any) *pb.Consistency {
	switch request := request.(type) {
	case *pb.Consistency:
		return request
	case interface{ GetConsistency() *pb.Consistency }:
		return request.GetConsistency()
	default:
		return nil
	}
}

// WrapConnection returns a connection that records the replies to the requests of AddToRequest. It calls that itself for a
// linearizable request, whose pb.Consistency concurrent calls must therefore not share.
func (t *Tracker) WrapConnection(connection grpc.ClientConnInterface) grpc.ClientConnInterface {
	return trackedConnection{connection, t}
}

type trackedConnection struct {
	grpc.ClientConnInterface
	tracker *Tracker
}

// prepareRequest returns the consistency of request, or nil if its reply has no positions.
func (t *Tracker) prepareRequest(request any) *pb.Consistency {
	consistency := getConsistency(request)
	if consistency.GetLinearizable() && !consistency.TracksReads {
		t.AddToRequest(consistency)
	}
	if !consistency.GetTracksReads() {
		return nil
	}
	return consistency
}

func (c trackedConnection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if consistency := c.tracker.prepareRequest(request); consistency != nil {
		var trailer metadata.MD
		options = append(options, grpc.Trailer(&trailer))
		defer func() { c.tracker.RecordReply(consistency, ParseTrailer(trailer)) }()
	}
	return c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

func (c trackedConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := c.ClientConnInterface.NewStream(ctx, description, method, options...)
	if err != nil {
		return nil, err
	}
	return &trackedStream{ClientStream: stream, tracker: c.tracker}, nil
}

type trackedStream struct {
	grpc.ClientStream
	tracker     *Tracker
	consistency *pb.Consistency
}

func (s *trackedStream) SendMsg(request any) error {
	if consistency := s.tracker.prepareRequest(request); consistency != nil {
		s.consistency = consistency
	}
	return s.ClientStream.SendMsg(request)
}

func (s *trackedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if page, hasPositions := message.(interface{ GetReadPositions() []byte }); hasPositions && err == nil {
		s.tracker.RecordReply(s.consistency, page.GetReadPositions())
	} else if s.consistency != nil {
		s.tracker.RecordReply(s.consistency, GetStreamPositions(s.ClientStream, err))
	}
	return err
}
