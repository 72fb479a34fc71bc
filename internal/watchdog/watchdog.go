// Package watchdog bounds the time that an operation spends without progress.
package watchdog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/errcode"
)

// The delay between retries doubles from minRetryDelay to maxRetryDelay.
const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = time.Second
)

var epoch = time.Now()

// Clock records the time of the latest progress. The zero value is ready, and safe for concurrent
// use.
type Clock struct {
	// latest is a monotonic duration since epoch.
	latest atomic.Int64
}

// ReportProgress records that the operation has advanced.
func (c *Clock) ReportProgress() { c.latest.Store(int64(time.Since(epoch))) }

// GetIdleTime returns the time since the latest progress.
func (c *Clock) GetIdleTime() time.Duration {
	return time.Since(epoch) - time.Duration(c.latest.Load())
}

// Watch returns a context that ends once timeout has passed since both the call and the latest
// progress. Its cause is then an errcode.Unavailable error.
func (c *Clock) Watch(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			remaining := timeout - c.GetIdleTime()
			if remaining <= 0 {
				cancel(errcode.New(errcode.Unavailable, "no progress for %s", timeout))
				return
			}
			timer.Reset(remaining)
		}
	}()
	return ctx, func() { cancel(nil) }
}

// WaitBeforeRetry sleeps for a delay that grows with failureCount, and is random so that callers
// spread out. It returns early, with the cause, if ctx ends.
func WaitBeforeRetry(ctx context.Context, failureCount int) error {
	delay := min(minRetryDelay<<min(failureCount, 8), maxRetryDelay)
	return Sleep(ctx, delay/2+rand.N(delay/2))
}

// Sleep waits for duration. It returns early, with the cause, if ctx ends.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return context.Cause(ctx)
}

// ReadStream passes each message of a server stream to visit, until the stream ends. open is
// called again after an errcode.Unavailable error, and must resume after the last visited message.
// timeout bounds the wait for one message, retries included; time spent in visit does not count.
func ReadStream[Message any, Stream interface{ Recv() (Message, error) }](
	ctx context.Context, timeout time.Duration, open func(context.Context) (Stream, error), visit func(Message) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errcode.New(errcode.Unavailable, "no progress for %s", timeout)) })
	defer timer.Stop()
	for failureCount := 0; ; failureCount++ {
		stream, err := open(ctx)
		for err == nil {
			var message Message
			if message, err = stream.Recv(); err == nil {
				timer.Stop()
				if err := visit(message); err != nil {
					return err
				}
				timer.Reset(timeout)
				failureCount = 0
			}
		}
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a broken connection.
			return nil
		}
		err = errcode.FromRPC(err)
		if ctx.Err() == nil && errcode.Get(err) != errcode.Unavailable {
			return err
		}
		if cause := WaitBeforeRetry(ctx, failureCount); cause != nil {
			return AddDetail(cause, err)
		}
	}
}

// AddDetail appends the text of lastErr, the last failure before a timeout, to cause. It omits a
// failure that only reports the cancellation.
func AddDetail(cause, lastErr error) error {
	if errcode.Get(lastErr) != errcode.Unavailable || errors.Is(lastErr, cause) {
		return cause
	}
	return fmt.Errorf("%w: %s", cause, lastErr.Error())
}
