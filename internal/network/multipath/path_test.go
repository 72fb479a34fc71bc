package multipath

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const oneWayDelay = 30 * time.Millisecond

// path connects a Pool to an Acceptor in virtual time. The server's direction has a bottleneck.
type path struct {
	// bytesPerSecond is the bottleneck's rate, declaredRate what both ends are told, and connectionRate that of one
	// connection, which stands for the limit that loss sets. 0 is unlimited or unknown.
	bytesPerSecond, declaredRate, connectionRate float64
	// getExtraDelay, if set, delays the reading of what the server has written to the connection with index.
	getExtraDelay func(index int) time.Duration
	serve         func(*Stream)
	capacity      int

	// limits, if set, replace the server's.
	limits *memoryLimits

	acceptor  *Acceptor
	pool      *Pool
	route     Route
	openCount atomic.Int64

	mutex       sync.Mutex
	connections []net.Conn
	idleTime    time.Time
}

func (p *path) run(t *testing.T, test func(t *testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		getRate := func() uint64 { return uint64(p.declaredRate) }
		acceptor := NewAcceptor(getRate, func(_ int64, stream *Stream) {
			defer stream.Close()
			p.serve(stream)
		})
		if p.acceptor = acceptor; p.limits != nil {
			acceptor.limits = *p.limits
		}
		p.pool = NewPool(getRate, func() int { return cmp.Or(p.capacity, 512) })
		ctx, cancel := context.WithCancel(t.Context())
		p.route.Dial = func(context.Context, bool) (net.Conn, error) {
			time.Sleep(4 * oneWayDelay)
			client, server := p.connect()
			p.openCount.Add(1)
			go func() {
				defer p.openCount.Add(-1)
				defer server.Close()
				_ = acceptor.ServeSubflow(ctx, server, Peer{IsIdentified: true})
			}()
			return client, nil
		}
		defer func() {
			cancel()
			p.pool.Close()
			time.Sleep(time.Hour)
			require.Zero(t, p.pool.connectionCount.Load())
			p.pool.mutex.Lock()
			defer p.pool.mutex.Unlock()
			acceptor.mutex.Lock()
			defer acceptor.mutex.Unlock()
			require.Empty(t, p.pool.sessions)
			require.Empty(t, acceptor.sessions)
			require.Zero(t, acceptor.totalUsage.memorySize.Load())
			require.Zero(t, acceptor.totalUsage.streamCount.Load())
		}()
		test(t)
	})
}

// reserveBottleneck returns when size bytes that arrive now have passed it.
func (p *path) reserveBottleneck(size int) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); p.idleTime.Before(now) {
		p.idleTime = now
	}
	p.idleTime = p.idleTime.Add(getDuration(size, p.bytesPerSecond))
	return p.idleTime
}

func (p *path) getQueueDelay() time.Duration { return time.Until(p.reserveBottleneck(0)) }

func getDuration(size int, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

func (p *path) connect() (client, server net.Conn) {
	client, clientSide := net.Pipe()
	server, serverSide := net.Pipe()
	p.mutex.Lock()
	index := len(p.connections)
	p.connections = append(p.connections, client)
	p.mutex.Unlock()
	go forwardBytes(clientSide, serverSide, func(int) time.Time { return time.Now() })
	go forwardBytes(serverSide, clientSide, func(size int) time.Time {
		defer time.Sleep(getDuration(size, p.connectionRate))
		if p.getExtraDelay != nil {
			return p.reserveBottleneck(size).Add(p.getExtraDelay(index))
		}
		return p.reserveBottleneck(size)
	})
	return client, server
}

// forwardBytes delivers each piece of source oneWayDelay after the time that transmit returns.
func forwardBytes(source, destination net.Conn, transmit func(size int) time.Time) {
	type segment struct {
		data        []byte
		arrivalTime time.Time
	}
	segments := make(chan segment, 1024)
	defer close(segments)
	go func() {
		defer destination.Close()
		for next := range segments {
			time.Sleep(time.Until(next.arrivalTime))
			_, _ = destination.Write(next.data)
		}
	}()
	buffer := make([]byte, recordSize)
	for {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		segments <- segment{append([]byte(nil), buffer[:size]...), transmit(size).Add(oneWayDelay)}
	}
}

// openStream sends the first byte, which makes the server accept the stream.
func (p *path) openStream(t *testing.T) *Stream {
	stream, err := p.pool.OpenStream(t.Context(), p.route, 1<<30)
	require.NoError(t, err)
	_, err = stream.Write([]byte{0})
	require.NoError(t, err)
	return stream
}

func newContent() io.Reader { return rand.NewChaCha8([32]byte{}) }

func serveContent(stream *Stream) { _, _ = io.Copy(stream, newContent()) }

// measureRate reads for duration, compares each byte with expected, and returns the bytes per second.
func measureRate(t *testing.T, stream *Stream, expected io.Reader, duration time.Duration) float64 {
	require.NoError(t, stream.SetReadDeadline(time.Now().Add(duration)))
	actualBytes, expectedBytes, totalSize := make([]byte, maxFrameSize), make([]byte, maxFrameSize), 0
	for {
		size, err := stream.Read(actualBytes)
		if timeout := net.Error(nil); errors.As(err, &timeout) && timeout.Timeout() {
			return float64(totalSize) / duration.Seconds()
		}
		require.NoError(t, err)
		_, _ = expected.Read(expectedBytes[:size])
		if string(actualBytes[:size]) != string(expectedBytes[:size]) {
			require.Failf(t, "the stream has wrong bytes", "within %d bytes of offset %d", size, totalSize)
		}
		totalSize += size
	}
}
