// Package errcode classifies errors by cause. A code survives wrapping, gRPC and the Raft log,
// and determines the exit code of a command.
package errcode

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Code is the cause of an error. Its value is the gRPC status code that carries it.
type Code uint32

// The causes that callers distinguish.
const (
	OK          = Code(codes.OK)
	Other       = Code(codes.Unknown)
	Invalid     = Code(codes.InvalidArgument)    // malformed input, or input past a limit
	Denied      = Code(codes.PermissionDenied)   // the caller lacks the role
	NotFound    = Code(codes.NotFound)           // absent, or hidden from the caller
	Unavailable = Code(codes.Unavailable)        // a retry may succeed
	Corrupt     = Code(codes.DataLoss)           // content changed or failed verification
	Placement   = Code(codes.FailedPrecondition) // no legal placement exists
	Conflict    = Code(codes.Aborted)            // the state differs from what the request assumed

	// VersionChanged means that a project changed during a read or protect of one version. Released clients expect
	// the gRPC code and exit code of Corrupt for it.
	VersionChanged = Corrupt
)

// Error is an error with a Code.
type Error struct {
	Code  Code
	cause error
	// isUnimplemented is not part of Code, so that a server does not pass it on as its own answer.
	isUnimplemented bool
}

// New returns an *Error with code and a message formatted as by fmt.Errorf.
func New(code Code, format string, arguments ...any) error {
	return &Error{Code: code, cause: fmt.Errorf(format, arguments...)}
}

func (e *Error) Error() string { return e.cause.Error() }
func (e *Error) Unwrap() error { return e.cause }

// GRPCStatus lets a gRPC handler return the error unchanged.
func (e *Error) GRPCStatus() *status.Status { return status.New(codes.Code(e.Code), e.Error()) }

type statusCarrier interface {
	error
	GRPCStatus() *status.Status
}

// getStatusCode allocates nothing for an *Error, because a fetch classifies each failed file in each of its rounds.
func getStatusCode(carrier statusCarrier) Code {
	if own, isOwn := carrier.(*Error); isOwn {
		return own.Code
	}
	return Code(carrier.GRPCStatus().Code())
}

// Get returns the outermost code in err's chain. A timeout is Unavailable.
func Get(err error) Code {
	if err == nil {
		return OK
	}
	if carrier, isFound := errors.AsType[statusCarrier](err); isFound {
		switch code := getStatusCode(carrier); code {
		case Invalid, Denied, NotFound, Unavailable, Corrupt, Placement, Conflict:
			return code
		case Code(codes.DeadlineExceeded):
			return Unavailable
		case Code(codes.Unauthenticated):
			return Denied
		default:
			return Other
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return Unavailable
	}
	return Other
}

// FromRPC converts an error returned by a gRPC call to an *Error whose text is the server's
// message alone. It returns any other error, including nil and io.EOF, unchanged.
func FromRPC(err error) error {
	if rpcStatus, ok := status.FromError(err); ok && err != nil {
		return &Error{Code: Get(err), cause: errors.New(rpcStatus.Message()), isUnimplemented: IsUnimplemented(err)}
	}
	return err
}

// IsUnimplemented reports whether the server of a call lacks its method, as an older release may. err may
// have passed through FromRPC.
func IsUnimplemented(err error) bool {
	converted, isConverted := errors.AsType[*Error](err)
	return isConverted && converted.isUnimplemented || status.Code(err) == codes.Unimplemented
}

// ToFailure encodes a non-nil err for a batch reply.
func ToFailure(err error) *pb.Failure {
	return &pb.Failure{Code: uint32(Get(err)), Message: string([]rune(err.Error()))}
}

// FromFailure decodes failure, and returns nil if it is nil.
func FromFailure(failure *pb.Failure) error {
	if failure == nil {
		return nil
	}
	return New(Code(failure.GetCode()), "%s", failure.GetMessage())
}

// FormatLine returns the text of err without the line feeds of errors.Join.
func FormatLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }

// GetExitCode returns the process exit code for err.
func GetExitCode(err error) int {
	switch Get(err) {
	case OK:
		return 0
	case Invalid:
		return 2
	case Denied, NotFound:
		return 3
	case Unavailable:
		return 4
	case Corrupt:
		return 5
	case Placement:
		return 6
	default:
		return 1
	}
}

// IsRefusal reports whether err is Denied or NotFound, which a caller cannot tell apart.
func IsRefusal(err error) bool {
	code := Get(err)
	return code == Denied || code == NotFound
}

// GetHTTPStatus returns the status of an HTTP response that fails with code.
func GetHTTPStatus(code Code) int {
	switch code {
	case Invalid:
		return http.StatusBadRequest
	case Denied:
		return http.StatusForbidden
	case NotFound:
		return http.StatusNotFound
	case Unavailable:
		return http.StatusServiceUnavailable
	case Conflict, Placement, Corrupt:
		return http.StatusConflict
	default:
		return http.StatusInternalServerError
	}
}
