package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

var (
	storeNode = principal.Principal{Site: "site01", Role: principal.RoleStore, Name: "store"}
	agentNode = principal.Principal{Site: "site01", Role: principal.RoleAgent, Name: "lab.one"}
	alice     = principal.Principal{Site: "site02", Role: principal.RoleUser, Name: "alice"}
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

// whoService reports the caller in GetPublisher, which requires a user or a store. ReturnSite
// checks nothing itself.
type whoService struct {
	pb.UnimplementedMembershipServer
}

func (whoService) GetPublisher(ctx context.Context, _ *pb.Empty) (*pb.Publisher, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleUser, principal.RoleStore)
	return &pb.Publisher{Owner: caller.GetAddress()}, err
}

func (whoService) ReturnSite(context.Context, *pb.Empty) (*pb.SiteRegistry, error) {
	return &pb.SiteRegistry{}, nil
}

func startEchoServer(federation *transporttest.Federation, principal principal.Principal, register func(*transporttest.Server)) *transporttest.Server {
	server := federation.NewServer(principal)
	pb.RegisterMembershipServer(server, whoService{})
	server.HandleBulk("POST /echo", func(response http.ResponseWriter, request *http.Request) error {
		data, err := io.ReadAll(request.Body)
		if err == nil {
			_, err = response.Write(data)
		}
		return err
	})
	server.HandleBulk("GET /address", func(response http.ResponseWriter, request *http.Request) error {
		_, err := fmt.Fprintf(response, "%8192s", request.RemoteAddr) // Long enough to be chunked.
		return err
	})
	if register != nil {
		register(server)
	}
	server.Start()
	return server
}

func readResponse(ctx context.Context, dialer *transport.Dialer, target transport.Target, method, path string, body io.Reader, size int64) ([]byte, error) {
	response, err := dialer.DoBulk(ctx, target, method, path, body, size)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	return io.ReadAll(response)
}

func newClient(t testing.TB, dialer *transport.Dialer, target transport.Target) pb.MembershipClient {
	connection, err := dialer.GetConnection(target, "")
	require.NoError(t, err)
	return pb.NewMembershipClient(connection)
}

func TestBulkRoundTrip(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	dialer := federation.NewDialer(alice)
	for _, subject := range []principal.Principal{storeNode, agentNode} {
		target := startEchoServer(federation, subject, nil).Target
		for _, size := range []int{0, 1, 16 << 10, 16<<10 + 1, 256<<10 - 1, 256 << 10, 256<<10 + 1, 5<<20 + 3} {
			expected := generateBytes(size)
			for _, declaredSize := range []int64{int64(size), -1} {
				for _, body := range []io.Reader{bytes.NewReader(expected), iotest.HalfReader(bytes.NewReader(expected))} {
					actual, err := readResponse(t.Context(), dialer, target, "POST", "/echo", body, declaredSize)
					require.NoError(t, err)
					require.True(t, bytes.Equal(expected, actual), "%s, size %d, declared %d", subject, size, declaredSize)
				}
			}
		}
	}
}

// A caller detects a silent server by the duration of Read.
func TestBulkReadReturnsBeforeItsChunkEnds(t *testing.T) {
	const chunkSize = 512 << 10
	federation := transporttest.NewFederation(t, "site01", "site02")
	target := startEchoServer(federation, storeNode, func(server *transporttest.Server) {
		server.HandleBulk("GET /half", func(response http.ResponseWriter, _ *http.Request) error {
			connection, _, err := http.NewResponseController(response).Hijack()
			if err == nil {
				t.Cleanup(func() { _ = connection.Close() })
				_, err = fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s", chunkSize, generateBytes(chunkSize/2))
			}
			return err
		})
	}).Target
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	response, err := federation.NewDialer(alice).DoBulk(ctx, target, "GET", "/half", nil, 0)
	require.NoError(t, err)
	defer response.Close()
	size, err := response.Read(make([]byte, chunkSize))
	require.NoError(t, err)
	require.Positive(t, size)
}

