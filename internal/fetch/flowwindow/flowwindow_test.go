package flowwindow

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// TestWindowFillsTheLink runs requests over a simulated link that they share in equal parts.
func TestWindowFillsTheLink(t *testing.T) {
	for _, link := range []struct {
		bytesPerSecond float64
		latency        time.Duration
		maxHeldSize    int64
	}{{125e6, 20 * time.Millisecond, 120 << 20}, {125e6, 300 * time.Millisecond, 256 << 20}, {1250e6, 120 * time.Millisecond, 800 << 20}} {
		synctest.Test(t, func(t *testing.T) {
			const segmentSize, duration = 1 << 20, 30 * time.Second
			window, busy, start := New(Options{LatencyFactor: 2, HeldFactor: 2.5}), make(chan struct{}, 1), time.Now()
			var running sync.WaitGroup
			for range int(link.bytesPerSecond * duration.Seconds() / MaxRequestSize) {
				share, err := window.Acquire(t.Context(), MaxRequestSize)
				require.NoError(t, err)
				window.mutex.Lock()
				require.LessOrEqual(t, window.heldSize, link.maxHeldSize)
				window.mutex.Unlock()
				running.Go(func() {
					defer share.Release()
					time.Sleep(link.latency)
					share.ReportLatency(link.latency)
					for range MaxRequestSize / segmentSize {
						busy <- struct{}{}
						time.Sleep(time.Duration(segmentSize / link.bytesPerSecond * 1e9))
						<-busy
						share.ReportReceived(segmentSize)
					}
				})
			}
			running.Wait()
			require.Less(t, time.Since(start), duration*103/100, "%+v", link)
			require.Zero(t, window.outstandingSize+window.heldSize)
		})
	}
}

// TestMinShareCountStreamsFlow runs requests whose rate is limited for each, as by loss.
func TestMinShareCountStreamsFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streamCount, roundCount, segmentSize, segmentDuration, latency = 8, 30, 256 << 10, 20 * time.Millisecond, 150 * time.Millisecond
		window, start := New(Options{MinShareCount: streamCount, LatencyFactor: 2, HeldFactor: 2.5}), time.Now()
		var running sync.WaitGroup
		for range streamCount * roundCount {
			share, err := window.Acquire(t.Context(), MaxRequestSize)
			require.NoError(t, err)
			running.Go(func() {
				defer share.Release()
				time.Sleep(latency)
				share.ReportLatency(latency)
				for range MaxRequestSize / segmentSize {
					time.Sleep(segmentDuration)
					share.ReportReceived(segmentSize)
				}
			})
		}
		running.Wait()
		require.InEpsilon(t, roundCount*MaxRequestSize/segmentSize*segmentDuration, time.Since(start), 0.02)
	})
}

func TestMinShareCountExceedsTheCapacity(t *testing.T) {
	window := New(Options{MinShareCount: 8, LatencyFactor: 2, HeldFactor: 2.5})
	for range 8 {
		require.True(t, window.tryAcquire(MaxRequestSize))
	}
	require.False(t, window.tryAcquire(MaxRequestSize))
}

func TestAcquireEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := New(Options{LatencyFactor: 2, HeldFactor: 2.5})
		share, err := window.Acquire(t.Context(), 1<<40)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = window.Acquire(ctx, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		share.Release()
		_, err = window.Acquire(t.Context(), 1)
		require.NoError(t, err)
	})
}
