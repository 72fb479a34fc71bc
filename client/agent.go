package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/watchdog"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// blockedReadTimeout bounds the question that follows a timeout.
const blockedReadTimeout = 2 * time.Second

// readIndexTimeout bounds the question to a core that precedes a call. The call does not need the answer.
const readIndexTimeout = time.Second

// reportedAbsenceCount is a number of consecutive attempts. An agent that is starting connects before the last.
const reportedAbsenceCount = 5

// agentCall is a long, idempotent call to an agent, which streams Progress messages.
type agentCall[Progress any] struct {
	site, name string
	// target is the collection or project that the call is for.
	target string
	open   func(context.Context, pb.AgentClient) (grpc.ServerStreamingClient[Progress], error)
	// visit handles a message, and returns a measure of the attempt's work so far.
	visit func(*Progress) (work uint64, err error)
	// getDurableWork returns a measure of the work that a new attempt will not repeat.
	getDurableWork func() uint64
	// getStallReason, if set, returns what the agent last said that it waits for.
	getStallReason func() string
}

func (a agentCall[Progress]) runCall(ctx context.Context, c *Client) error {
	ctx = commandorder.BeginCommand(ctx)
	readContext, cancel := context.WithTimeout(ctx, min(readIndexTimeout, c.options.Timeout))
	err := commandorder.GetCommand(ctx).LoadReadIndexes(readContext, pb.NewCommandsClient(c.profile.Core))
	cancel()
	if errcode.Get(err) == errcode.Denied {
		return errcode.FromRPC(err) // The agents of a revoked user are revoked too, and would never answer.
	}
	absenceCount := 0
	attempt := func(ctx context.Context, failureCount int, clock *watchdog.Clock) error {
		err := a.attemptCall(ctx, c, failureCount, clock)
		if !transport.IsAgentAbsent(err) {
			absenceCount = 0
		} else if absenceCount++; absenceCount == reportedAbsenceCount && c.options.ReportStoppedAgent != nil {
			c.options.ReportStoppedAgent(a.name + "@" + a.site)
		}
		return err
	}
	return c.repeatLongCall(ctx, fmt.Sprintf("agent %s@%s", a.name, a.site), attempt, a.getDurableWork, a.findBlockedRead)
}

// repeatLongCall repeats attempt while subject is unavailable. An attempt times out when it stops reporting
// progress. The repetition times out when no attempt gets further than the earlier ones, so the times for which
// such attempts were stalled add up.
func (c *Client) repeatLongCall(
	ctx context.Context, subject string,
	attempt func(ctx context.Context, failureCount int, clock *watchdog.Clock) error, getDurableWork func() uint64,
	explainStall func(context.Context, *Client) error,
) error {
	var clock, retryClock watchdog.Clock
	callerContext := ctx
	ctx, stop := clock.Watch(ctx, c.options.Timeout)
	defer stop()
	var lastErr error
	var durableWork uint64
	var stalledTime time.Duration
	for failureCount := range retry.Default.IterateAttempts(ctx) {
		startTime := time.Now()
		attemptContext, stopAttempt := clock.Watch(ctx, max(c.options.Timeout-stalledTime, c.options.Timeout/4))
		err := attempt(attemptContext, failureCount, &clock)
		hasTimedOut := attemptContext.Err() != nil
		stopAttempt()
		if err == nil || !hasTimedOut && errcode.Get(err) != errcode.Unavailable {
			return err
		}
		if !hasTimedOut {
			lastErr = err
		}
		// activeTime is negative if the attempt reported no progress.
		idleTime := clock.GetIdleTime()
		activeTime := time.Since(startTime) - idleTime
		if getDurableWork() > durableWork || activeTime > c.options.Timeout {
			stalledTime = 0
		} else if hasTimedOut && ctx.Err() == nil && stalledTime > 0 && lastErr != nil {
			return lastErr
		}
		if activeTime >= 0 {
			stalledTime += idleTime
		}
		if work := getDurableWork(); failureCount == 0 || work > durableWork {
			durableWork = work
			retryClock.ReportProgress()
		} else if lastErr != nil && retryClock.GetIdleTime() > c.options.Timeout {
			return lastErr
		}
	}
	if lastErr == nil {
		lastErr = explainStall(callerContext, c)
	}
	return fmt.Errorf("%s: %w", subject, watchdog.AddDetail(context.Cause(ctx), lastErr))
}

// findBlockedRead returns nil unless the agent says that it waits for a core or for its file system.
func (a agentCall[Progress]) findBlockedRead(ctx context.Context, c *Client) error {
	if a.getStallReason != nil && a.getStallReason() != "" {
		return errcode.New(errcode.Unavailable, "%s", names.EscapeText(a.getStallReason()))
	}
	ctx, cancel := context.WithTimeout(ctx, min(blockedReadTimeout, c.options.Timeout))
	defer cancel()
	var blocked *pb.BlockedRead
	if agent, err := a.connectAgent(ctx, c, 0); err == nil {
		blocked, _ = agent.GetBlockedRead(ctx, &pb.BlockedReadRequest{Name: a.target})
	}
	if blocked.GetDescription() == "" {
		return nil
	}
	return errcode.New(errcode.Unavailable, "%w: %s", watchdog.ErrBlocked, names.EscapeText(blocked.Description))
}

func (a agentCall[Progress]) connectAgent(ctx context.Context, c *Client, failureCount int) (pb.AgentClient, error) {
	target, err := fetch.GetAgentTarget(ctx, c.profile.Trust, a.site, a.name, failureCount)
	if err != nil {
		return nil, err
	}
	connection, err := c.profile.Dialer.GetConnection(target, "")
	return pb.NewAgentClient(connection), err
}

func (a agentCall[Progress]) attemptCall(ctx context.Context, c *Client, failureCount int, clock *watchdog.Clock) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agent, err := a.connectAgent(ctx, c, failureCount)
	if err != nil {
		return err
	}
	stream, err := a.open(ctx, agent)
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
	if errcode.IsUnimplemented(err) {
		return errcode.New(errcode.Unavailable, "agent %s@%s lacks this command; upgrade it", a.name, a.site)
	}
	return errcode.New(errcode.Get(err), "%s", transport.GetRPCMessage(err))
}
