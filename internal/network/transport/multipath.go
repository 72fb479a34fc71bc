package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/bandwidth"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/multipath"
)

const (
	// minMultipathSize is the least transfer that uses a multipath session, in bytes. Slow start, and not loss, limits
	// a smaller one, such as a single block.
	minMultipathSize = 384 << 10
	// minSharedMultipathSize replaces it on a shared link, whose queue many unpaced transfers would fill.
	minSharedMultipathSize = 64 << 10
	// maxMultipathConnectionCount bounds the growth of one dialer's sessions, as does a sixteenth of the process's descriptors.
	maxMultipathConnectionCount = 512
	// minMultipathCapacity connections leave room for the two that each session needs.
	minMultipathCapacity = 256
	// plainPeerDuration is how long a server that lacks multipath sessions is not asked again.
	plainPeerDuration = 10 * time.Minute
)

// The protocols of a multipath session's streams.
const (
	streamsOfBulk = iota
	streamsOfRPC
)

var errLacksMultipath = errors.New("the server has no multipath sessions")

type transferSizeKey struct{}

// WithTransferSize returns a context for a DoBulk whose response has about size bytes. A large transfer with another
// site is a stream of a multipath session, so that it fills a path with packet loss.
func WithTransferSize(ctx context.Context, size uint64) context.Context {
	return context.WithValue(ctx, transferSizeKey{}, int64(min(size, 1<<62)))
}

func getTransferSize(ctx context.Context) int64 {
	size, _ := ctx.Value(transferSizeKey{}).(int64)
	return size
}

// getLinkRate returns the declared rate of the site of credentials, in bytes per second, or 0.
func getLinkRate(credentials *identity.Credentials, trust *identity.Trust) uint64 {
	if credentials == nil {
		return 0
	}
	return trust.GetSite(credentials.GetPrincipal().Site).GetLinkBytesPerSecond()
}

// linkSharing is the last call of ShareLink.
type linkSharing struct {
	senderCount uint32
	expiry      time.Time
}

// ShareLink states that senderCount processes, this one included, use the site's link for the next duration. The dialer's
// sessions then have their part of its rate, and of the connections that one process may open.
func (d *Dialer) ShareLink(senderCount uint32, duration time.Duration) {
	d.linkSharing.Store(&linkSharing{max(senderCount, 1), time.Now().Add(duration)})
}

func (d *Dialer) getSenderCount() int {
	if sharing := d.linkSharing.Load(); sharing != nil && time.Now().Before(sharing.expiry) {
		return int(sharing.senderCount)
	}
	return 1
}

func (d *Dialer) getLinkShare() uint64 {
	rate, senderCount := getLinkRate(d.credentials, d.trust), d.getSenderCount()
	if senderCount == 1 {
		return rate
	}
	return cmp.Or(rate, bandwidth.DefaultLinkBytesPerSecond) / uint64(senderCount)
}

// getMultipathCapacity is shared too: a session that starts behind a full queue takes its delay for that of the path, and
// its losses for a reason to add connections.
func (d *Dialer) getMultipathCapacity() int {
	return min(getConnectionCapacity()/8, maxMultipathConnectionCount/d.getSenderCount())
}

func (d *Dialer) getMinMultipathSize() int64 {
	if d.getSenderCount() > 1 {
		return minSharedMultipathSize
	}
	return minMultipathSize
}

// canUseMultipath reports whether target is at another site, and probably accepts sessions.
func (d *Dialer) canUseMultipath(target Target) bool {
	if until, isPlain := d.plainPeers.Load(target); isPlain && time.Now().Before(until.(time.Time)) {
		return false
	}
	return d.credentials != nil && d.credentials.GetPrincipal().Site != target.Peer.Site &&
		d.trust.GetRegistry().GetFederationVersion() >= version.V4 && getConnectionCapacity() >= minMultipathCapacity
}

