package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/multipath"
)

const (
	// MaxMessageSize bounds one gRPC message, in bytes: four times the largest Raft command.
	MaxMessageSize = 64 << 20
	// streamWindowSize lets one stream fill 1 Gbit/s at a round trip of 100 ms from its first byte.
	streamWindowSize = 16 << 20
	// connectionWindowSize never limits before the stream windows do.
	connectionWindowSize = 4 * streamWindowSize

	// connectTimeout bounds TCP, proxy and TLS set-up together.
	connectTimeout = 10 * time.Second
	// A gRPC connection with an open call is closed after keepaliveInterval (the least that gRPC
	// allows) plus keepaliveTimeout without a byte from the peer.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 10 * time.Second
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
	// rpcIdleTimeout closes a gRPC connection, or stops its reconnection, when it has no calls.
	rpcIdleTimeout = 10 * time.Minute
	// agentIdleTimeout applies to an agent's connections to other sites. A site can have hundreds of agents, whose
	// jobs each connect to all cores and stores.
	agentIdleTimeout = 5 * time.Second
)

// emptySettingsFrame is an HTTP/2 SETTINGS frame that keeps the defaults.
var emptySettingsFrame = []byte{0, 0, 0, 4, 0, 0, 0, 0, 0}

var errDialerClosed = errcode.New(errcode.Unavailable, "the dialer is closed")

// Dialer opens and pools the outbound connections of one principal. It is safe for concurrent use.
type Dialer struct {
	// arrivals maps the principal of each peer of bulk requests to its *arrivalCounter.
	arrivals    sync.Map
	linkSharing atomic.Pointer[linkSharing]
	Traffic     Traffic

	credentials *identity.Credentials
	trust       *identity.Trust
	proxy       Proxy
	detours     *detours
	ctx         context.Context // ends at Close
	cancel      context.CancelFunc

	// bulkConnectionCount includes the idle connections.
	bulkConnectionCount atomic.Int64

	mutex          sync.RWMutex
	rpcConnections map[laneKey]*grpc.ClientConn
	bulkPools      map[poolKey]*http.Transport
	// redirects holds, by site, where to connect in place of a core's address in the registry.
	redirects map[string]redirect

	// routes holds the *route to the core of each site, by name.
	routes sync.Map

	sessions *multipath.Pool
	// plainPeers holds, by Target, the time.Time until which it is taken to lack multipath sessions.
	plainPeers sync.Map
}

type laneKey struct {
	target      Target
	lane        string
	isMultipath bool
}

type poolKey struct {
	target      Target
	isMultipath bool
}

// NewDialer returns a dialer that presents credentials and verifies servers against trust. With
// nil credentials it can call only public methods.
func NewDialer(credentials *identity.Credentials, trust *identity.Trust, proxy Proxy) *Dialer {
	ctx, cancel := context.WithCancel(context.Background())
	d := &Dialer{
		credentials: credentials, trust: trust, proxy: proxy, detours: newDetours(), ctx: ctx, cancel: cancel,
		rpcConnections: make(map[laneKey]*grpc.ClientConn),
		bulkPools:      make(map[poolKey]*http.Transport),
		redirects:      make(map[string]redirect),
	}
	d.sessions = multipath.NewPool(d.getLinkShare, d.getMultipathCapacity)
	return d
}

// Clone returns a dialer for the same principal that shares no connection with d.
func (d *Dialer) Clone() *Dialer { return NewDialer(d.credentials, d.trust, d.proxy) }

// CheckAddress returns errcode.Unavailable unless a new connection to target.Address reaches target.Peer.
func (d *Dialer) CheckAddress(ctx context.Context, target Target) error {
	return closeChecked(d.dialAddress(ctx, target, protocolRPC, ""))
}

// VerifyNotLost returns an error if the dialer acts for a node whose site is known to be lost.
func (d *Dialer) VerifyNotLost() error {
	if d.credentials == nil {
		return nil
	}
	return d.trust.VerifyNotLost(d.credentials.GetPrincipal())
}