func TestBulkBurstThroughRelay(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	target, dialer, expected := startEchoServer(federation, agentNode, nil).Target, federation.NewDialer(alice), generateBytes(300<<10)
	var group sync.WaitGroup
	for range 40 {
		group.Go(func() {
			actual, err := readResponse(t.Context(), dialer, target, "POST", "/echo", bytes.NewReader(expected), int64(len(expected)))
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expected, actual))
		})
	}
	group.Wait()
}

func TestBulkReusesConnection(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	target, dialer := startEchoServer(federation, storeNode, nil).Target, federation.NewDialer(alice)
	first, err := readResponse(t.Context(), dialer, target, "GET", "/address", nil, 0)
	require.NoError(t, err)
	second, err := readResponse(t.Context(), dialer, target, "GET", "/address", nil, 0)
	require.NoError(t, err)
	require.Equal(t, first, second)

	// A caller that reads exactly the expected bytes never sees io.EOF.
	seen := make(map[string]bool)
	require.Eventually(t, func() bool {
		response, err := dialer.DoBulk(t.Context(), target, "GET", "/address", nil, 0)
		require.NoError(t, err)
		address := make([]byte, len(first))
		_, err = io.ReadFull(response, address)
		require.NoError(t, errors.Join(err, response.Close()))
		isReused := seen[string(address)]
		seen[string(address)] = true
		return isReused
	}, time.Minute, 10*time.Millisecond)
}

