package consensus_test

import (
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus"
)

// startProxy connects each client to address, and closes both connections when forward returns.
func startProxy(t *testing.T, address string, forward func(client, server net.Conn)) (proxyAddress string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardConnection := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer server.Close()
		forward(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	return listener.Addr().String()
}

// startCuttingProxy forwards connections to address, and closes each after maxBytes from its client.
func startCuttingProxy(t *testing.T, address string, maxBytes int64, cutCount *atomic.Int32) (proxyAddress string) {
	return startProxy(t, address, func(client, server net.Conn) {
		go func() {
			if _, err := io.CopyN(server, client, maxBytes); err == nil {
				cutCount.Add(1)
			}
			_ = server.(*net.TCPConn).CloseWrite()
		}()
		_, _ = io.Copy(client, server)
	})
}

func TestInterruptedSnapshotResumes(t *testing.T) {
	t.Parallel()
	var cutCount atomic.Int32
	requireSnapshotThroughProxy(t, func(address string) string { return startCuttingProxy(t, address, 4<<20, &cutCount) })
	require.GreaterOrEqual(t, cutCount.Load(), int32(3))
}

// requireSnapshotThroughProxy resets a core, and requires it to receive 12 MiB of state through the proxy of getProxyAddress.
func requireSnapshotThroughProxy(t *testing.T, getProxyAddress func(coreAddress string) string) {
	c := startCluster(t, 3, 3)
	c.stopSite(2)
	var expected []string
	random := rand.NewChaCha8([32]byte{})
	// 12 MiB exceed the log that a leader retains for any follower.
	for range 96 {
		command := make([]byte, 128<<10)
		_, _ = random.Read(command[1:])
		_, err := c.sites[0].node.Propose(makeContext(t), consensus.Proposal{Group: indexGroup, Command: command})
		require.NoError(t, err)
		expected = append(expected, string(command))
	}
	for _, directory := range c.sites[2].config.Directories {
		emptyDirectory(t, directory)
	}
	c.sites[2].beforeStart = func() {
		address := getProxyAddress(c.sites[2].server.Target.Address)
		c.federation.UpdateSite("site03", func(site *pb.Site) { site.CoreAddress = address })
	}
	c.startSite(2)
	c.waitForMembers([]string{"site01", "site02", "site03"}, nil)
	c.requireCommands(indexGroup, expected)
}

// startSilencingProxy forwards connections to address. The first client that sends maxBytes is disconnected, while its
// connection to address stays open and silent, as after a cut link. isSilent is set until the server closes it.
func startSilencingProxy(t *testing.T, address string, maxBytes int64, isSilent *atomic.Bool) (proxyAddress string) {
	var hasDisconnected atomic.Bool
	return startProxy(t, address, func(client, server net.Conn) {
		go func() { _, _ = io.Copy(client, server) }()
		if _, err := io.CopyN(server, client, maxBytes); err == nil && hasDisconnected.CompareAndSwap(false, true) {
			isSilent.Store(true)
			_ = client.Close()
			_, _ = io.Copy(io.Discard, server)
			isSilent.Store(false)
		}
		_, _ = io.Copy(server, client)
	})
}

func TestSnapshotResumesBesideItsSilentStream(t *testing.T) {
	t.Parallel()
	var isSilent atomic.Bool
	requireSnapshotThroughProxy(t, func(address string) string { return startSilencingProxy(t, address, 4<<20, &isSilent) })
	require.True(t, isSilent.Load(), "the transfer waited for the keepalive of the lost stream")
}