// dialStream is dialTLS for a stream of a multipath session. It returns a connection of its own where there can be no session.
func (d *Dialer) dialStream(ctx context.Context, target Target, protocol string, transferSize int64) (*secureConnection, error) {
	if !d.canUseMultipath(target) {
		return d.dialTLS(ctx, target, protocol)
	}
	route := multipath.Route{
		Key: laneKey{target: target, lane: protocol}, PeerBytesPerSecond: d.trust.GetSite(target.Peer.Site).GetLinkBytesPerSecond(),
		IsLinkShared: d.getSenderCount() > 1,
		Dial: func(ctx context.Context, isOptional bool) (net.Conn, error) {
			return d.dialSubflow(ctx, target, isOptional)
		},
	}
	if protocol == protocolRPC {
		route.Protocol = streamsOfRPC
	}
	stream, err := d.sessions.OpenStream(ctx, route, transferSize)
	if errors.Is(err, errLacksMultipath) {
		return d.dialTLS(ctx, target, protocol)
	} else if err != nil {
		return nil, wrapDialError(target, err)
	}
	return newStreamConnection(stream), nil
}

func (d *Dialer) dialSubflow(ctx context.Context, target Target, isOptional bool) (net.Conn, error) {
	offered := protocolMultipath
	if isOptional {
		offered = protocolOptionalSubflow
	}
	connection, err := d.dialTLS(ctx, target, offered)
	if err != nil {
		return nil, err
	}
	if protocol, _ := splitVersion(connection.Conn.(*tls.Conn).ConnectionState().NegotiatedProtocol); protocol != offered {
		_ = connection.Close()
		d.plainPeers.Store(target, time.Now().Add(plainPeerDuration))
		return nil, errLacksMultipath
	}
	return connection, nil
}

// GetSocket returns the connection beneath TLS, whose TCP statistics a multipath session reads.
func (c *secureConnection) GetSocket() net.Conn { return c.socket.original }

// newStreamConnection gives stream the identity of its subflows. Those count the traffic, and check for revocations.
func newStreamConnection(stream *multipath.Stream) *secureConnection {
	subflow := stream.GetConnection().(*secureConnection)
	return &secureConnection{Conn: stream, socket: &socket{Conn: stream}, caller: subflow.caller}
}

// newMultipathTransport returns the HTTP client of target's large requests. It keeps no stream, since a new one costs nothing.
func (d *Dialer) newMultipathTransport(target Target) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			connection, err := d.dialStream(ctx, target, protocolBulk, getTransferSize(ctx))
			if err != nil {
				return nil, err
			}
			return &uploadConnection{connection, func() {}}, nil
		},
		DisableCompression: true,
		DisableKeepAlives:  true,
	}
}

// newAcceptor passes streams to the servers behind the queues.
func (s *Server) newAcceptor(rpcQueues []*ConnectionQueue, bulkQueue *ConnectionQueue) *multipath.Acceptor {
	return multipath.NewAcceptor(func() uint64 { return getLinkRate(s.credentials, s.trust) }, func(protocol int64, stream *multipath.Stream) {
		// Only the nodes of a site send large calls, and other callers must not get around the bound on connections.
		switch connection := newStreamConnection(stream); {
		case protocol == streamsOfBulk:
			bulkQueue.Add(connection)
		case protocol == streamsOfRPC && getLimitsIndex(connection.caller.owner.kind) == siteNodeLimits:
			rpcQueues[siteNodeLimits].Add(connection)
		default:
			// This ends the session. It keeps the identity of its first handshake, which may precede the caller's admission.
			_ = stream.GetConnection().Close()
			_ = stream.Close()
		}
	})
}

// checkOptionalSubflow refuses one while half of the server's connections are in use. A gateway does so for its agents too.
func (s *Server) checkOptionalSubflow(hello *tls.ClientHelloInfo) error {
	if slices.Contains(hello.SupportedProtos, protocolOptionalSubflow) &&
		max(s.connections.countConnections(), int(s.subflowCount.Load())) >= s.connections.getCapacity()/2 {
		return errors.New("the server has no capacity for an optional subflow")
	}
	return nil
}

func getMultipathPeer(remote *caller) multipath.Peer {
	return multipath.Peer{Name: remote.owner.name, IsIdentified: remote.owner.kind != kindUnidentified}
}
