package listing

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/callqueue"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// maxRunningReadCount is what one client can have outstanding, and more than a disk needs to reach its throughput.
const maxRunningReadCount = 512

// readLimiter bounds the lookups of all clients that read the replica at once. A read of a disk cannot be canceled, so
// without a bound, an overloaded disk would serve only lookups whose callers have timed out. A nil one has no bound.
type readLimiter struct{ queue callqueue.Queue }

// runRead calls read, unless ctx ends first or, with r.MustNotWait, the bound has been reached.
func (l *readLimiter) runRead(ctx context.Context, r *view.Request, read func() error) error {
	switch {
	case l == nil:
		return read()
	case !r.MustNotWait:
		if err := l.queue.BeginCall(ctx, maxRunningReadCount); err != nil {
			return err
		}
	case !l.queue.TryBeginCall(maxRunningReadCount):
		return view.ErrWouldWait
	}
	defer l.queue.EndCall()
	return read()
}
