package multipath

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockDriftIsNoQueue(t *testing.T) {
	const share = 12e6
	for _, driftPPM := range []float64{0, 200, 500, 83333} {
		var controller rateController
		start := time.Now()
		controller.restartAfterIdle(start, share)
		addReports := func(from, to, queueDelay time.Duration) {
			for elapsed := from; elapsed < to; elapsed += minReportInterval {
				offset := time.Duration(float64(elapsed) * driftPPM / 1e6)
				controller.isBacklogged, controller.deliveredSize = true, controller.deliveredSize+int64(controller.rate*minReportInterval.Seconds())
				controller.addReport(start.Add(elapsed), elapsed+offset, oneWayDelay+queueDelay+offset, oneWayDelay-offset)
			}
		}
		addReports(0, time.Minute, 0)
		require.Zero(t, controller.queueDelay, "%g ppm", driftPPM)
		require.InEpsilon(t, payloadFraction*share, controller.rate, 0.001, "%g ppm", driftPPM)
		addReports(time.Minute, time.Minute+time.Second, 30*time.Millisecond)
		require.Equal(t, 30*time.Millisecond, controller.queueDelay, "%g ppm", driftPPM)
	}
}

func TestSmallTransferOnASharedLinkOpensFewConnections(t *testing.T) {
	const size = 3 * sharedSizePerSubflow
	for isLinkShared, expectedCount := range map[bool]int{true: 1 + 3, false: 1 + size/expectedSizePerSubflow} {
		p := &path{bytesPerSecond: 12e6, serve: serveContent, route: Route{IsLinkShared: isLinkShared}}
		p.run(t, func(t *testing.T) {
			stream, err := p.pool.OpenStream(t.Context(), p.route, size)
			require.NoError(t, err)
			_, err = stream.Write([]byte{0})
			require.NoError(t, err)
			_, err = io.CopyN(io.Discard, stream, size)
			require.NoError(t, err)
			require.NoError(t, stream.Close())
			require.EqualValues(t, expectedCount, p.openCount.Load())
			time.Sleep(10 * time.Second)
			require.Zero(t, p.openCount.Load())
		})
	}
}

func TestSessionBehindAFullQueueAddsNoConnections(t *testing.T) {
	// The queue is constant, so that the session takes it for the path's delay. Its losses leave each connection three packets.
	p := &path{declaredRate: 12e6, connectionRate: 35e3, serve: serveContent, getExtraDelay: func(int) time.Duration { return 2 * oneWayDelay }}
	p.run(t, func(t *testing.T) {
		stream := p.openStream(t)
		defer stream.Close()
		require.Positive(t, measureRate(t, stream, newContent(), 20*time.Second))
		require.EqualValues(t, 1+p.declaredRate/assumedSubflowRate, p.openCount.Load())
	})
}

// writeCounter counts the writes of a connection, each of which is at least one packet.
type writeCounter struct {
	net.Conn
	count *atomic.Int64
}

func (c writeCounter) Write(p []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Write(p)
}

func TestSlowSessionSendsFewReports(t *testing.T) {
	const rate, duration = 400e3, 10 * time.Second
	p := &path{bytesPerSecond: rate, declaredRate: rate, serve: serveContent}
	p.run(t, func(t *testing.T) {
		var writeCount atomic.Int64
		dial := p.route.Dial
		p.route.Dial = func(ctx context.Context, isOptional bool) (net.Conn, error) {
			connection, err := dial(ctx, isOptional)
			return writeCounter{connection, &writeCount}, err
		}
		stream := p.openStream(t)
		defer stream.Close()
		require.Greater(t, measureRate(t, stream, newContent(), duration), 0.9*rate)
		require.Less(t, writeCount.Load(), int64(2*duration/maxSparseInterval))
	})
}

func TestPoolFreesConnectionsOnlyWhenAWorkingServerCannotBeDialed(t *testing.T) {
	const maxOpenCount = 8
	p := &path{declaredRate: 12e6, connectionRate: 100e3, capacity: 16, serve: serveContent}
	p.run(t, func(t *testing.T) {
		var isLimited atomic.Bool
		dial := p.route.Dial
		p.route.Dial = func(ctx context.Context, isOptional bool) (net.Conn, error) {
			if isLimited.Load() && p.openCount.Load() >= maxOpenCount {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return dial(ctx, isOptional)
		}
		stream, expected := p.openStream(t), newContent()
		defer stream.Close()
		measureRate(t, stream, expected, 2*time.Second)
		checkRepeatedly := func() {
			for range 5 {
				p.pool.CheckConnectionShortage()
				require.Positive(t, measureRate(t, stream, expected, SlowDialDuration+time.Second))
			}
		}
		fullCount := p.openCount.Load()
		require.Greater(t, fullCount, int64(maxOpenCount))
		checkRepeatedly()
		require.GreaterOrEqual(t, p.openCount.Load(), fullCount)
		isLimited.Store(true)
		checkRepeatedly()
		require.Less(t, p.openCount.Load(), int64(maxOpenCount))
		require.Greater(t, p.openCount.Load(), int64(2))
	})
}