// GetProxy returns the dialer's proxy setting.
func (d *Dialer) GetProxy() Proxy { return d.proxy }

// GetConnection returns the cached gRPC connection to target; the caller must not close it. Each
// lane is its own TCP connection. It connects at the first call, and reconnects by itself.
func (d *Dialer) GetConnection(target Target, lane string) (*grpc.ClientConn, error) {
	return d.getLaneConnection(laneKey{target: target, lane: lane})
}

// GetMultipathConnection is GetConnection for the large calls between two nodes, which a multipath session then carries.
func (d *Dialer) GetMultipathConnection(target Target, lane string) (*grpc.ClientConn, error) {
	return d.getLaneConnection(laneKey{target: target, lane: lane, isMultipath: true})
}

func (d *Dialer) getLaneConnection(key laneKey) (*grpc.ClientConn, error) {
	target := key.target
	d.mutex.RLock()
	connection := d.rpcConnections[key]
	d.mutex.RUnlock()
	if connection != nil {
		return connection, nil
	}

	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ctx.Err() != nil {
		return nil, errDialerClosed
	}
	if connection = d.rpcConnections[key]; connection != nil {
		return connection, nil
	}
	connection, err := grpc.NewClient("passthrough:///fedstore",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			if key.isMultipath {
				return d.dialStream(ctx, target, protocolRPC, 0)
			}
			return d.dialTLS(ctx, target, protocolRPC)
		}),
		grpc.WithTransportCredentials(establishedCredentials{}), // dialTLS has already set up TLS.
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithDisableRetry(),
		grpc.WithUnaryInterceptor(invokeWithCommand),
		grpc.WithStreamInterceptor(openStreamWithCommand),
		grpc.WithIdleTimeout(d.getIdleTimeout(target, rpcIdleTimeout)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageSize), grpc.MaxCallSendMsgSize(MaxMessageSize)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minReconnectDelay, Multiplier: 1.5, Jitter: 0.2, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: connectTimeout,
		}),
	)
	if err != nil {
		return nil, fmt.Errorf("create connection to %s: %w", target, err)
	}
	d.rpcConnections[key] = connection
	return connection, nil
}

// getIdleTimeout returns how long an unused connection to target stays open.
func (d *Dialer) getIdleTimeout(target Target, defaultTimeout time.Duration) time.Duration {
	if d.credentials != nil {
		if subject := d.credentials.GetPrincipal(); subject.Role == principal.RoleAgent && subject.Site != target.Peer.Site {
			return agentIdleTimeout
		}
	}
	return defaultTimeout
}

// GetRPCMessage returns the message of a gRPC error without the library's wrapping of a failure
// to connect.
func GetRPCMessage(err error) string {
	message := status.Convert(err).Message()
	if quoted, found := strings.CutPrefix(message, "connection error: desc = "); found {
		if unquoted, err := strconv.Unquote(quoted); err == nil {
			return strings.TrimPrefix(unquoted, "transport: Error while dialing: ")
		}
	}
	return message
}

// DialRelay authenticates an agent to gateway and returns the TCP connection beneath TLS, which
// the gateway hands to Relay.AddConnection. Neither side sends a TLS record after the handshake.
func (d *Dialer) DialRelay(ctx context.Context, gateway Target) (net.Conn, error) {
	connection, err := d.dialTLS(ctx, gateway, protocolRelay)
	if err != nil {
		return nil, err
	}
	return connection.socket.Conn, nil
}

// Close closes the gRPC connections and the idle bulk connections.
func (d *Dialer) Close() error {
	d.cancel()
	d.mutex.Lock()
	rpcConnections, bulkPools := d.rpcConnections, d.bulkPools
	d.rpcConnections, d.bulkPools = nil, nil
	d.mutex.Unlock()
	for _, connection := range rpcConnections {
		_ = connection.Close() // It fails only if it is already closed.
	}
	for _, pool := range bulkPools {
		pool.CloseIdleConnections()
	}
	d.sessions.Close()
	return nil
}

