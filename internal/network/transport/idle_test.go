package transport_test

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/relay"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// virtualSites runs servers and dialers in virtual time.
type virtualSites struct {
	*transporttest.Federation
	t       *testing.T
	network *memnet.Network
	open    sync.Map
}

func runVirtualSites(t *testing.T, test func(*testing.T, *virtualSites)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // All goroutines of the bubble must end.
		test(t, &virtualSites{Federation: newMultipathFederation(t), t: t, network: memnet.New()})
	})
}

func (s *virtualSites) newProxy(name string) transport.Proxy {
	return transport.Proxy{Host: host.Host{Network: trackedNetwork{s.network.NewHost(name, ""), &s.open}}}
}

func (s *virtualSites) startServer(subject principal.Principal, address string, forwarder *transport.Forwarder) transport.Target {
	listener, err := s.newProxy(address).Host.Listen(address)
	require.NoError(s.t, err)
	server := transport.NewServer(s.NewCredentials(subject), s.Trust, slog.New(slog.DiscardHandler))
	server.SetForwarder(forwarder)
	server.HandleBulk("GET /slow", func(http.ResponseWriter, *http.Request) error {
		time.Sleep(100 * time.Millisecond)
		return nil
	})
	server.HandleBulk("GET /minute", func(response http.ResponseWriter, _ *http.Request) error {
		for range 600 {
			_, _ = response.Write([]byte{0})
			response.(http.Flusher).Flush()
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	go func() { _ = server.Serve(s.t.Context(), listener) }()
	return transport.Target{Address: address, Peer: subject}
}

func (s *virtualSites) newDialer(subject principal.Principal) *transport.Dialer {
	dialer := transport.NewDialer(s.NewCredentials(subject), s.Trust, s.newProxy(subject.Name))
	s.t.Cleanup(func() { _ = dialer.Close() })
	return dialer
}

// trackedNetwork enters the connections that it dials in open.
type trackedNetwork struct {
	host.Network
	open *sync.Map
}

type trackedConnection struct {
	net.Conn
	open *sync.Map
	// isDropped discards what is written.
	isDropped atomic.Bool
}

func (n trackedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	tracked := &trackedConnection{Conn: connection, open: n.open}
	n.open.Store(tracked, true)
	return tracked, nil
}

func (c *trackedConnection) Write(p []byte) (int, error) {
	if c.isDropped.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *trackedConnection) Close() error {
	c.open.Delete(c)
	return c.Conn.Close()
}

func (s *virtualSites) listConnections() (connections []*trackedConnection) {
	for connection := range s.open.Range {
		connections = append(connections, connection.(*trackedConnection))
	}
	return connections
}

func sendSlowRequest(ctx context.Context, dialer *transport.Dialer, target transport.Target) error {
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	_, err := readResponse(ctx, dialer, target, http.MethodGet, "/slow", nil, 0)
	return err
}

func TestAgentClosesIdleConnectionsToOtherSitesEarly(t *testing.T) {
	for subject, expectedCount := range map[principal.Principal]int{
		{Site: "site02", Role: principal.RoleAgent, Name: "far"}:  0,
		{Site: "site01", Role: principal.RoleAgent, Name: "near"}: 2,
		alice: 2,
	} {
		runVirtualSites(t, func(t *testing.T, sites *virtualSites) {
			target, dialer := sites.startServer(storeNode, "10.0.0.1:7402", nil), sites.newDialer(subject)
			for range 2 {
				require.NoError(t, sendSlowRequest(t.Context(), dialer, target))
				require.NoError(t, sendSlowRequest(transport.WithTransferSize(t.Context(), largeSize), dialer, target))
				connection, err := dialer.GetConnection(target, "")
				require.NoError(t, err)
				_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
				require.NoError(t, err)
				time.Sleep(15 * time.Second)
				require.Len(t, sites.listConnections(), expectedCount, "%s", subject)
			}
		})
	}
}

func TestOneUnansweredRequestClosesTheIdleConnections(t *testing.T) {
	runVirtualSites(t, func(t *testing.T, sites *virtualSites) {
		target, dialer := sites.startServer(storeNode, "10.0.0.1:7402", nil), sites.newDialer(alice)
		var requests sync.WaitGroup
		for range 16 {
			requests.Go(func() { assert.NoError(t, sendSlowRequest(t.Context(), dialer, target)) })
		}
		requests.Wait()
		require.Len(t, sites.listConnections(), 16)
		for _, connection := range sites.listConnections() {
			connection.isDropped.Store(true)
		}
		require.Error(t, sendSlowRequest(t.Context(), dialer, target))
		require.NoError(t, sendSlowRequest(t.Context(), dialer, target))
	})
}

func TestDirectRouteToOneSiteLeavesTheDetoursToOthers(t *testing.T) {
	const openAddress, blockedAddress, forwarderAddress = "10.0.0.1:7402", "10.0.0.3:7402", "10.0.0.2:443"
	runVirtualSites(t, func(t *testing.T, sites *virtualSites) {
		sites.UpdateSite("site01", func(site *pb.Site) { site.CoreAddress = blockedAddress })
		sites.UpdateSite("site02", func(site *pb.Site) { site.GatewayAddresses = []string{forwarderAddress} })
		gateway := principal.Principal{Site: "site02", Role: principal.RoleGateway, Name: "gateway"}
		sites.startServer(gateway, forwarderAddress, relay.NewForwarder(sites.Trust, sites.newProxy("gateway"), nil))
		sites.network.SetFirewall(func(source *memnet.Host, address string) bool {
			return source.Name == alice.Name && address == blockedAddress
		})
		dialer, blocked := sites.newDialer(alice), sites.startServer(storeNode, blockedAddress, nil)
		require.NoError(t, sendSlowRequest(t.Context(), dialer, sites.startServer(storeNode, openAddress, nil)))
		require.NoError(t, sendSlowRequest(t.Context(), dialer, blocked))
		start := time.Now()
		require.NoError(t, dialer.CheckAddress(t.Context(), blocked))
		require.Less(t, time.Since(start), 100*time.Millisecond)
	})
}

// serveProxy passes at most maxClientCount connections at once to the address of their CONNECT. Others wait.
func (s *virtualSites) serveProxy(address string, maxClientCount int) {
	machine, slots := s.network.NewHost("proxy", ""), make(chan struct{}, maxClientCount)
	listener, err := machine.Listen(address)
	require.NoError(s.t, err)
	context.AfterFunc(s.t.Context(), machine.Close)
	serveClient := func(client net.Conn) {
		slots <- struct{}{}
		defer func() { _, _ = <-slots, client.Close() }()
		request, err := http.ReadRequest(bufio.NewReader(client))
		if err != nil {
			return
		}
		if server, err := machine.Dial(s.t.Context(), request.Host); err == nil {
			_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(server, client)
			_ = server.Close()
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serveClient(client)
		}
	}()
}

func TestSessionThatFillsAProxyLeavesRoomForOtherRequests(t *testing.T) {
	runVirtualSites(t, func(t *testing.T, sites *virtualSites) {
		const maxClientCount = 16
		sites.serveProxy("10.0.0.2:3128", maxClientCount)
		proxy, err := transport.ParseProxy("http://10.0.0.2:3128", nil)
		require.NoError(t, err)
		proxy.Host = sites.newProxy(alice.Name).Host
		dialer, target := transport.NewDialer(sites.NewCredentials(alice), sites.Trust, proxy), sites.startServer(storeNode, "10.0.0.1:7402", nil)
		defer dialer.Close()
		var download sync.WaitGroup
		download.Go(func() {
			body, err := readResponse(transport.WithTransferSize(t.Context(), 1<<30), dialer, target, http.MethodGet, "/minute", nil, 0)
			assert.NoError(t, err)
			assert.Len(t, body, 600)
		})
		time.Sleep(time.Second)
		require.Greater(t, len(sites.listConnections()), maxClientCount)
		require.NoError(t, sendSlowRequest(t.Context(), dialer, target))
		download.Wait()
	})
}
