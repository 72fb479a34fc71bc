package multipath

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOneStreamFillsAPathAndKeepsItsQueueShort(t *testing.T) {
	const rate = 12e6
	for name, p := range map[string]*path{
		"lossless":             {declaredRate: rate},
		"lossy":                {declaredRate: rate, connectionRate: 250e3},
		"undeclared":           {connectionRate: 800e3},
		"declared too high":    {declaredRate: 10 * rate, connectionRate: 800e3},
		"declared too low":     {declaredRate: rate / 10, connectionRate: 800e3},
		"lossless, undeclared": {},
	} {
		t.Run(name, func(t *testing.T) {
			p.bytesPerSecond, p.serve = rate, serveContent
			p.run(t, func(t *testing.T) {
				stream, expected := p.openStream(t), newContent()
				defer stream.Close()
				measureRate(t, stream, expected, 7*time.Second)
				// Simultaneous goroutines run in a random order, and the bytes behind a gap vary by 1 MB. Over 2 s that would be 4% of the rate.
				const sampleCount = 300
				var meanRate float64
				var meanDelay time.Duration
				for range sampleCount {
					meanRate += measureRate(t, stream, expected, 21*time.Millisecond) / sampleCount
					meanDelay += p.getQueueDelay() / sampleCount
				}
				require.Greater(t, meanRate, 0.9*rate)
				require.Less(t, meanDelay, 15*time.Millisecond)
			})
		})
	}
}

// The response begins while the session still has one data subflow, which must not get the frames of all.
func TestSessionThatWasOpenedEarlyIsNoSlowerThanANewOne(t *testing.T) {
	measureDownload := func(opensEarly bool) (duration time.Duration) {
		p := &path{bytesPerSecond: 30e6, declaredRate: 30e6, connectionRate: 800e3, serve: func(stream *Stream) {
			if _, err := stream.Read(make([]byte, 1)); err == nil {
				time.Sleep(oneWayDelay)
				serveContent(stream)
			}
		}}
		p.run(t, func(t *testing.T) {
			if opensEarly {
				unused, err := p.pool.OpenStream(t.Context(), p.route, 0)
				require.NoError(t, err)
				require.NoError(t, unused.Close())
				time.Sleep(time.Second)
			}
			start, stream := time.Now(), p.openStream(t)
			defer stream.Close()
			_, err := io.CopyN(io.Discard, stream, 4<<20)
			require.NoError(t, err)
			duration = time.Since(start)
		})
		return duration
	}
	earlyDuration, newDuration := measureDownload(true), measureDownload(false)
	require.LessOrEqual(t, earlyDuration, newDuration)
}

func TestSessionYieldsToOtherTrafficAndReturns(t *testing.T) {
	const rate = 12e6
	p := &path{bytesPerSecond: rate, declaredRate: rate, serve: serveContent}
	p.run(t, func(t *testing.T) {
		stream, expected := p.openStream(t), newContent()
		defer stream.Close()
		measureRate(t, stream, expected, time.Second)
		// As a loss-based flow does, the other traffic keeps the queue long whatever the session sends.
		ctx, stopTraffic := context.WithCancel(t.Context())
		go func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				p.reserveBottleneck(int(max(30*time.Millisecond-p.getQueueDelay(), 0).Seconds() * rate))
			}
		}()
		measureRate(t, stream, expected, 3*time.Second)
		require.InDelta(t, floorFraction*rate, measureRate(t, stream, expected, 2*time.Second), 0.07*rate)
		stopTraffic()
		measureRate(t, stream, expected, 2*time.Second)
		require.Greater(t, measureRate(t, stream, expected, time.Second), 0.9*rate)
	})
}

func TestStallsOfTheReceiverAreNoCongestion(t *testing.T) {
	const rate, period, stall = 12e6, 100 * time.Millisecond, 40 * time.Millisecond
	p := &path{bytesPerSecond: rate, declaredRate: rate, connectionRate: 800e3, serve: serveContent}
	p.getExtraDelay = func(int) time.Duration { return max(stall-time.Duration(time.Now().UnixNano())%period, 0) }
	p.run(t, func(t *testing.T) {
		stream, expected := p.openStream(t), newContent()
		defer stream.Close()
		measureRate(t, stream, expected, time.Second)
		require.Greater(t, measureRate(t, stream, expected, 4*time.Second), 0.9*rate)
	})
}

