package wan

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// startNetwork starts sites "a" and "b" and returns the address of an echo server at "b".
func startNetwork(t *testing.T, bytesPerSecond int64, delay time.Duration) (*Network, Conditions, string) {
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	conditions := Conditions{
		Sites:  []Site{{"a", subnet + "1", bytesPerSecond}, {"b", subnet + "2", 0}},
		Delays: map[Path]time.Duration{{"a", "b"}: delay, {"b", "a"}: delay},
	}
	network := &Network{}
	require.NoError(t, network.SetConditions(t.Context(), conditions))
	listener, err := net.Listen("tcp", subnet+"2:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
	return network, conditions, listener.Addr().String()
}

func openTunnel(t *testing.T, conditions Conditions, address string) (*net.TCPConn, int) {
	connection, err := net.Dial("tcp", net.JoinHostPort(conditions.Sites[0].Host, ProxyPort))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // The body is the tunnel.
	require.NoError(t, err)
	return connection.(*net.TCPConn), response.StatusCode
}

func TestFlowsShareRateAndAreCounted(t *testing.T) {
	const flowCount, flowSize, rate, delay = 4, 1 << 20, 16 << 20, 20 * time.Millisecond
	network, conditions, address := startNetwork(t, rate, delay)
	expected := make([]byte, flowSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	var tunnels []*net.TCPConn
	for range flowCount {
		tunnel, _ := openTunnel(t, conditions, address)
		tunnels = append(tunnels, tunnel)
	}

	start := time.Now()
	var flows errgroup.Group
	for _, tunnel := range tunnels {
		flows.Go(func() error {
			_, _ = tunnel.Write(expected)
			return tunnel.CloseWrite()
		})
		flows.Go(func() error {
			actual, err := io.ReadAll(tunnel)
			if err == nil && !bytes.Equal(expected, actual) {
				err = fmt.Errorf("echo of %d bytes differs from the %d bytes sent", len(actual), len(expected))
			}
			return err
		})
	}
	require.NoError(t, flows.Wait())
	require.GreaterOrEqual(t, time.Since(start), time.Second*flowCount*flowSize/rate+2*delay)
	total := Traffic{flowCount * flowSize, flowCount * flowSize}
	require.Equal(t, map[string]Traffic{"a": total, "b": total}, network.GetTraffic())
}

func TestCutHoldsBytesSilentlyUntilHealed(t *testing.T) {
	network, conditions, address := startNetwork(t, 0, 0)
	tunnel, _ := openTunnel(t, conditions, address)
	cut := conditions
	cut.Cuts = map[Path]bool{{"b", "a"}: true}
	require.NoError(t, network.SetConditions(t.Context(), cut))
	_, err := tunnel.Write([]byte("x"))
	require.NoError(t, err)

	actual := make([]byte, 1)
	require.NoError(t, tunnel.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
	_, err = tunnel.Read(actual)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, network.SetConditions(t.Context(), conditions))
	require.NoError(t, tunnel.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = tunnel.Read(actual)
	require.NoError(t, err)
	require.Equal(t, "x", string(actual))
}

func TestHigherRateReleasesQueuedBytes(t *testing.T) {
	network, conditions, address := startNetwork(t, 1, 0)
	tunnel, _ := openTunnel(t, conditions, address)
	expected := bytes.Repeat([]byte("x"), 3600) // an hour at the first rate
	_, err := tunnel.Write(expected)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return network.GetTraffic()["a"].SentBytes > 0 }, time.Minute, time.Millisecond)

	faster := conditions
	faster.Sites = []Site{{"a", conditions.Sites[0].Host, 1 << 20}, conditions.Sites[1]}
	require.NoError(t, network.SetConditions(t.Context(), faster))
	require.NoError(t, tunnel.SetReadDeadline(time.Now().Add(time.Minute)))
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(tunnel, actual)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestProxyRefusesHostOutsideNetwork(t *testing.T) {
	_, conditions, _ := startNetwork(t, 0, 0)
	outside, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer outside.Close()
	_, statusCode := openTunnel(t, conditions, outside.Addr().String())
	require.Equal(t, http.StatusForbidden, statusCode)
}
