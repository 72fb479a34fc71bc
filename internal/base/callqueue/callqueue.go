// Package callqueue bounds concurrent calls, and keeps their throughput in an overload.
package callqueue

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// Queue holds the calls beyond a maximum count, which all callers must pass alike. It starts them in order, until the oldest has a tenth of its
// timeout left. The newest then starts first, so that an overloaded core works on calls that can still succeed.
type Queue struct {
	mutex        sync.Mutex
	runningCount int
	waiting      list.List // of *waitingCall, oldest first
}

type waitingCall struct {
	// overdueTime is zero for a call without a deadline.
	overdueTime time.Time
	started     chan struct{}
}

// GetRunningCount returns the number of calls that have begun and not ended.
func (q *Queue) GetRunningCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.runningCount
}

// TryBeginCall is BeginCall that returns false instead of waiting.
func (q *Queue) TryBeginCall(maxCallCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.runningCount >= maxCallCount {
		return false
	}
	q.runningCount++
	return true
}

// BeginCall waits until a call may start. Unless it fails, the caller must call EndCall.
func (q *Queue) BeginCall(ctx context.Context, maxCallCount int) error {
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
		return errcode.New(errcode.Unavailable, "the call has not started, because %d others are still running: %w", maxCallCount, ctx.Err())
	}
}

// EndCall starts the next call.
func (q *Queue) EndCall() {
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