func TestStalledSubflowDoesNotBlockItsStream(t *testing.T) {
	const rate = 12e6
	var isStalled atomic.Bool
	p := &path{bytesPerSecond: rate, declaredRate: rate, serve: serveContent}
	p.getExtraDelay = func(index int) time.Duration {
		if index == 3 && isStalled.Load() {
			return 3 * time.Second
		}
		return 0
	}
	p.run(t, func(t *testing.T) {
		stream, expected := p.openStream(t), newContent()
		defer stream.Close()
		measureRate(t, stream, expected, time.Second)
		isStalled.Store(true)
		require.Greater(t, measureRate(t, stream, expected, 2*time.Second), 0.9*rate)
		// The held frames now arrive as duplicates.
		require.Greater(t, measureRate(t, stream, expected, 2*time.Second), 0.9*rate)
	})
}

func TestPathFarSlowerThanDeclaredShowsProgress(t *testing.T) {
	p := &path{bytesPerSecond: 125e3, declaredRate: 125e6, connectionRate: 200e3, serve: serveContent}
	p.run(t, func(t *testing.T) {
		stream, expected := p.openStream(t), newContent()
		defer stream.Close()
		measureRate(t, stream, expected, time.Second)
		total := 0.0
		for range 10 {
			rate := measureRate(t, stream, expected, 6*time.Second)
			require.Positive(t, rate)
			total += rate
		}
		require.Greater(t, total/10, 0.8*p.bytesPerSecond)
	})
}

func TestUnreadStreamHoldsOneWindowAndBlocksNoOther(t *testing.T) {
	p := &path{bytesPerSecond: 12e6, declaredRate: 12e6, serve: serveContent}
	p.run(t, func(t *testing.T) {
		unread, other, expected := p.openStream(t), p.openStream(t), newContent()
		defer other.Close()
		measureRate(t, other, expected, 2*time.Second)
		require.Greater(t, measureRate(t, other, expected, time.Second), 11e6)
		unread.session.withLock(func() { assert.EqualValues(t, minStreamWindow, unread.bufferedSize) })
		require.NoError(t, unread.Close())
	})
}

func TestConcurrentStreamsEchoEveryByte(t *testing.T) {
	p := &path{bytesPerSecond: 50e6, getExtraDelay: func(index int) time.Duration { return time.Duration(index%7) * 40 * time.Millisecond }}
	p.serve = func(stream *Stream) {
		header := make([]byte, 8)
		var size int64
		if _, err := io.ReadFull(stream, header); err == nil {
			_, _ = fmt.Sscanf(string(header), "%08d", &size)
			_, _ = io.CopyN(stream, stream, size)
		}
	}
	p.run(t, func(t *testing.T) {
		var streams sync.WaitGroup
		for seed, size := range []int{0, 1, minFrameSize, chunkSize - 8, chunkSize, chunkSize + 1, minStreamWindow + 1, 3 * minStreamWindow} {
			streams.Go(func() {
				expected := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
				stream, err := p.pool.OpenStream(t.Context(), p.route, int64(size))
				if !assert.NoError(t, err) {
					return
				}
				defer stream.Close()
				go func() {
					random := rand.New(rand.NewPCG(uint64(seed), 0))
					for rest := append(fmt.Appendf(nil, "%08d", size), expected...); len(rest) > 0; {
						written, err := stream.Write(rest[:min(len(rest), 1+random.IntN(1<<random.IntN(20)))])
						if rest = rest[written:]; !assert.NoError(t, err) {
							return
						}
					}
				}()
				actual, err := io.ReadAll(stream)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(expected, actual), "the stream of %d bytes differs", size)
			})
		}
		streams.Wait()
		time.Sleep(clientIdleTimeout + time.Second)
		require.Zero(t, p.openCount.Load())
	})
}

func TestBrokenControlSubflowIsAnErrorAndNotTheEnd(t *testing.T) {
	p := &path{bytesPerSecond: 1e6, declaredRate: 1e6, serve: serveContent}
	p.run(t, func(t *testing.T) {
		stream := p.openStream(t)
		defer stream.Close()
		measureRate(t, stream, newContent(), time.Second)
		require.NoError(t, errors.Join(stream.SetReadDeadline(time.Time{}), stream.GetConnection().Close()))
		_, err := io.Copy(io.Discard, stream)
		require.Error(t, err)
		next := p.openStream(t)
		defer next.Close()
		require.Positive(t, measureRate(t, next, newContent(), time.Second))
	})
}

