package multipath

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestServerBoundsUnreadBytesAndLosesNone(t *testing.T) {
	const streamCount, streamSize, limit, unlimited = 12, 3 << 20, 4 << 20, 1 << 40
	for name, limits := range map[string]memoryLimits{
		"session": {limit, unlimited, unlimited}, "peer": {unlimited, limit, unlimited}, "total": {unlimited, unlimited, limit},
	} {
		t.Run(name, func(t *testing.T) {
			p := &path{declaredRate: 50e6, limits: &limits}
			p.serve = func(stream *Stream) {
				time.Sleep(10 * time.Second)
				_, _ = io.CopyN(stream, stream, streamSize)
			}
			p.run(t, func(t *testing.T) {
				expected := make([]byte, streamSize)
				_, _ = newContent().Read(expected)
				var streams sync.WaitGroup
				for range streamCount {
					stream, err := p.pool.OpenStream(t.Context(), p.route, streamSize)
					require.NoError(t, err)
					streams.Go(func() { _, _ = stream.Write(expected) })
					streams.Go(func() {
						defer stream.Close()
						actual, err := io.ReadAll(stream)
						assert.NoError(t, err)
						assert.True(t, string(expected) == string(actual), "an echoed stream differs")
					})
				}
				time.Sleep(5 * time.Second)
				assert.InDelta(t, limit, p.acceptor.totalUsage.memorySize.Load(), streamCount*maxFrameSize)
				streams.Wait()
			})
		})
	}
}

func TestServerBoundsUnacknowledgedBytes(t *testing.T) {
	const limit = 1 << 20
	p := &path{bytesPerSecond: 100e6, declaredRate: 100e6, serve: serveContent, limits: &memoryLimits{limit, limit, limit}}
	p.run(t, func(t *testing.T) {
		stream, expected := p.openStream(t), newContent()
		defer stream.Close()
		for range 10 {
			require.Positive(t, measureRate(t, stream, expected, 300*time.Millisecond))
			require.LessOrEqual(t, p.acceptor.totalUsage.memorySize.Load(), int64(limit+chunkSize))
		}
	})
}

func TestServerBoundsTheStreamsOfEachPeerAndOfAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var acceptedCount atomic.Int64
		acceptor := NewAcceptor(func() uint64 { return 0 }, func(int64, *Stream) { acceptedCount.Add(1) })
		var sessionCount byte
		canOpenStreams := func(peerName string, count int64) bool {
			client, server := net.Pipe()
			sessionCount++
			id, result := sessionID{sessionCount}, make(chan error, 1)
			go func() { result <- acceptor.ServeSubflow(t.Context(), server, Peer{peerName, true}) }()
			go func() { _, _ = io.Copy(io.Discard, client) }()
			_, _ = client.Write(message{kind: kindCredit, id: count}.appendTo(message{kind: kindHello}.appendTo(id[:])))
			synctest.Wait()
			require.Empty(t, result)
			return acceptedCount.Swap(0) == count
		}
		for _, name := range []string{"first", "second"} {
			require.True(t, canOpenStreams(name, maxPeerStreamCount/2))
			require.True(t, canOpenStreams(name, maxPeerStreamCount/2))
			require.False(t, canOpenStreams(name, 1))
		}
		require.True(t, canOpenStreams("third", reservedStreamCount))
		require.False(t, canOpenStreams("third", 1))
	})
}

func TestStreamBeyondThePeersLimitEndsAlone(t *testing.T) {
	p := &path{bytesPerSecond: 6e6, declaredRate: 6e6, serve: serveContent}
	p.run(t, func(t *testing.T) {
		stream, expected := p.openStream(t), newContent()
		defer stream.Close()
		measureRate(t, stream, expected, time.Second)
		addOtherStreams := func(count int64) {
			p.acceptor.mutex.Lock()
			defer p.acceptor.mutex.Unlock()
			for _, held := range p.acceptor.peerUsages {
				held.streamCount.Add(count)
			}
		}
		addOtherStreams(maxPeerStreamCount)
		refused := p.openStream(t)
		_, err := refused.Read(make([]byte, 1))
		require.Equal(t, io.EOF, err)
		require.NoError(t, refused.Close())
		require.Positive(t, measureRate(t, stream, expected, time.Second))
		addOtherStreams(-maxPeerStreamCount)
		later := p.openStream(t)
		defer later.Close()
		require.Positive(t, measureRate(t, later, newContent(), time.Second))
	})
}

func TestSessionSurvivesFailedDataSubflows(t *testing.T) {
	for name, capacity := range map[string]int{"one of many": 0, "the only one": 2} {
		t.Run(name, func(t *testing.T) {
			const rate = 6e6
			p := &path{bytesPerSecond: rate, declaredRate: rate, capacity: capacity}
			p.serve = func(stream *Stream) { _, _ = io.Copy(stream, stream) }
			p.run(t, func(t *testing.T) {
				stream, err := p.pool.OpenStream(t.Context(), p.route, 1<<30)
				require.NoError(t, err)
				defer stream.Close()
				go serveContent(stream)
				expected := newContent()
				measureRate(t, stream, expected, time.Second)
				openCount := p.openCount.Load()
				for range 4 {
					var failed net.Conn
					stream.session.withLock(func() { failed = stream.session.dataSubflows[0].connection })
					require.NoError(t, failed.Close())
					require.Greater(t, measureRate(t, stream, expected, 3*time.Second), rate/2)
				}
				require.GreaterOrEqual(t, p.openCount.Load(), openCount)
			})
		})
	}
}

func TestWindowShrinksBehindASlowReader(t *testing.T) {
	p := &path{bytesPerSecond: 60e6, declaredRate: 60e6, serve: serveContent}
	p.run(t, func(t *testing.T) {
		stream, buffer := p.openStream(t), make([]byte, 1<<20)
		defer stream.Close()
		for range 100 {
			_, err := io.ReadFull(stream, buffer)
			require.NoError(t, err)
			time.Sleep(40 * time.Millisecond)
		}
		stream.session.withLock(func() { assert.Less(t, stream.bufferedSize, int64(3*minStreamWindow)) })
	})
}
