package protect

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// maxUploadWait bounds the wait of one call. A new reservation then gets the current key and layout.
	maxUploadWait = time.Hour
	// outageRetryDelay separates calls, each of which the connection has already repeated.
	outageRetryDelay = time.Second
)

type outageDeadlineKey struct{}

// WithOutageDeadline makes the stripes that have begun to upload wait for unavailable nodes until deadline. The zero time is none.
func WithOutageDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, outageDeadlineKey{}, deadline)
}

// callDuringOutage is CallBehindBacklog for a call whose failure discards an upload. It repeats the call as WithOutageDeadline permits.
func callDuringOutage[Request, Response any](
	ctx context.Context, b Backlog, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	deadline, mayWait := ctx.Value(outageDeadlineKey{}).(time.Time)
	if latest := time.Now().Add(maxUploadWait); deadline.IsZero() || deadline.After(latest) {
		deadline = latest
	}
	for {
		response, err := CallBehindBacklog(ctx, b, call, request)
		if !mayWait || errcode.Get(err) != errcode.Unavailable || time.Now().After(deadline) || timing.Sleep(ctx, outageRetryDelay) != nil {
			return response, err
		}
	}
}
