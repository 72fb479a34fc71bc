package multipath

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// exhaustedLimits describe a server whose memory other peers hold.
var exhaustedLimits = memoryLimits{maxSessionMemorySize, maxPeerMemorySize, 0}

func TestUnreadStreamBlocksNoOtherWhileMemoryIsExhausted(t *testing.T) {
	p := &path{bytesPerSecond: 6e6, declaredRate: 6e6, limits: &exhaustedLimits}
	p.serve = func(stream *Stream) {
		if stream.id == 1 {
			time.Sleep(10 * time.Minute)
		} else {
			_, _ = io.Copy(stream, stream)
		}
	}
	p.run(t, func(t *testing.T) {
		unread := p.openStream(t)
		defer unread.Close()
		go serveContent(unread)
		stream, err := p.pool.OpenStream(t.Context(), p.route, 1<<30)
		require.NoError(t, err)
		defer stream.Close()
		go serveContent(stream)
		expected := newContent()
		for range 4 {
			require.Positive(t, measureRate(t, stream, expected, 2*time.Second))
		}
	})
}

func TestSessionSurvivesFailedDataSubflowsWhileMemoryIsExhausted(t *testing.T) {
	p := &path{bytesPerSecond: 6e6, declaredRate: 6e6, limits: &exhaustedLimits}
	p.serve = func(stream *Stream) { _, _ = io.Copy(stream, stream) }
	p.run(t, func(t *testing.T) {
		stream, err := p.pool.OpenStream(t.Context(), p.route, 1<<30)
		require.NoError(t, err)
		defer stream.Close()
		go serveContent(stream)
		expected := newContent()
		measureRate(t, stream, expected, time.Second)
		for range 4 {
			var failed net.Conn
			stream.session.withLock(func() { failed = stream.session.dataSubflows[0].connection })
			require.NoError(t, failed.Close())
			measureRate(t, stream, expected, time.Second)
			require.Positive(t, measureRate(t, stream, expected, 2*time.Second))
		}
	})
}

func TestRefusedFramesArriveDespiteReorderingAndFailures(t *testing.T) {
	const streamCount, streamSize = 6, 2 << 20
	for seed := range uint64(8) {
		limit := int64(seed%4) << 20
		p := &path{bytesPerSecond: 50e6, declaredRate: 50e6, limits: &memoryLimits{limit, limit, limit}}
		p.getExtraDelay = func(index int) time.Duration { return time.Duration(index%5) * 30 * time.Millisecond }
		p.serve = func(stream *Stream) {
			for range 8 {
				time.Sleep(time.Duration(stream.id) * 100 * time.Millisecond)
				_, _ = io.CopyN(stream, stream, streamSize/8)
			}
		}
		p.run(t, func(t *testing.T) {
			expected := make([]byte, streamSize)
			_, _ = newContent().Read(expected)
			var streams sync.WaitGroup
			var current *session
			for range streamCount {
				stream, err := p.pool.OpenStream(t.Context(), p.route, streamSize)
				require.NoError(t, err)
				require.NoError(t, stream.SetDeadline(time.Now().Add(time.Minute)))
				current = stream.session
				streams.Go(func() { _, _ = stream.Write(expected) })
				streams.Go(func() {
					defer stream.Close()
					actual, err := io.ReadAll(stream)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(expected, actual), "an echoed stream differs with seed %d", seed)
				})
			}
			random := rand.New(rand.NewPCG(seed, 0))
			for range 10 {
				time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				current.withLock(func() {
					if count := len(current.dataSubflows); count > 0 {
						_ = current.dataSubflows[random.IntN(count)].connection.Close()
					}
				})
			}
			streams.Wait()
		})
	}
}
