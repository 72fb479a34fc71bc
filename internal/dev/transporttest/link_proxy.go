package transporttest

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// BlockedReadSize exceeds a handshake, and the control messages of many seconds.
const BlockedReadSize = 16 << 10

// LinkProxy models a congested link towards a core. Replies pass unchanged.
type LinkProxy struct {
	listener     net.Listener
	delay        atomic.Int64
	isBlocking   atomic.Bool
	blockedCount atomic.Int64
}

// SetDelay delays the bytes that arrive from now on.
func (p *LinkProxy) SetDelay(delay time.Duration) { p.delay.Store(int64(delay)) }

// BlockLargeWrites makes each connection deliver nothing more once BlockedReadSize bytes arrive on it together.
func (p *LinkProxy) BlockLargeWrites() { p.isBlocking.Store(true) }

// RefuseNewConnections leaves the open ones unchanged.
func (p *LinkProxy) RefuseNewConnections() { _ = p.listener.Close() }

// HasBlockedConnection reports whether BlockLargeWrites has taken effect.
func (p *LinkProxy) HasBlockedConnection() bool { return p.blockedCount.Load() > 0 }

// NewLinkProxy replaces the address of core in the registry by that of a proxy.
func (f *Federation) NewLinkProxy(core *Server) *LinkProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	p := &LinkProxy{listener: listener}
	var tasks sync.WaitGroup
	f.t.Cleanup(func() {
		_ = listener.Close()
		tasks.Wait()
	})
	tasks.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			tasks.Go(func() { f.forwardConnection(p, client, core.Target.Address) })
		}
	})
	f.UpdateSite(core.Target.Peer.Site, func(site *pb.Site) { site.CoreAddress = listener.Addr().String() })
	return p
}

// forwardConnection returns once the server has closed its side, or the test has ended.
func (f *Federation) forwardConnection(p *LinkProxy, client net.Conn, address string) {
	defer client.Close()
	server, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 4*BlockedReadSize); ; {
			size, err := client.Read(buffer)
			if err != nil {
				return
			}
			if size >= BlockedReadSize && p.isBlocking.Load() {
				p.blockedCount.Add(1)
				_, _ = io.Copy(io.Discard, client)
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now().Add(time.Duration(p.delay.Load()))}
		}
	}()
	go func() {
		defer server.Close()
		for next := range chunks {
			_ = timing.Sleep(f.t.Context(), time.Until(next.dueTime))
			_, _ = server.Write(next.data) // The copy in the other direction fails too.
		}
	}()
	defer context.AfterFunc(f.t.Context(), func() { _ = server.Close() })()
	_, _ = io.Copy(client, server)
}
