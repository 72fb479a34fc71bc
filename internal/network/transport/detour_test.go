package transport_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/relay"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const storeAddress, gatewayAddress, proxyAddress = "store.test:7402", "gateway.test:443", "proxy.test:3128"

// namedNetwork connects the names of a test to its servers on loopback, and refuses all others.
type namedNetwork struct {
	host.Network
	addresses map[string]string
	// openAddresses are those that the firewall permits, or nil for all.
	openAddresses []string
}

func (n namedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n.addresses[address] == "" || n.openAddresses != nil && !slices.Contains(n.openAddresses, address) {
		return nil, syscall.ECONNREFUSED
	}
	return (&net.Dialer{}).DialContext(ctx, "tcp", n.addresses[address])
}

type storeTable struct{ pb.StorageMaintenanceClient }

func (storeTable) GetStorageSites(context.Context, *pb.Empty, ...grpc.CallOption) (*pb.StorageSites, error) {
	return &pb.StorageSites{Sites: []*pb.StorageSite{{Stores: []*pb.StorageStore{{Address: storeAddress}}}}}, nil
}

// campus has a store at site01, a gateway on port 443 at site02, and a proxy.
type campus struct {
	*transporttest.Federation
	addresses map[string]string
	// proxyPort, if set, is the only one to which the proxy connects.
	proxyPort    string
	connectCount atomic.Int64
}

func newCampus(t *testing.T, proxyPort string) *campus {
	c := &campus{Federation: newMultipathFederation(t), proxyPort: proxyPort}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	store := startEchoServer(c.Federation, storeNode, nil)
	gateway := c.NewServer(principal.Principal{Site: "site02", Role: principal.RoleGateway, Name: "gateway"})
	c.addresses = map[string]string{
		storeAddress: store.Target.Address, "unlisted.test:7402": store.Target.Address,
		gatewayAddress: gateway.Target.Address, proxyAddress: listener.Addr().String(),
	}
	gateway.SetForwarder(relay.NewForwarder(c.Trust, c.getProxy(nil), storeTable{}))
	gateway.Start()
	c.UpdateSite("site02", func(site *pb.Site) { site.GatewayAddresses = []string{gatewayAddress} })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go c.serveConnect(client)
		}
	}()
	for _, name := range []string{"HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"} {
		t.Setenv(name, "")
	}
	return c
}

func (c *campus) getProxy(openAddresses []string) transport.Proxy {
	return transport.Proxy{Host: host.Host{Network: namedNetwork{addresses: c.addresses, openAddresses: openAddresses}}}
}

func (c *campus) serveConnect(client net.Conn) {
	defer client.Close()
	request, err := http.ReadRequest(bufio.NewReader(client))
	if err != nil {
		return
	}
	c.connectCount.Add(1)
	server, err := c.getProxy(nil).Dial(context.Background(), request.Host)
	if err == nil {
		defer server.Close()
	}
	if err != nil || !strings.HasSuffix(request.Host, c.proxyPort) {
		_, _ = io.WriteString(client, "HTTP/1.1 403 Forbidden\r\n\r\n")
		return
	}
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(server, client) }()
	_, _ = io.Copy(client, server)
}

// echoBytes sends a large request to the store at address, as subject behind a firewall.
func (c *campus) echoBytes(t *testing.T, subject principal.Principal, address string, openAddresses ...string) error {
	dialer, data := transport.NewDialer(c.NewCredentials(subject), c.Trust, c.getProxy(openAddresses)), generateBytes(largeSize)
	defer dialer.Close()
	echoed, err := readResponse(t.Context(), dialer, transport.Target{Address: address, Peer: storeNode}, http.MethodPost, "/echo", bytes.NewReader(data), largeSize)
	require.True(t, err != nil || bytes.Equal(data, echoed))
	return err
}

func TestHTTPSProxyIsUsedWhereDirectConnectionsFail(t *testing.T) {
	c := newCampus(t, "")
	require.Error(t, c.echoBytes(t, alice, storeAddress, proxyAddress))
	for _, value := range []string{"http://" + proxyAddress, proxyAddress} {
		t.Setenv("HTTPS_PROXY", value)
		require.NoError(t, c.echoBytes(t, alice, storeAddress, proxyAddress))
	}
	require.Error(t, c.echoBytes(t, principal.Principal{Site: "site02", Role: principal.RoleStore, Name: "store"}, storeAddress, proxyAddress))
	t.Setenv("NO_PROXY", ".test")
	require.Error(t, c.echoBytes(t, alice, storeAddress, proxyAddress))
}

func TestUnusableHTTPSProxyIsHarmlessAndNamedInErrors(t *testing.T) {
	c := newCampus(t, "")
	t.Setenv("HTTPS_PROXY", "socks5://user:secret@"+proxyAddress)
	require.NoError(t, c.echoBytes(t, alice, storeAddress))
	err := c.echoBytes(t, alice, storeAddress, proxyAddress)
	require.ErrorContains(t, err, `HTTPS_PROXY has the scheme "socks5"`)
	require.NotContains(t, err.Error(), "secret")
}

func TestGatewayForwardsBehindAProxyThatPermitsOnlyPort443(t *testing.T) {
	c := newCampus(t, ":443")
	t.Setenv("HTTPS_PROXY", "http://"+proxyAddress)
	require.NoError(t, c.echoBytes(t, alice, storeAddress, proxyAddress))
	require.Positive(t, c.connectCount.Load())
}

func TestGatewayForwardsOnlyItsOwnSiteAndOnlyToNodes(t *testing.T) {
	c := newCampus(t, "")
	require.NoError(t, c.echoBytes(t, alice, storeAddress, gatewayAddress))
	require.ErrorContains(t, c.echoBytes(t, alice, "unlisted.test:7402", gatewayAddress), "is not the address of a node")

	for subject, expectedMessage := range map[principal.Principal]string{
		{Site: "site01", Role: principal.RoleUser, Name: "bob"}:    "forwards no connection",
		{Site: "site02", Role: principal.RoleStore, Name: "store"}: "is refused",
	} {
		dialer := transport.NewDialer(c.NewCredentials(subject), c.Trust, c.getProxy(nil))
		_, err := transport.DialThroughGateway(dialer, t.Context(), transport.GetGatewayTargets(c.GetSite("site02"))[0], storeAddress)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestRevocationEndsAForwardedConnection(t *testing.T) {
	c := newCampus(t, "")
	dialer := transport.NewDialer(c.NewCredentials(alice), c.Trust, c.getProxy(nil))
	defer dialer.Close()
	raw, err := transport.DialThroughGateway(dialer, t.Context(), transport.GetGatewayTargets(c.GetSite("site02"))[0], storeAddress)
	require.NoError(t, err)
	defer raw.Close()
	// After a handshake, the store keeps an idle connection for minutes.
	connection := tls.Client(raw, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The test started the store.
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	require.NoError(t, connection.HandshakeContext(t.Context()))
	c.UpdateSite("site02", func(site *pb.Site) {
		site.Revocations = append(site.Revocations, &pb.CredentialRevocation{Role: string(alice.Role), Name: alice.Name, MinGeneration: 1})
	})
	_, err = connection.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
