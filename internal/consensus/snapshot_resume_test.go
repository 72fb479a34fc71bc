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

// startCuttingProxy forwards connections to address, and closes each after maxBytes from its client.
func startCuttingProxy(t *testing.T, address string, maxBytes int64, cutCount *atomic.Int32) (proxyAddress string) {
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
		go func() {
			if _, err := io.CopyN(server, client, maxBytes); err == nil {
				cutCount.Add(1)
			}
			_ = server.(*net.TCPConn).CloseWrite()
		}()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	return listener.Addr().String()
}

func TestInterruptedSnapshotResumes(t *testing.T) {
	t.Parallel()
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
	var cutCount atomic.Int32
	c.sites[2].beforeStart = func() {
		address := startCuttingProxy(t, c.sites[2].server.Target.Address, 4<<20, &cutCount)
		c.federation.UpdateSite("site03", func(site *pb.Site) { site.CoreAddress = address })
	}
	c.startSite(2)
	c.waitForMembers([]string{"site01", "site02", "site03"}, nil)
	c.requireCommands(indexGroup, expected)
	require.GreaterOrEqual(t, cutCount.Load(), int32(3))
}
