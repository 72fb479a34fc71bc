// Package flowwindow keeps a download link full with a bounded number of concurrent requests.
//
// A window bounds the bytes that have been requested but not yet received. It is returned as bytes
// arrive, not when a request ends: requests that share a link would otherwise end together and leave
// it idle. Its capacity follows the product of the measured rate and request latency.
package flowwindow

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxRequestSize is the size in bytes at which callers cut requests. It amortizes the
	// authorization of each.
	MaxRequestSize = 16 << 20
	// minCapacity covers the 300 ms that a first request waits on a 1 Gbit/s link, in bytes.
	minCapacity = 3 * MaxRequestSize
	// maxCapacity covers a latency of 200 ms at 10 Gbit/s, in bytes.
	maxCapacity = 20 * MaxRequestSize
	// minShareSize is the least that a request takes, in bytes. It bounds the number of connections.
	minShareSize = 2 << 20
	// rateInterval is the least duration over which the rate is measured.
	rateInterval = 100 * time.Millisecond
	// latencyLifetime is how long the least latency stays valid.
	latencyLifetime = 10 * time.Second
)

// Window admits requests in the order of their arrival. It is safe for concurrent use.
type Window struct {
	// turn is held by the first waiter, which changed wakes.
	turn, changed chan struct{}
	options       Options
	// activityTime is when progressWatchers were last called.
	activityTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// shareCount omits the shares that are ending.
	shareCount                int
	outstandingSize, heldSize int64
	bytesPerSecond            float64
	intervalStart             time.Time
	intervalSize              int64
	// latency is the least recent one. A mean would include the queue that the window itself causes.
	latency     time.Duration
	latencyTime time.Time
	// progressWatchers has the arguments of WatchProgress.
	progressWatchers map[*func()]struct{}
}

// Options size a Window.
type Options struct {
	// MinShareCount requests are admitted whatever their size. One that will end within the latency
	// does not count, so that its successor's bytes follow without a gap.
	MinShareCount int
	// LatencyFactor is the capacity, beyond one request, as a multiple of rate times latency. With 2,
	// a rate that the window limits doubles in each round trip.
	LatencyFactor float64
	// HeldFactor bounds the total size of the unreleased shares as a multiple of the capacity.
	HeldFactor float64
}

// New returns an empty Window.
func New(options Options) *Window {
	return &Window{
		options: options, turn: make(chan struct{}, 1), changed: make(chan struct{}, 1),
		progressWatchers: map[*func()]struct{}{},
	}
}

// WatchProgress calls reportProgress while any share receives bytes, so that a request in the queue does not time out
// behind slow ones. reportProgress may be nil, and must not block.
func (w *Window) WatchProgress(reportProgress func()) (stop func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if reportProgress != nil {
		w.progressWatchers[&reportProgress] = struct{}{}
	}
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.progressWatchers, &reportProgress)
	}
}

// ReportActivity is called whenever bytes arrive, also those of an incomplete block.
func (w *Window) ReportActivity() {
	if last := w.activityTime.Load(); last != nil && time.Since(*last) < rateInterval {
		return
	}
	w.activityTime.Store(new(time.Now()))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for reportProgress := range w.progressWatchers {
		(*reportProgress)()
	}
}

// Share is the part of a Window that one request holds. The methods of a nil Share do nothing.
type Share struct {
	window *Window
	// The fields below are guarded by window.mutex.
	size, outstandingSize int64
	isEnding              bool
}

// Acquire waits until a request of size bytes fits.
func (w *Window) Acquire(ctx context.Context, size int64) (*Share, error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	size = min(max(size, minShareSize), minCapacity)
	for ctx.Err() == nil {
		if w.tryAcquire(size) {
			return &Share{window: w, size: size, outstandingSize: size}, nil
		}
		select {
		case <-w.changed:
		case <-ctx.Done():
		}
	}
	return nil, context.Cause(ctx)
}

func (w *Window) tryAcquire(size int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.shareCount >= w.options.MinShareCount && !w.hasCapacity(size) {
		return false
	}
	w.outstandingSize += size
	w.heldSize += size
	w.shareCount++
	return true
}

// hasCapacity requires w.mutex.
func (w *Window) hasCapacity(size int64) bool {
	capacity := min(max(w.options.LatencyFactor*w.bytesPerSecond*w.latency.Seconds()+MaxRequestSize, minCapacity), maxCapacity)
	return float64(w.outstandingSize+size) <= capacity && float64(w.heldSize+size) <= w.options.HeldFactor*capacity
}

// updateWindow runs change under the window's mutex, and wakes the first waiter if it may now fit.
func (s *Share) updateWindow(change func(*Window)) {
	if s == nil {
		return
	}
	s.window.mutex.Lock()
	defer s.window.mutex.Unlock()
	previous := s.window.outstandingSize / minShareSize
	previousHeldSize, previousShareCount := s.window.heldSize, s.window.shareCount
	change(s.window)
	// Waking at most once for each minShareSize keeps small files cheap.
	if s.window.outstandingSize/minShareSize != previous || s.window.heldSize != previousHeldSize || s.window.shareCount != previousShareCount {
		select {
		case s.window.changed <- struct{}{}:
		default:
		}
	}
}

// ReportReceived returns size bytes that have arrived.
func (s *Share) ReportReceived(size int64) {
	s.updateWindow(func(w *Window) {
		returned := min(size, s.outstandingSize)
		s.outstandingSize -= returned
		w.outstandingSize -= returned
		w.intervalSize += size
		if elapsed := time.Since(w.intervalStart); elapsed >= max(rateInterval, w.latency) {
			w.bytesPerSecond = float64(w.intervalSize) / elapsed.Seconds()
			w.intervalStart, w.intervalSize = time.Now(), 0
		}
		if w.options.MinShareCount > 0 && float64(s.outstandingSize)*float64(w.options.MinShareCount) <= w.bytesPerSecond*w.latency.Seconds() {
			s.markEnding()
		}
	})
}

// markEnding requires s.window.mutex.
func (s *Share) markEnding() {
	if !s.isEnding {
		s.isEnding = true
		s.window.shareCount--
	}
}

// ReportLatency records the time from the start of the request to its first byte.
func (s *Share) ReportLatency(latency time.Duration) {
	s.updateWindow(func(w *Window) {
		if latency > 0 && (latency < w.latency || time.Since(w.latencyTime) > latencyLifetime) {
			w.latency, w.latencyTime = latency, time.Now()
		}
	})
}

// EndTransfer returns the bytes that will not arrive. The share still counts as held memory.
func (s *Share) EndTransfer() {
	s.updateWindow(func(w *Window) {
		w.outstandingSize -= s.outstandingSize
		s.outstandingSize = 0
	})
}

// Release returns the whole share. It must be called once.
func (s *Share) Release() {
	s.updateWindow(func(w *Window) {
		w.outstandingSize -= s.outstandingSize
		w.heldSize -= s.size
		s.markEnding()
		s.size, s.outstandingSize = 0, 0
	})
}
