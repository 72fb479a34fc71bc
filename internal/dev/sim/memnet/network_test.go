package memnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

const serverAddress = "10.0.0.2:80"

var (
	sites       = []wan.Site{{Name: "a", Host: "10.0.0.1"}, {Name: "b", Host: "10.0.0.2"}}
	requestPath = wan.Path{From: "a", To: "b"}
)

func connectPair(t *testing.T) (network *Network, client, server *endpoint) {
	network = New()
	network.SetConditions(wan.Conditions{Sites: sites})
	bound, err := network.NewHost("server", "b").Listen(serverAddress)
	require.NoError(t, err)
	dialed, err := network.NewHost("client", "a").Dial(t.Context(), serverAddress)
	require.NoError(t, err)
	accepted, err := bound.Accept()
	require.NoError(t, err)
	return network, dialed.(*endpoint), accepted.(*endpoint)
}

func writeText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

// requireReceived reads for at most a minute.
func requireReceived(t *testing.T, connection net.Conn, expectedText string, expectedError error) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Minute)))
	text, err := io.ReadAll(connection)
	require.ErrorIs(t, err, expectedError)
	require.Equal(t, expectedText, string(text))
}

func TestConnectionContract(t *testing.T) {
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		_, client, server := connectPair(t)
		return client, server, func() { client.Close(); server.Close() }, nil
	})
}

func TestCutHoldsBytesAndDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, client, server := connectPair(t)
		network.SetConditions(wan.Conditions{Sites: sites, Cuts: map[wan.Path]bool{requestPath: true}})
		writeText(t, client, "request")
		writeText(t, server, "reply")
		requireReceived(t, server, "", os.ErrDeadlineExceeded)
		requireReceived(t, client, "reply", os.ErrDeadlineExceeded)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := client.host.Dial(ctx, serverAddress)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		network.SetConditions(wan.Conditions{Sites: sites, Delays: map[wan.Path]time.Duration{requestPath: time.Second}})
		closeTime := time.Now()
		client.host.Close()
		requireReceived(t, server, "request", nil)
		require.Equal(t, time.Second, time.Since(closeTime))
	})
}

func TestHeldRequestArrivesAfterClientHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, server := connectPair(t)
		writeText(t, client, "early")
		client.HoldRequests()
		writeText(t, client, "late")
		client.SeverClient()
		requireReceived(t, client, "", syscall.ECONNRESET)
		client.host.Close()
		requireReceived(t, server, "early", os.ErrDeadlineExceeded)
		client.ReleaseRequests()
		requireReceived(t, server, "late", os.ErrDeadlineExceeded)
		writeText(t, server, "lost reply")
	})
}