func TestBulkRepeatsRequestOnClosedPooledConnection(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	var requestCount atomic.Int64
	target := startEchoServer(federation, storeNode, func(server *transporttest.Server) {
		server.HandleBulk("POST /abort-second", func(response http.ResponseWriter, request *http.Request) error {
			data, err := io.ReadAll(request.Body)
			if requestCount.Add(1) == 2 {
				panic(http.ErrAbortHandler)
			}
			_, _ = response.Write(data)
			return err
		})
	}).Target
	dialer, expected := federation.NewDialer(alice), generateBytes(100)
	for range 2 {
		actual, err := readResponse(t.Context(), dialer, target, "POST", "/abort-second", bytes.NewReader(expected), 100)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.EqualValues(t, 3, requestCount.Load())
}

func TestBulkErrors(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	dialer := federation.NewDialer(alice)
	for _, subject := range []principal.Principal{storeNode, agentNode} {
		target := startEchoServer(federation, subject, func(server *transporttest.Server) {
			server.HandleBulk("POST /refuse", func(response http.ResponseWriter, _ *http.Request) error {
				response.Header().Set("Content-Length", "1000000")
				return fmt.Errorf("stripe 7: %w", errcode.New(errcode.Placement, "disk is full"))
			})
			server.HandleBulk("GET /break", func(response http.ResponseWriter, _ *http.Request) error {
				_, _ = response.Write([]byte("partial"))
				return errcode.New(errcode.Corrupt, "bad cell")
			})
		}).Target

		// The refusal arrives although the upload would never end.
		for range 20 {
			_, err := dialer.DoBulk(t.Context(), target, "POST", "/refuse", rand.NewChaCha8([32]byte{}), 1<<50)
			require.EqualError(t, err, "stripe 7: disk is full")
			require.Equal(t, errcode.Placement, errcode.Get(err))
		}

		data, err := readResponse(t.Context(), dialer, target, "GET", "/break", nil, 0)
		require.Equal(t, "partial", string(data))
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
		require.NotErrorIs(t, err, io.ErrUnexpectedEOF)

		_, err = dialer.DoBulk(t.Context(), target, "POST", "/echo", iotest.ErrReader(errcode.New(errcode.Corrupt, "changed")), 10)
		require.Equal(t, errcode.Corrupt, errcode.Get(err))
		_, err = dialer.DoBulk(t.Context(), target, "POST", "/echo", bytes.NewReader(make([]byte, 5)), 10)
		require.ErrorContains(t, err, "ContentLength=10 with Body length 5")
		_, err = dialer.DoBulk(t.Context(), target, "POST", "/echo", bytes.NewReader(make([]byte, 11)), 10)
		require.ErrorContains(t, err, "ContentLength=10 with Body length 11")
		for _, body := range []io.Reader{bytes.NewReader(make([]byte, 5)), bytes.NewBuffer(make([]byte, 5))} {
			_, err = dialer.DoBulk(t.Context(), target, "POST", "/echo", body, 10)
			require.ErrorContains(t, err, "ContentLength=10 with Body length 5")
			require.Equal(t, errcode.Invalid, errcode.Get(err), "%T is not a failure of the network", body)
		}
		_, err = dialer.DoBulk(t.Context(), target, "GET", "/absent", nil, 0)
		require.ErrorContains(t, err, "404")
		_, err = dialer.DoBulk(t.Context(), target, "GET", "/a b", nil, 0)
		require.Equal(t, errcode.Invalid, errcode.Get(err))
	}
}

func TestCancellationReachesHandler(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	for _, subject := range []principal.Principal{storeNode, agentNode} {
		ended := make(chan struct{})
		target := startEchoServer(federation, subject, func(server *transporttest.Server) {
			server.HandleBulk("GET /wait", func(response http.ResponseWriter, request *http.Request) error {
				response.(http.Flusher).Flush()
				<-request.Context().Done()
				close(ended)
				return nil
			})
		}).Target
		ctx, cancel := context.WithCancel(t.Context())
		response, err := federation.NewDialer(alice).DoBulk(ctx, target, "GET", "/wait", nil, 0)
		require.NoError(t, err)
		time.AfterFunc(10*time.Millisecond, cancel)
		_, err = io.ReadAll(response)
		require.ErrorIs(t, err, context.Canceled)
		require.NoError(t, response.Close())
		<-ended
	}
}

func TestRolesAndLostSites(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	for _, subject := range []principal.Principal{storeNode, agentNode} {
		target := startEchoServer(federation, subject, nil).Target
		reply, err := newClient(t, federation.NewDialer(alice), target).GetPublisher(t.Context(), &pb.Empty{})
		require.NoError(t, err)
		require.Equal(t, "alice@site02", reply.Owner)
		admin := federation.NewDialer(principal.Principal{Site: "site02", Role: principal.RoleAdmin, Name: "admin"})
		_, err = newClient(t, admin, target).GetPublisher(t.Context(), &pb.Empty{})
		require.Equal(t, errcode.Denied, errcode.Get(err))
	}

	target := startEchoServer(federation, storeNode, nil).Target
	remoteStore := federation.NewDialer(principal.Principal{Site: "site02", Role: principal.RoleStore, Name: "store"})
	_, err := newClient(t, remoteStore, target).GetPublisher(t.Context(), &pb.Empty{})
	require.NoError(t, err)
	federation.UpdateSite("site02", func(site *pb.Site) { site.State = pb.SiteState_SITE_STATE_LOST })
	_, err = newClient(t, remoteStore, target).ReturnSite(t.Context(), &pb.Empty{})
	require.ErrorContains(t, err, "its site is lost", "on a connection that was already open")
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	_, err = remoteStore.DoBulk(t.Context(), target, "GET", "/address", nil, 0)
	require.ErrorContains(t, err, "its site is lost")
	require.Equal(t, errcode.Unavailable, errcode.Get(err))
	_, err = newClient(t, federation.NewDialer(alice), target).GetPublisher(t.Context(), &pb.Empty{})
	require.NoError(t, err, "the users of a lost site keep their identities")
}

func TestCallerWithoutValidCertificateIsRefused(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	target := startEchoServer(federation, storeNode, nil).Target
	expired, err := federation.GetAuthority("site02").IssueCredentials(alice, -2*identity.MaxClockSkew)
	require.NoError(t, err)
	foreign := transporttest.NewFederation(t, "site02").NewCredentials(alice)
	for expected, credentials := range map[string]*identity.Credentials{"no certificate": nil, "is valid from": expired, "was not issued by": foreign} {
		dialer := transport.NewDialer(credentials, federation.Trust, transport.Proxy{})
		_, rpcError := newClient(t, dialer, target).ReturnSite(t.Context(), &pb.Empty{})
		_, bulkError := dialer.DoBulk(t.Context(), target, "GET", "/address", nil, 0)
		for _, err := range []error{rpcError, bulkError} {
			require.Equal(t, errcode.Denied, errcode.Get(err))
			require.ErrorContains(t, err, expected)
		}
		require.NoError(t, dialer.Close())
	}
}

func TestRefusalOfNodeIsUnavailable(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	target := startEchoServer(federation, storeNode, nil).Target
	for _, subject := range []principal.Principal{storeNode, agentNode} {
		expired, err := federation.GetAuthority("site01").IssueCredentials(subject, -2*identity.MaxClockSkew)
		require.NoError(t, err)
		dialer := transport.NewDialer(expired, federation.Trust, transport.Proxy{})
		_, err = newClient(t, dialer, target).ReturnSite(t.Context(), &pb.Empty{})
		require.ErrorContains(t, err, "is valid from")
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
		require.NoError(t, dialer.Close())
	}
}

func TestUnexpectedServerIsRefused(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	address, dialer := startEchoServer(federation, storeNode, nil).Target.Address, federation.NewDialer(alice)
	for _, expected := range []principal.Principal{
		{Site: "site02", Role: principal.RoleStore},
		{Site: "site01", Role: principal.RoleCore},
		{Site: "site01", Role: principal.RoleStore, Name: "other"},
	} {
		target := transport.Target{Address: address, Peer: expected}
		_, err := dialer.DoBulk(t.Context(), target, "GET", "/address", nil, 0)
		require.ErrorContains(t, err, "the server is store of site01")
		_, err = newClient(t, dialer, target).ReturnSite(t.Context(), &pb.Empty{})
		require.Equal(t, fmt.Sprintf("connect to %s: the server is store of site01", target), transport.GetRPCMessage(err))
	}
	foreign := startEchoServer(transporttest.NewFederation(t, "site01"), storeNode, nil)
	_, err := dialer.DoBulk(t.Context(), foreign.Target, "GET", "/address", nil, 0)
	require.ErrorContains(t, err, "was not issued by")
}

func TestAgentRestart(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	agent, dialer := startEchoServer(federation, agentNode, nil), federation.NewDialer(alice)
	_, err := readResponse(t.Context(), dialer, agent.Target, "GET", "/address", nil, 0)
	require.NoError(t, err)

	agent.Stop()
	_, err = dialer.DoBulk(t.Context(), agent.Target, "GET", "/address", nil, 0)
	require.ErrorContains(t, err, "the agent is not connected to its gateway")
	require.Equal(t, errcode.Unavailable, errcode.Get(err))

	startEchoServer(federation, agentNode, nil)
	// The gateway can register a connection of the stopped agent late, which ends the wait of startEchoServer early.
	require.Eventually(t, func() bool {
		_, err = readResponse(t.Context(), dialer, agent.Target, "GET", "/address", nil, 0)
		return err == nil || !strings.Contains(err.Error(), "the agent is not connected to its gateway")
	}, time.Minute, time.Millisecond)
	require.NoError(t, err)
}

func TestAgentConnectsToEveryGateway(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	startEchoServer(federation, agentNode, nil)
	startEchoServer(federation, principal.Principal{Site: "site01", Role: principal.RoleGateway, Name: "second"}, nil)
	targets, dialer := transport.GetAgentTargets(federation.GetSite("site01"), agentNode.Name), federation.NewDialer(alice)
	require.Len(t, targets, 2)
	for _, target := range targets {
		require.Eventually(t, func() bool {
			_, err := readResponse(t.Context(), dialer, target, "GET", "/address", nil, 0)
			return err == nil
		}, time.Minute, 10*time.Millisecond)
	}
}

func TestRelayAcceptsOnlyOwnAgents(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	gateway := startEchoServer(federation, principal.Principal{Site: "site01", Role: principal.RoleGateway, Name: "gateway"}, nil)
	for _, subject := range []principal.Principal{{Site: "site02", Role: principal.RoleAgent, Name: "lab"}, {Site: "site01", Role: principal.RoleUser, Name: "lab"}} {
		connection, err := federation.NewDialer(subject).DialRelay(t.Context(), gateway.Target)
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, connection.Close())
	}
}

