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
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

const (
	// backlogTimeout bounds a call that waits for the entries of thousands of other jobs.
	backlogTimeout = 5 * time.Minute
	// A core has a backlog if it applies minBacklogEntryCount entries in backlogSampleInterval.
	minBacklogEntryCount  = 20
	backlogSampleInterval = 2 * time.Second
)

// Backlog lets the calls of a job wait for the log of the durability group.
type Backlog struct {
	Durability pb.DurabilityClient
	// ReportActivity keeps the job's command from timing out.
	ReportActivity func()
}

func (s *session) getBacklog() Backlog { return Backlog{s.durability, s.reportActivity} }

// observeRefusal returns an option that sets isRefused when a core fails an attempt.
func observeRefusal(isRefused *atomic.Bool) grpc.CallOption {
	return grpc.OnFinish(func(err error) { isRefused.CompareAndSwap(false, status.Code(err) == codes.Unavailable) })
}

// WatchStream returns an option for the attempts of one streaming call. extend permits a wait of backlogTimeout while the
// log is advancing quickly, unless a core has failed an attempt.
func (b Backlog) WatchStream() (option grpc.CallOption, extend watchdog.ExtendFunc) {
	var isRefused atomic.Bool
	return observeRefusal(&isRefused), func(ctx context.Context, excess time.Duration) bool {
		if excess >= backlogTimeout || isRefused.Load() || !b.isAdvancing(ctx) {
			return false
		}
		b.ReportActivity()
		return true
	}
}

// CallBehindBacklog is CallCore, but repeats a call that timed out although no core had failed it, if the log is advancing quickly.
func CallBehindBacklog[Request, Response any](
	ctx context.Context, b Backlog, call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	var isRefused atomic.Bool
	observeAttempt := observeRefusal(&isRefused)
	response, err := CallCore(ctx, func(ctx context.Context, request Request, options ...grpc.CallOption) (Response, error) {
		return call(ctx, request, append(options, observeAttempt)...)
	}, request)
	if !errors.Is(err, context.DeadlineExceeded) || isRefused.Load() || !b.isAdvancing(ctx) {
		return response, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			if b.isAdvancing(ctx) {
				b.ReportActivity()
			}
		}
	}()
	return callWithTimeout(ctx, backlogTimeout, call, request)
}

// isAdvancing takes at least backlogSampleInterval, unless ctx ends.
func (b Backlog) isAdvancing(ctx context.Context) bool {
	ctx = WithAttemptObserver(ctx, func(error) {}) // A sample must not clear the reason for which the call waits.
	// No stripe has ID 0, and the core answers from its replica.
	first, firstErr := callWithTimeout(ctx, backlogSampleInterval, b.Durability.GetStripe, &pb.GetStripeRequest{})
	if timing.Sleep(ctx, backlogSampleInterval) != nil || firstErr != nil {
		return false
	}
	second, err := callWithTimeout(ctx, backlogSampleInterval, b.Durability.GetStripe, &pb.GetStripeRequest{})
	return err == nil && second.LogIndex >= first.LogIndex+minBacklogEntryCount
}
