package web

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// pauseTimeout ends the download of a client that has stopped reading, but whose TCP still answers.
	pauseTimeout = 24 * time.Hour
	// contendedPauseTimeout replaces it when another download needs the memory.
	contendedPauseTimeout = 2 * time.Minute
)

// bodyWriter calls writeHeader before the first byte.
type bodyWriter struct {
	response    http.ResponseWriter
	writeHeader func(http.ResponseWriter)
	isStarted   bool
	// writeStart is nil between two writes.
	writeStart atomic.Pointer[time.Time]
}

func (w *bodyWriter) Write(data []byte) (int, error) {
	if !w.isStarted {
		w.isStarted = true
		w.writeHeader(w.response)
	}
	w.setTimeout(pauseTimeout)
	w.writeStart.Store(new(time.Now()))
	defer w.writeStart.Store(nil)
	return w.response.Write(data)
}

func (w *bodyWriter) setTimeout(timeout time.Duration) {
	_ = http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(timeout)) // It fails on a closed connection.
}

// downloadMemory is a budget for the buffers of downloads, in bytes. It is safe for concurrent use.
type downloadMemory struct {
	bytes   *semaphore.Weighted
	mutex   sync.Mutex
	holders map[*bodyWriter]bool
}

func newDownloadMemory(size int64) *downloadMemory {
	return &downloadMemory{bytes: semaphore.NewWeighted(size), holders: map[*bodyWriter]bool{}}
}

// reserveBytes waits until size bytes are free. body is not used after release.
func (m *downloadMemory) reserveBytes(ctx context.Context, body *bodyWriter, size int64) (release func(), _ error) {
	if !m.bytes.TryAcquire(size) {
		m.endPausedDownloads()
		if err := m.bytes.Acquire(ctx, size); err != nil {
			return nil, err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holders[body] = true
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.holders, body)
		m.bytes.Release(size)
	}, nil
}

func (m *downloadMemory) endPausedDownloads() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for body := range m.holders {
		if start := body.writeStart.Load(); start != nil && time.Since(*start) > contendedPauseTimeout {
			body.setTimeout(0)
		}
	}
}