// startProxy runs a CONNECT proxy that admits only allowedAddress, and counts its tunnels.
func startProxy(t *testing.T, allowedAddress string) (string, *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	tunnelCount := &atomic.Int64{}
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Host != allowedAddress || request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpwYXNz" {
			response.WriteHeader(http.StatusForbidden)
			return
		}
		upstream, err := net.Dial("tcp", allowedAddress)
		if !assert.NoError(t, err) {
			return
		}
		defer upstream.Close()
		client, _, err := http.NewResponseController(response).Hijack()
		if !assert.NoError(t, err) {
			return
		}
		defer client.Close()
		tunnelCount.Add(1)
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(client, upstream) }()
		_, _ = io.Copy(upstream, client)
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String(), tunnelCount
}

func TestProxy(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	target := startEchoServer(federation, storeNode, nil).Target
	proxyAddress, tunnelCount := startProxy(t, target.Address)
	request := func(proxyURL string, noProxy ...string) error {
		proxy, err := transport.ParseProxy(proxyURL, noProxy)
		require.NoError(t, err)
		dialer := transport.NewDialer(federation.NewCredentials(alice), federation.Trust, proxy)
		defer dialer.Close()
		if _, err := readResponse(t.Context(), dialer, target, "GET", "/address", nil, 0); err != nil {
			return err
		}
		_, err = newClient(t, dialer, target).GetPublisher(t.Context(), &pb.Empty{})
		return err
	}
	require.NoError(t, request("http://user:pass@"+proxyAddress, "127.0.0.2", "0.0.1", "127.1.0.0/16"))
	require.EqualValues(t, 2, tunnelCount.Load())
	for _, noProxy := range []string{"127.0.0.1", target.Address, "127.0.0.0/8", "*"} {
		require.NoError(t, request("http://user:pass@"+proxyAddress, noProxy))
	}
	require.EqualValues(t, 2, tunnelCount.Load())

	err := request("http://user:wrong@" + proxyAddress)
	require.ErrorContains(t, err, "403")
	require.NotContains(t, err.Error(), "wrong")
	_, err = transport.ParseProxy("socks5://user:secret@localhost:1", nil)
	require.Equal(t, errcode.Invalid, errcode.Get(err))
	require.NotContains(t, err.Error(), "secret")
}

// BenchmarkBulk measures one connection, with both ends in this process.
func BenchmarkBulk(b *testing.B) {
	const size, writeSize = 64 << 20, 256 << 10
	data := generateBytes(writeSize)
	for _, subject := range []principal.Principal{storeNode, agentNode} {
		federation := transporttest.NewFederation(b, "site01", "site02")
		target := startEchoServer(federation, subject, func(server *transporttest.Server) {
			server.HandleBulk("GET /data/{size}", func(response http.ResponseWriter, request *http.Request) (err error) {
				remaining, _ := strconv.Atoi(request.PathValue("size"))
				for ; remaining > 0 && err == nil; remaining -= writeSize {
					_, err = response.Write(data)
				}
				return err
			})
		}).Target
		dialer, buffer := federation.NewDialer(alice), make([]byte, writeSize)
		b.Run(string(subject.Role), func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				response, err := dialer.DoBulk(b.Context(), target, "GET", "/data/"+strconv.Itoa(size), nil, 0)
				for err == nil {
					_, err = io.ReadFull(response, buffer)
				}
				require.ErrorIs(b, err, io.EOF)
				require.NoError(b, response.Close())
			}
		})
	}
}
