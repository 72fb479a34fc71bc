package transport_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const largeSize = 3 << 20

func newMultipathFederation(t *testing.T) *transporttest.Federation {
	federation := transporttest.NewFederation(t, "site01", "site02")
	registry := proto.CloneOf(federation.Trust.GetRegistry())
	registry.Version, registry.FederationVersion = registry.Version+1, version.V4
	federation.Trust.Update(registry)
	return federation
}

// handleKind answers whether the request is the only one of its connection, as on a stream of a session.
func handleKind(server *transporttest.Server) {
	server.HandleBulk("GET /kind", func(response http.ResponseWriter, request *http.Request) error {
		_, err := io.WriteString(response, map[bool]string{true: "stream", false: "connection"}[request.Close])
		return err
	})
}

func TestLargeRequestsBetweenSitesUseASession(t *testing.T) {
	federation, data := newMultipathFederation(t), generateBytes(largeSize)
	for _, subject := range []principal.Principal{storeNode, agentNode} {
		server := startEchoServer(federation, subject, handleKind)
		remote, local := federation.NewDialer(alice), federation.NewDialer(principal.Principal{Site: "site01", Role: principal.RoleUser, Name: "bob"})
		for _, test := range []struct {
			dialer       *transport.Dialer
			size         uint64
			expectedKind string
		}{{remote, largeSize, "stream"}, {remote, 256 << 10, "connection"}, {local, largeSize, "connection"}} {
			kind, err := readResponse(transport.WithTransferSize(t.Context(), test.size), test.dialer, server.Target, http.MethodGet, "/kind", nil, 0)
			require.NoError(t, err)
			require.Equal(t, test.expectedKind, string(kind))
		}
		var requests sync.WaitGroup
		for range 8 {
			requests.Go(func() {
				echoed, err := readResponse(t.Context(), remote, server.Target, http.MethodPost, "/echo", io.MultiReader(bytes.NewReader(data)), largeSize)
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(data, echoed))
			})
		}
		requests.Wait()
	}
}

func TestErrorsKeepTheirCodesInASession(t *testing.T) {
	federation, data := newMultipathFederation(t), generateBytes(8*largeSize)
	server := startEchoServer(federation, storeNode, func(server *transporttest.Server) {
		server.HandleBulk("POST /refuse", func(http.ResponseWriter, *http.Request) error { return errcode.New(errcode.Conflict, "refused") })
		server.HandleBulk("GET /abort", func(response http.ResponseWriter, _ *http.Request) error {
			_, _ = response.Write(data[:largeSize])
			return errcode.New(errcode.Corrupt, "damaged")
		})
	})
	dialer, ctx := federation.NewDialer(alice), transport.WithTransferSize(t.Context(), largeSize)
	_, err := readResponse(ctx, dialer, server.Target, http.MethodPost, "/refuse", io.MultiReader(bytes.NewReader(data)), int64(len(data)))
	require.Equal(t, errcode.Conflict, errcode.Get(err), err)

	received, err := readResponse(ctx, dialer, server.Target, http.MethodGet, "/abort", nil, 0)
	require.Equal(t, errcode.Unavailable, errcode.Get(err), err)
	require.True(t, bytes.Equal(data[:largeSize], received))

	authority, err := identity.NewAuthority("site02")
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(alice, identity.CertificateLifetime)
	require.NoError(t, err)
	foreign := transport.NewDialer(credentials, federation.Trust, transport.Proxy{})
	defer foreign.Close()
	_, err = readResponse(ctx, foreign, server.Target, http.MethodGet, "/abort", nil, 0)
	require.Equal(t, errcode.Denied, errcode.Get(err), err)

	server.Stop()
	_, err = readResponse(ctx, dialer, server.Target, http.MethodGet, "/abort", nil, 0)
	require.Equal(t, errcode.Unavailable, errcode.Get(err), err)
}

