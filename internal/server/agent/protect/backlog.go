package protect

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

const (
	// backlogTimeout bounds a call that waits for the entries of thousands of other jobs.
	backlogTimeout = 5 * time.Minute
	// A core has a backlog if it applies minBacklogEntryCount entries in backlogSampleInterval.
	minBacklogEntryCount  = 20
	backlogSampleInterval = 2 * time.Second
)

// callBehindBacklog is CallCore, but repeats a call that timed out although no core had failed it, if the log is advancing quickly.
func callBehindBacklog[Request, Response any](
	ctx context.Context, s *session, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	var isRefused atomic.Bool
	observeAttempt := grpc.OnFinish(func(err error) { isRefused.CompareAndSwap(false, status.Code(err) == codes.Unavailable) })
	response, err := CallCore(ctx, func(ctx context.Context, request Request, options ...grpc.CallOption) (Response, error) {
		return call(ctx, request, append(options, observeAttempt)...)
	}, request)
	if !errors.Is(err, context.DeadlineExceeded) || isRefused.Load() || !s.hasBacklog(ctx) {
		return response, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			if s.hasBacklog(ctx) {
				s.reportActivity()
			}
		}
	}()
	return callWithTimeout(ctx, backlogTimeout, call, request)
}

// hasBacklog takes at least backlogSampleInterval, unless ctx ends.
func (s *session) hasBacklog(ctx context.Context) bool {
	// No stripe has ID 0, and the core answers from its replica.
	first, firstErr := callWithTimeout(ctx, backlogSampleInterval, s.durability.GetStripe, &pb.GetStripeRequest{})
	if timing.Sleep(ctx, backlogSampleInterval) != nil || firstErr != nil {
		return false
	}
	second, err := callWithTimeout(ctx, backlogSampleInterval, s.durability.GetStripe, &pb.GetStripeRequest{})
	return err == nil && second.LogIndex >= first.LogIndex+minBacklogEntryCount
}
