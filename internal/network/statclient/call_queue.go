package statclient

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// maxCallCount bounds the gRPC calls of a queue, at a quarter of what a core admits from one user. Without it, the
// retries of refused calls and the reads of abandoned ones would keep an overloaded core and its client busy.
const maxCallCount = 256

// callQueue holds the calls beyond maxCallCount. It starts them in order, until the oldest has a tenth of its
// timeout left. The newest then starts first, so that an overloaded core works on calls that can still succeed.
type callQueue struct {
	mutex        sync.Mutex
	runningCount int
	waiting      list.List // of *waitingCall, oldest first
}

type waitingCall struct {
	// overdueTime is zero for a call without a deadline.
	overdueTime time.Time
	started     chan struct{}
}

// beginCall waits until a call may start. Unless it fails, the caller must call endCall.
func (q *callQueue) beginCall(ctx context.Context) error {
	q.mutex.Lock()
	if q.runningCount < maxCallCount {
		q.runningCount++
		q.mutex.Unlock()
		return nil
	}
	call := &waitingCall{started: make(chan struct{})}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.overdueTime = deadline.Add(-time.Until(deadline) / 10)
	}
	element := q.waiting.PushBack(call)
	q.mutex.Unlock()
	select {
	case <-call.started:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-call.started:
		return nil
	default:
		q.waiting.Remove(element)
		return errcode.New(errcode.Unavailable, "the lookup was not sent, because %d others are waiting for a core: %w", maxCallCount, ctx.Err())
	}
}

func (q *callQueue) endCall() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	next := q.waiting.Front()
	if next == nil {
		q.runningCount--
		return
	}
	if overdueTime := next.Value.(*waitingCall).overdueTime; !overdueTime.IsZero() && time.Now().After(overdueTime) {
		next = q.waiting.Back()
	}
	close(q.waiting.Remove(next).(*waitingCall).started)
}
