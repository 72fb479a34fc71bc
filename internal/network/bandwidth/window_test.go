package bandwidth

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	requestBytes       = 1000
	windowRequestCount = 10
)

type admission struct {
	site    string
	release func(unusedBytes int)
}

// fixture has a window of windowRequestCount requests, over a budget that never delays.
type fixture struct {
	window        *ReceiveWindow
	acquiredBytes atomic.Int64
	admissions    chan admission
}

func newFixture() *fixture {
	f := &fixture{admissions: make(chan admission, 100)}
	f.window = NewReceiveWindow(func(ctx context.Context, byteCount int) error {
		f.acquiredBytes.Add(int64(byteCount))
		return context.Cause(ctx)
	}, func() uint64 { return windowRequestCount * requestBytes * uint64(time.Second/windowDuration) })
	return f
}

func (f *fixture) queueRequests(ctx context.Context, site string, count int) {
	for range count {
		go func() {
			if release, err := f.window.AcquireBytes(ctx, site, requestBytes); err == nil {
				f.admissions <- admission{site, release}
			}
		}()
		synctest.Wait()
	}
}

// takeAdmissions returns the requests that were admitted since the last call.
func (f *fixture) takeAdmissions() (admissions []admission) {
	for synctest.Wait(); len(f.admissions) > 0; {
		admissions = append(admissions, <-f.admissions)
	}
	return admissions
}

func TestWindowBoundsTheBudgetOfUnansweredRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		f.queueRequests(t.Context(), "a", 3*windowRequestCount)
		first := f.takeAdmissions()
		require.Len(t, first, windowRequestCount)
		require.EqualValues(t, windowRequestCount*requestBytes, f.acquiredBytes.Load())
		first[0].release(0)
		require.Len(t, f.takeAdmissions(), 1)

		time.Sleep(responseTimeout)
		require.Len(t, f.takeAdmissions(), windowRequestCount, "a silent sender blocks the window only until the timeout")
		first[1].release(0)
		require.Empty(t, f.takeAdmissions(), "a request leaves the window once")
	})
}

func TestWindowPrefersIdleSendersThenLongQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		f.queueRequests(t.Context(), "busy", 2*windowRequestCount)
		f.queueRequests(t.Context(), "short", 1)
		f.queueRequests(t.Context(), "long", 2)
		first := f.takeAdmissions()
		for i, expected := range []string{"long", "short", "long", "busy"} {
			first[i].release(0)
			require.Equal(t, expected, f.takeAdmissions()[0].site)
		}
	})
}

func TestOldRequestPrecedesAPreferredSender(t *testing.T) {
	old := &senderQueue{waiting: []*windowRequest{{queuedAt: time.Now().Add(-maxQueueTime)}}, waitingBytes: 1, admittedBytes: 1}
	preferred := &senderQueue{waiting: []*windowRequest{{queuedAt: time.Now()}}, waitingBytes: 2}
	require.Negative(t, compareSenders(old, preferred))
	require.Positive(t, compareSenders(preferred, old))
}

func TestFailedRequestsReturnTheirWindowAndBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		f.queueRequests(t.Context(), "a", windowRequestCount)
		ctx, cancel := context.WithCancelCause(t.Context())
		f.queueRequests(ctx, "a", 5)
		cause := errors.New("superseded")
		cancel(cause)
		for _, refused := range f.takeAdmissions() {
			refused.release(requestBytes)
		}
		f.queueRequests(t.Context(), "a", windowRequestCount)
		require.EqualValues(t, windowRequestCount*requestBytes, f.acquiredBytes.Load())
		for _, answered := range f.takeAdmissions() {
			answered.release(0)
		}

		_, err := f.window.AcquireBytes(ctx, "a", requestBytes)
		require.ErrorIs(t, err, cause)
		f.queueRequests(t.Context(), "a", 2*windowRequestCount)
		require.Len(t, f.takeAdmissions(), windowRequestCount)
	})
}