func TestSilentSessionIsReplaced(t *testing.T) {
	var silentCount atomic.Int64
	p := &path{bytesPerSecond: 1e6, declaredRate: 1e6, serve: serveContent}
	p.getExtraDelay = func(index int) time.Duration {
		if int64(index) < silentCount.Load() {
			return time.Minute
		}
		return 0
	}
	p.run(t, func(t *testing.T) {
		stream, expected := p.openStream(t), newContent()
		measureRate(t, stream, expected, time.Second)
		silentCount.Store(p.openCount.Load())
		measureRate(t, stream, expected, 2*time.Second)
		other := p.openStream(t)
		defer other.Close()
		require.NoError(t, stream.Close())
		next := p.openStream(t)
		defer next.Close()
		require.Positive(t, measureRate(t, next, newContent(), time.Second))
	})
}

func TestPoolBoundsItsConnections(t *testing.T) {
	p := &path{connectionRate: 100e3, declaredRate: 100e6, capacity: 10, serve: serveContent}
	p.run(t, func(t *testing.T) {
		stream := p.openStream(t)
		defer stream.Close()
		require.Greater(t, measureRate(t, stream, newContent(), 5*time.Second), 500e3)
		require.EqualValues(t, p.capacity, p.openCount.Load())
	})
}

func TestServerEndsASessionThatBreaksTheProtocol(t *testing.T) {
	encodeFrame := func(id, offset, size int64) []byte {
		return append(message{kind: kindFrame, id: id, offset: offset, size: size}.appendTo(nil), make([]byte, min(size, maxFrameSize))...)
	}
	var twoWindows []byte
	for offset := int64(0); offset < minStreamWindow; offset += maxFrameSize {
		twoWindows = append(append(twoWindows, encodeFrame(1, offset, maxFrameSize)...), encodeFrame(2, offset, maxFrameSize)...)
	}
	for name, test := range map[string]struct {
		subflowIndex    int64
		input           []byte
		expectedMessage string
	}{
		"subflow index":   {maxSubflowIndex + 1, nil, "does not begin a subflow"},
		"frame size":      {1, encodeFrame(1, 0, maxFrameSize+1), "does not have 1 to"},
		"stream window":   {1, encodeFrame(1, minStreamWindow, 1), "exceeds the receiver's window"},
		"session memory":  {1, twoWindows, "exceeds the receiver's window"},
		"stream count":    {1, encodeFrame(maxUnidentifiedStreamCount+1, 0, 1), "beyond the limit"},
		"negative ID":     {1, encodeFrame(-1, 0, 1), "negative"},
		"control subflow": {0, encodeFrame(1, 0, 1), "arrived on subflow 0"},
		"acknowledgement": {0, message{kind: kindAcknowledgement, id: 1, size: 1}.appendTo(nil), "were not sent"},
		"server's kind":   {0, message{kind: kindGrowth}.appendTo(nil), "is unexpected"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, server := net.Pipe()
				defer server.Close()
				hello := message{kind: kindHello, id: test.subflowIndex}.appendTo(make([]byte, len(sessionID{})))
				go func() { _, _ = client.Write(append(hello, test.input...)) }()
				acceptor := NewAcceptor(func() uint64 { return 0 }, func(int64, *Stream) {})
				require.ErrorContains(t, acceptor.ServeSubflow(t.Context(), server, Peer{}), test.expectedMessage)
			})
		})
	}
}

func TestOnlyRepeatedLossInAShortQueueOfACleanPathIsAnOverflow(t *testing.T) {
	for _, test := range []struct {
		quietLossInterval, lossCount int
		queueDelay                   time.Duration
		expected                     bool
	}{
		{1000, 2, 2 * minOverflowDelay, true},
		{10, 2, 2 * minOverflowDelay, false},
		{10, 3, 2 * minOverflowDelay, true},
		{2, 3, 2 * minOverflowDelay, false},
		{1000, 1, 2 * minOverflowDelay, false},
		{1000, 2, minOverflowDelay / 2, false},
		{1000, 2, deepQueueDelay, false},
	} {
		var history lossHistory
		now := time.Now()
		for round := 1; round <= 20; round++ {
			if round%test.quietLossInterval == 0 {
				history.addReport(lossPresent)
			}
			require.False(t, history.endRound(now, false))
		}
		history.roundDelay = test.queueDelay
		history.addQueueDelay(now, test.queueDelay)
		require.False(t, history.endRound(now, false))
		for range test.lossCount {
			history.addReport(lossPresent)
		}
		require.Equal(t, test.expected, history.endRound(now, false), "%+v", test)
	}
}
