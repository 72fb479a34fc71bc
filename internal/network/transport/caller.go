package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
)

// caller is the other end of one connection, usually its client. The handshake proves only that it holds the key of its
// certificate. The issuer is verified again at each call until it is valid, so a refusal reaches the client as an
// error with a cause, and a connection from a site that is not yet admitted starts to work later.
type caller struct {
	trust            *identity.Trust
	certificate      *identity.Certificate
	certificateError error // set if certificate is nil
	// verifiedAuthority is the certificate of the site's authority when certificate was verified.
	verifiedAuthority atomic.Pointer[[]byte]
	// sharedVersion is the highest federation version that both ends declared.
	sharedVersion uint32
	// owner is zero unless the certificate was valid at the handshake.
	owner owner
	// expiringConnection, if set, is closed by the first call after the expiry of certificate.
	expiringConnection io.Closer
}

func newCaller(trust *identity.Trust, state tls.ConnectionState) *caller {
	result := &caller{trust: trust}
	_, result.sharedVersion = splitVersion(state.NegotiatedProtocol)
	if len(state.PeerCertificates) == 0 {
		result.certificateError = errcode.New(errcode.Denied, "the caller presented no certificate")
	} else {
		result.certificate, result.certificateError = identity.ParseCertificate(state.PeerCertificates[0].Raw)
	}
	return result
}

// AuthType implements credentials.AuthInfo.
func (*caller) AuthType() string { return "fedstore" }

// verifyCertificate checks the issuer and the validity period once for each authority of the site, and
// revocations each time.
func (c *caller) verifyCertificate(ctx context.Context) error {
	site := c.trust.GetSite(c.certificate.Principal.Site)
	if verified := c.verifiedAuthority.Load(); verified != nil && bytes.Equal(*verified, site.GetCaCertificate()) {
		return c.trust.VerifyCertificateNotRevoked(c.certificate)
	}
	err := c.trust.Verify(ctx, c.certificate)
	if err == nil && site != nil {
		c.verifiedAuthority.Store(&site.CaCertificate)
		return c.trust.VerifyCertificateNotRevoked(c.certificate)
	}
	return err
}

func (c *caller) authenticateCaller(ctx context.Context) (principal.Principal, error) {
	if c.certificate == nil {
		return principal.Principal{}, c.certificateError
	}
	if c.expiringConnection != nil && c.trust.Clock.GetTime().After(c.certificate.NotAfter) {
		_ = c.expiringConnection.Close() // The caller reconnects with its renewed certificate, if it has one.
		return principal.Principal{}, errcode.New(errcode.Unavailable, "the certificate of the connection has expired")
	}
	subject, err := c.certificate.Principal, c.verifyCertificate(ctx)
	switch {
	case err == nil:
		return subject, nil
	case subject.Role.IsSiteNode() || subject.Role == principal.RoleAgent:
		// A node passes errors on to the reader that it serves, to whom Denied means a revocation.
		return principal.Principal{}, errcode.New(errcode.Unavailable, "%s", err.Error())
	default:
		return principal.Principal{}, err
	}
}

func (c *caller) requireRole(ctx context.Context, roles []principal.Role) (principal.Principal, error) {
	subject, err := c.authenticateCaller(ctx)
	if err == nil {
		err = cmp.Or(c.verifyVersion(subject), c.trust.VerifyNotLost(subject))
	}
	if err == nil && !slices.Contains(roles, subject.Role) {
		err = errcode.New(errcode.Denied, "%s is refused: this operation needs a profile or node with one of the roles %q", subject, roles)
	}
	if err != nil {
		return principal.Principal{}, err
	}
	return subject, nil
}

// watchRole calls refuse as soon as a directory makes requireRole fail, until ctx ends or stop is called.
// It is for a connection that carries no calls of its own.
func (c *caller) watchRole(ctx context.Context, roles []principal.Role, refuse func()) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for {
			changed := c.trust.GetChangeSignal()
			if _, err := c.requireRole(ctx, roles); err != nil {
				refuse()
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}()
	return stop
}

func getCaller(ctx context.Context) *caller {
	if remote, found := peer.FromContext(ctx); found {
		if result, isCaller := remote.AuthInfo.(*caller); isCaller {
			return result
		}
	}
	return &caller{certificateError: errcode.New(errcode.Denied, "the call did not arrive on an authenticated connection")}
}

// GetCallerHost returns the address of the caller's machine, or an empty string.
func GetCallerHost(ctx context.Context) (host string) {
	if caller, isKnown := peer.FromContext(ctx); isKnown {
		host, _, _ = net.SplitHostPort(caller.Addr.String())
	}
	return host
}

// RequirePeer returns the caller of a gRPC or bulk handler. It returns errcode.Denied if the
// caller has none of roles, and errcode.Unavailable for a node whose site is lost or whose
// certificate is not valid. Without roles, it accepts every role.
func RequirePeer(ctx context.Context, roles ...principal.Role) (principal.Principal, error) {
	if len(roles) == 0 {
		roles = principal.AllRoles
	}
	return getCaller(ctx).requireRole(ctx, roles)
}

// AuthenticatePeer is RequirePeer for public methods that also serve the nodes of a lost site.
func AuthenticatePeer(ctx context.Context) (principal.Principal, error) {
	return getCaller(ctx).authenticateCaller(ctx)
}

// GetUnverifiedCertificate returns the certificate whose key the caller holds. Its issuer and its
// validity period have not been checked.
func GetUnverifiedCertificate(ctx context.Context) (*identity.Certificate, error) {
	result := getCaller(ctx)
	return result.certificate, result.certificateError
}

// establishedCredentials passes the other end of an established connection to gRPC.
type establishedCredentials struct {
	// transit, if set, bounds the incomplete requests of a server's callers.
	transit *transitBudget
}

func (c establishedCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	client, acknowledging := connection.(*secureConnection).caller, &acknowledgingConnection{Conn: connection}
	if c.transit == nil {
		return acknowledging, client, nil
	}
	return newTransitConnection(acknowledging, c.transit, client.owner), client, nil
}

func (c establishedCredentials) ClientHandshake(_ context.Context, _ string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	_, server, err := c.ServerHandshake(connection)
	connection = &acknowledgingConnection{Conn: connection, remainingSize: clientPrefaceSize}
	// gRPC would wait a round trip for the server's SETTINGS before its first call. HTTP/2
	// does not require that, and the real frame then applies as an update.
	return NewPrefixedConnection(connection, emptySettingsFrame), server, err
}

func (establishedCredentials) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}
func (c establishedCredentials) Clone() credentials.TransportCredentials { return c }
func (establishedCredentials) OverrideServerName(string) error           { return nil }
