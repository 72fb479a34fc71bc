package transport

import (
	"context"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// Only a core may send these headers. callerHeader holds the site, role, name and generation of the caller of a
// forwarded request, and callerHistoryHeader its history.
const (
	callerHeader        = "fedstore-caller-bin"
	callerHistoryHeader = "fedstore-caller-history-bin"
)

// ForwardCaller returns the context with which a core passes a request of caller to another core.
func ForwardCaller(ctx context.Context, caller principal.Principal) context.Context {
	return metadata.AppendToOutgoingContext(ctx, callerHeader, caller.Site, callerHeader, string(caller.Role),
		callerHeader, caller.Name, callerHeader, strconv.FormatUint(caller.Generation, 10),
		callerHistoryHeader, string(caller.History.Encode()))
}

// GetForwardedCaller returns the argument of ForwardCaller, or the zero value unless a core has sent the call with one.
func GetForwardedCaller(ctx context.Context) (caller principal.Principal, _ error) {
	fields := metadata.ValueFromIncomingContext(ctx, callerHeader)
	if len(fields) != 4 {
		return caller, nil
	}
	if sender, _ := RequirePeer(ctx); sender.Role != principal.RoleCore {
		return caller, nil
	}
	generation, err := strconv.ParseUint(fields[3], 10, 64)
	if err != nil {
		return caller, errcode.New(errcode.Invalid, "the generation in header %s: %w", callerHeader, err)
	}
	caller = principal.Principal{Site: fields[0], Role: principal.Role(fields[1]), Name: fields[2], Generation: generation}
	for _, history := range metadata.ValueFromIncomingContext(ctx, callerHistoryHeader) {
		caller.History = principal.DecodeHistoryID([]byte(history))
	}
	return caller, nil
}

// RequestCheck returns the error with which a request fails, or nil. For a forwarded call, caller is the original one.
type RequestCheck func(ctx context.Context, caller principal.Principal, fullMethodName string, request proto.Message) error

// SetRequestCheck applies check to every message that a gRPC method receives, unless the method is public.
func (s *Server) SetRequestCheck(check RequestCheck) { s.checkRequest = check }

// BindRequestCheck returns the server's RequestCheck for the call of ctx, which RequirePeer has accepted. The handler of
// a lookup connection calls it for each request.
func (s *Server) BindRequestCheck(ctx context.Context, fullMethodName string) func(request any) error {
	if s.checkRequest == nil || s.publicMethods[fullMethodName] {
		return func(any) error { return nil }
	}
	caller := getCaller(ctx).certificate.Principal
	if caller.Role == principal.RoleCore {
		if forwarded, _ := GetForwardedCaller(ctx); forwarded.Role != "" { // The handler reports an error.
			caller = forwarded
		}
	}
	return func(request any) error { return s.checkRequest(ctx, caller, fullMethodName, request.(proto.Message)) }
}

type checkedStream struct {
	grpc.ServerStream
	checkRequest func(any) error
}

func (s checkedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.checkRequest(message)
}
