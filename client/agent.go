package client

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// agentCall is a long, idempotent call to an agent, which streams Progress messages.
type agentCall[Progress any] struct {
	site, name string
	open       func(context.Context, pb.AgentClient) (grpc.ServerStreamingClient[Progress], error)
	// visit handles a message, and returns a measure of the attempt's work so far.
	visit func(*Progress) (work uint64, err error)
	// getDurableWork returns a measure of the work that a new attempt will not repeat.
	getDurableWork func() uint64
}

// runCall repeats the call while the agent is unavailable. An attempt times out when its work stops
// growing. The repetition times out when no attempt gets further than the earlier ones.
func (a agentCall[Progress]) runCall(ctx context.Context, c *Client) error {
	var clock, retryClock watchdog.Clock
	ctx, stop := clock.Watch(ctx, c.options.Timeout)
	defer stop()
	var lastErr error
	var durableWork uint64
	for failureCount := range retry.Default.IterateAttempts(ctx) {
		err := a.attemptCall(ctx, c, failureCount, &clock)
		if err == nil || ctx.Err() == nil && errcode.Get(err) != errcode.Unavailable {
			return err
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		if work := a.getDurableWork(); failureCount == 0 || work > durableWork {
			durableWork = work
			retryClock.ReportProgress()
		} else if lastErr != nil && retryClock.GetIdleTime() > c.options.Timeout {
			return lastErr
		}
	}
	return fmt.Errorf("agent %s@%s: %w", a.name, a.site, watchdog.AddDetail(context.Cause(ctx), lastErr))
}

func (a agentCall[Progress]) attemptCall(ctx context.Context, c *Client, failureCount int, clock *watchdog.Clock) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	target, err := getAgentTarget(ctx, c.profile, a.site, a.name, failureCount)
	if err != nil {
		return err
	}
	connection, err := c.profile.Dialer.GetConnection(target, "")
	if err != nil {
		return err
	}
	stream, err := a.open(ctx, pb.NewAgentClient(connection))
	for previousWork := uint64(0); err == nil; {
		var progress *Progress
		if progress, err = stream.Recv(); err != nil {
			break
		}
		work, err := a.visit(progress)
		if err != nil {
			return err
		}
		if work > previousWork {
			previousWork = work
			clock.ReportProgress()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return errcode.New(errcode.Get(err), "%s", transport.GetRPCMessage(err))
}