func TestOnlySiteNodesMakeCallsInASession(t *testing.T) {
	federation := newMultipathFederation(t)
	server := startEchoServer(federation, storeNode, nil)
	for subject, expectedCode := range map[principal.Principal]errcode.Code{
		{Site: "site02", Role: principal.RoleStore, Name: "store"}: errcode.OK, alice: errcode.Unavailable,
	} {
		connection, err := federation.NewDialer(subject).GetMultipathConnection(server.Target, "")
		require.NoError(t, err)
		_, err = pb.NewMembershipClient(connection).GetPublisher(t.Context(), &pb.Empty{})
		require.Equal(t, expectedCode, errcode.Get(errcode.FromRPC(err)), err)
	}
}

// A core that returns with an old registry needs the snapshots of a site that has joined meanwhile.
func TestCallsInASessionStartToWorkOnceTheServerKnowsTheSite(t *testing.T) {
	federation := newMultipathFederation(t)
	server := startEchoServer(federation, storeNode, nil)
	currentRegistry := proto.CloneOf(federation.Trust.GetRegistry())
	credentials := federation.NewCredentials(principal.Principal{Site: "site02", Role: principal.RoleStore, Name: "store"})
	dialer := transport.NewDialer(credentials, identity.NewTrust(proto.CloneOf(currentRegistry)), transport.Proxy{})
	defer dialer.Close()
	oldRegistry := proto.CloneOf(currentRegistry)
	oldRegistry.Version, oldRegistry.Sites = oldRegistry.Version+1, oldRegistry.Sites[:1]
	federation.Trust.Update(oldRegistry)
	connection, err := dialer.GetMultipathConnection(server.Target, "")
	require.NoError(t, err)
	callServer := func() error {
		_, err := pb.NewMembershipClient(connection).GetPublisher(t.Context(), &pb.Empty{})
		return err
	}
	require.Error(t, callServer())

	currentRegistry.Version += 2
	federation.Trust.Update(currentRegistry)
	require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, callServer()) }, 30*time.Second, 10*time.Millisecond)
}

func TestLargeRequestReachesAServerWithoutSessions(t *testing.T) {
	federation, data := newMultipathFederation(t), generateBytes(largeSize)
	// This is the only protocol that a server of 6960906 shares with such a request.
	const oldProtocol = "http/1.1;fedstore=3"
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		Certificates: []tls.Certificate{*federation.NewCredentials(agentNode).GetTLSCertificate()}, NextProtos: []string{oldProtocol},
	})
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		received, _ := io.ReadAll(request.Body)
		_, _ = response.Write(received)
	})}
	go func() { _ = server.Serve(plainListener{listener}) }()
	defer server.Close()
	dialer, target := federation.NewDialer(alice), transport.Target{Address: listener.Addr().String(), Peer: agentNode}
	for range 2 {
		echoed, err := readResponse(t.Context(), dialer, target, http.MethodPost, "/echo", io.MultiReader(bytes.NewReader(data)), largeSize)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, echoed))
	}
}

// plainListener hides TLS from net/http, which would refuse a protocol with a version.
type plainListener struct{ net.Listener }

func (l plainListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return struct{ net.Conn }{connection}, err
}

func TestSessionsLeaveHalfOfAGatewaysConnections(t *testing.T) {
	const capacity, clientCount = 400, 8
	federation, data := newMultipathFederation(t), generateBytes(4*largeSize)
	gateway := federation.NewServer(principal.Principal{Site: "site01", Role: principal.RoleGateway, Name: "gateway"})
	gateway.SetConnectionCapacity(capacity)
	gateway.Start()
	agent := startEchoServer(federation, agentNode, nil)
	// With the 33 connections that it asks for, each client would take a sixth of the gateway's capacity.
	for range clientCount {
		echoed, err := readResponse(t.Context(), federation.NewDialer(alice), agent.Target, http.MethodPost, "/echo", bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, echoed))
	}
	require.Empty(t, gateway.ListWarnings())
}
