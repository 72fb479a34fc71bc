package bandwidth

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// windowDuration of the budget may be requested and unanswered. Delayed responses can arrive
	// together, so this is the burst of a downlink: 4% of five seconds. It exceeds a round trip.
	windowDuration = 200 * time.Millisecond
	// minWindowRequestCount requests overlap even if each exceeds the window.
	minWindowRequestCount = 4
	// responseTimeout removes an unanswered request from the window, so that a slow or paused
	// sender does not block the others.
	responseTimeout = time.Second
	// An undeclared link may need far longer for the window. With responseTimeout, requests would pile up at their
	// senders, where a lower rate no longer delays them.
	undeclaredResponseTimeout = 8 * time.Second
	// maxQueueTime is the age from which requests are admitted in the order of their arrival.
	maxQueueTime = 10 * time.Second
)

// ReceiveWindow orders the requests of one store for bytes of other sites, and bounds those that hold
// receive budget. It is safe for concurrent use.
type ReceiveWindow struct {
	waitToReceive     func(ctx context.Context, byteCount int) error
	getBytesPerSecond func() uint64
	// IsLinkUndeclared is optional, and must be set before the first request.
	IsLinkUndeclared func() bool

	mutex                        sync.Mutex
	senders                      map[string]*senderQueue
	admittedBytes, admittedCount int
	// unusedBytes is budget that failed requests acquired, and that the next ones use.
	unusedBytes int
}

// senderQueue has the requests to one site.
type senderQueue struct {
	waiting                     []*windowRequest
	waitingBytes, admittedBytes int
}

type windowRequest struct {
	byteCount int
	queuedAt  time.Time
	admitted  chan struct{}
}

// NewReceiveWindow returns a window over Limiter.WaitToReceive, whose budget is getBytesPerSecond.
func NewReceiveWindow(waitToReceive func(context.Context, int) error, getBytesPerSecond func() uint64) *ReceiveWindow {
	return &ReceiveWindow{waitToReceive: waitToReceive, getBytesPerSecond: getBytesPerSecond, senders: map[string]*senderQueue{}}
}

// AcquireBytes returns when the caller may request byteCount bytes from site. Once they have arrived or
// the request has failed, the caller calls release once, with the number of bytes that were never sent.
func (w *ReceiveWindow) AcquireBytes(ctx context.Context, site string, byteCount int) (release func(unusedBytes int), err error) {
	request := &windowRequest{byteCount: byteCount, queuedAt: time.Now(), admitted: make(chan struct{})}
	sender := w.queueRequest(site, request)
	select {
	case <-request.admitted:
	case <-ctx.Done():
		if w.cancelRequest(sender, request) {
			return nil, context.Cause(ctx)
		}
	}
	leaveWindow := sync.OnceFunc(func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.admittedBytes, w.admittedCount = w.admittedBytes-byteCount, w.admittedCount-1
		w.admitRequests()
	})
	finishRequest := func(unusedBytes int) {
		w.mutex.Lock()
		sender.admittedBytes -= byteCount
		w.unusedBytes = min(w.unusedBytes+unusedBytes, max(w.getWindowBytes(), byteCount))
		w.mutex.Unlock()
		leaveWindow()
	}
	if missingBytes := byteCount - w.takeUnusedBytes(byteCount); missingBytes > 0 {
		if err := w.waitToReceive(ctx, missingBytes); err != nil {
			finishRequest(0)
			return nil, err
		}
	}
	timeout := responseTimeout
	if w.IsLinkUndeclared != nil && w.IsLinkUndeclared() {
		timeout = undeclaredResponseTimeout
	}
	timer := time.AfterFunc(timeout, leaveWindow)
	return func(unusedBytes int) {
		timer.Stop()
		finishRequest(unusedBytes)
	}, nil
}

func (w *ReceiveWindow) getWindowBytes() int {
	return int(float64(w.getBytesPerSecond()) * windowDuration.Seconds())
}

func (w *ReceiveWindow) queueRequest(site string, request *windowRequest) *senderQueue {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.senders[site] == nil {
		w.senders[site] = &senderQueue{}
	}
	sender := w.senders[site]
	sender.waiting, sender.waitingBytes = append(sender.waiting, request), sender.waitingBytes+request.byteCount
	w.admitRequests()
	return sender
}

// cancelRequest reports whether request was still waiting.
func (w *ReceiveWindow) cancelRequest(sender *senderQueue, request *windowRequest) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(sender.waiting, request)
	if index >= 0 {
		sender.removeRequest(index)
	}
	return index >= 0
}

func (w *ReceiveWindow) takeUnusedBytes(maxBytes int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	takenBytes := min(w.unusedBytes, maxBytes)
	w.unusedBytes -= takenBytes
	return takenBytes
}

// admitRequests requires w.mutex.
func (w *ReceiveWindow) admitRequests() {
	for windowBytes := w.getWindowBytes(); w.admittedBytes < windowBytes || w.admittedCount < minWindowRequestCount; {
		var best *senderQueue
		for _, sender := range w.senders {
			if len(sender.waiting) > 0 && (best == nil || compareSenders(sender, best) < 0) {
				best = sender
			}
		}
		if best == nil {
			return
		}
		request := best.removeRequest(0)
		best.admittedBytes += request.byteCount
		w.admittedBytes, w.admittedCount = w.admittedBytes+request.byteCount, w.admittedCount+1
		close(request.admitted)
	}
}

func (s *senderQueue) removeRequest(index int) *windowRequest {
	request := s.waiting[index]
	s.waiting, s.waitingBytes = slices.Delete(s.waiting, index, index+1), s.waitingBytes-request.byteCount
	return request
}

// compareSenders prefers the sender with the fewest unanswered bytes, whose uplink is the most likely
// to be idle, and then the one with the longest queue, which would otherwise finish last.
func compareSenders(a, b *senderQueue) int {
	if first, second := a.waiting[0].queuedAt, b.waiting[0].queuedAt; max(time.Since(first), time.Since(second)) >= maxQueueTime {
		return first.Compare(second)
	}
	return cmp.Or(cmp.Compare(a.admittedBytes, b.admittedBytes), cmp.Compare(b.waitingBytes, a.waitingBytes))
}
