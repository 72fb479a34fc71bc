package watchdog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/retry"
)

// ReadStream passes each message of a server stream to visit, until the stream ends. open is
// called again after an errcode.Unavailable error, and must resume after the last visited message.
// timeout bounds the wait for one message, retries included; time spent in visit does not count.
func ReadStream[Message any, Stream interface{ Recv() (Message, error) }](
	ctx context.Context, timeout time.Duration, open func(context.Context) (Stream, error), visit func(Message) error,
) error {
	return ReadExtendedStream(ctx, timeout, nil, open, visit)
}

// ReadExtendedStream is ReadStream, but waits beyond timeout while extend permits it.
func ReadExtendedStream[Message any, Stream interface{ Recv() (Message, error) }](
	ctx context.Context, timeout time.Duration, extend ExtendFunc, open func(context.Context) (Stream, error), visit func(Message) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := StartTimer(ctx, cancel, timeout, extend)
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
				timer.Restart()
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
		if cause := retry.Default.WaitBeforeRetry(ctx, failureCount); cause != nil {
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