// dialAddress returns a verified connection, through a tunnel unless relaySite is empty. Every failure is
// errcode.Unavailable, since another node or a later attempt may succeed.
func (d *Dialer) dialAddress(ctx context.Context, target Target, protocol, relaySite string) (*secureConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if relaySite == "" {
		return d.dialAnyWay(ctx, target, protocol)
	}
	dial := func(ctx context.Context) (net.Conn, error) { return d.dialTunnel(ctx, relaySite, target.Peer.Site) }
	return d.dialSecurely(ctx, target, protocol, dial, &Traffic{}) // The tunnel counts these bytes.
}

// dialSecurely makes the handshake with target on the result of dial.
func (d *Dialer) dialSecurely(ctx context.Context, target Target, protocol string, dial rawDialer, traffic *Traffic) (*secureConnection, error) {
	raw, err := dial(ctx)
	if err != nil {
		return nil, newDialError(target, err)
	}
	authority := d.trust.GetSite(target.Peer.Site).GetCaCertificate() // The handshake uses this one or a later one.
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  declareVersions(protocol),
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection checks the principal in place of a host name.
		VerifyConnection:            func(state tls.ConnectionState) error { return d.verifyServer(ctx, target, state) },
	}
	if protocol == protocolMultipath || protocol == protocolOptionalSubflow {
		config.NextProtos = declareVersions(protocol, protocolBulk) // An earlier release selects the second.
	}
	if d.credentials != nil {
		config.Certificates = []tls.Certificate{*d.credentials.GetTLSCertificate()}
	}
	config.ServerName = nodeServerName
	if target.Peer.Role == principal.RoleAgent {
		config.ServerName = target.Peer.Name + agentServerNameSuffix
	}
	socket := &socket{Conn: raw, original: raw, traffic: traffic, arrivals: d.getArrivalCounter(target.Peer, protocol)}
	secure := tls.Client(socket, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		if config.ServerName != nodeServerName && strings.HasSuffix(err.Error(), "tls: unrecognized name") {
			err = errAgentAbsent
		}
		return nil, newDialError(target, err)
	}
	if protocol != protocolRelay {
		socket.Conn = newRawConnection(raw)
	}
	server := newCaller(d.trust, secure.ConnectionState())
	server.verifiedAuthority.Store(&authority)
	return &secureConnection{Conn: secure, socket: socket, caller: server, isOutbound: true}, nil
}

// newDialError never wraps io.EOF. gRPC returns the chain unchanged from the opening of a stream, and
// readers take io.EOF for the end of a complete reply.
func newDialError(target Target, cause error) error {
	if errors.Is(cause, io.EOF) {
		cause = errors.New("the peer closed the connection during the handshake")
	}
	return errcode.New(errcode.Unavailable, "connect to %s: %w", target, cause)
}

// wrapDialError is newDialError, unless cause is already its result.
func wrapDialError(target Target, cause error) error {
	if errcode.Get(cause) == errcode.Unavailable {
		return cause
	}
	return newDialError(target, cause)
}

func (d *Dialer) verifyServer(ctx context.Context, target Target, state tls.ConnectionState) error {
	certificate, err := identity.ParseCertificate(state.PeerCertificates[0].Raw)
	if err != nil {
		return err
	}
	expected, actual := target.Peer, certificate.Principal
	if actual.Site != expected.Site || actual.Role != expected.Role || expected.Name != "" && actual.Name != expected.Name {
		return fmt.Errorf("the server is %s", actual)
	}
	// A core connects to such a server in order to name it in `status`.
	isCore := d.credentials != nil && d.credentials.GetPrincipal().Role == principal.RoleCore
	if _, sharedVersion := splitVersion(state.NegotiatedProtocol); sharedVersion < version.Minimum &&
		(!isCore || !actual.Role.IsSiteNode()) {
		return version.NewObsoleteError(actual.String(), sharedVersion)
	}
	return d.trust.Verify(ctx, certificate)
}
