package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/gateway/console"
	"github.com/fedstore/fedstore/internal/server/gateway/guest"
	"github.com/fedstore/fedstore/internal/server/gateway/s3"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
	"github.com/fedstore/fedstore/internal/server/node"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	// webRequestTimeout bounds the arrival of a request, and webReplyTimeout a reply other than a
	// download, which extends it as long as bytes flow.
	webRequestTimeout = time.Minute
	webReplyTimeout   = 3 * time.Minute
	// userCheckTimeout bounds the read of a user's record, so that a partitioned site still issues console links.
	userCheckTimeout = 2 * time.Second
	// maxWebHeaderSize holds the longest path, percent-encoded, several times.
	maxWebHeaderSize = 128 << 10
)

// webAccess implements pb.WebAccessServer, and routes the requests of browsers and S3 clients.
type webAccess struct {
	pb.UnimplementedWebAccessServer
	site     string
	core     pb.MembershipClient
	clock    *identity.Clock
	trust    *identity.Trust
	endpoint *pb.WebEndpoint
	issuer   *s3.Issuer
	versions *s3.VersionLog
	buckets  *s3.Handler
	console  *console.Console
	guests   *guest.Handler
}

// newWebService serves S3 and the console on the gateway's own port.
func newWebService(runtime *node.Runtime, authority *identity.Authority, provider console.IdentityProvider) (node.Service, error) {
	// The identity provider has registered advertisedURL. Clients get it without the default port, which htslib would sign but not send.
	advertisedURL := "https://" + runtime.Config.AdvertiseAddress
	access := &webAccess{site: runtime.Principal.Site, endpoint: &pb.WebEndpoint{Url: strings.TrimSuffix(advertisedURL, ":443")}}
	access.clock, access.trust, access.core = &runtime.Trust.Clock, runtime.Trust, pb.NewMembershipClient(runtime.Core)
	tlsConfig, err := access.loadCertificate(runtime)
	if err != nil {
		return nil, err
	}
	if access.issuer, err = s3.LoadIssuer(runtime.State); err != nil {
		return nil, err
	}
	clients := web.NewClients(runtime.Principal, authority, func(credentials *identity.Credentials) *profile.Profile {
		return profile.New(credentials, runtime.Trust, runtime.Dialer.GetProxy())
	})
	access.versions = s3.NewVersionLog(runtime.Config.StateDirectories, access.clock)
	logServices := access.versions.NewServices(runtime)
	access.buckets = s3.NewHandler(access.site, access.issuer, clients, access.versions, access.clock)
	access.guests = guest.NewHandler(pb.NewGuestsClient(runtime.Core), clients)
	access.console = console.New(console.Options{
		Clients: clients, FindUser: access.findUser, URL: advertisedURL, Provider: provider, Trust: runtime.Trust,
	})
	pb.RegisterWebAccessServer(runtime.Server, access)
	connections := transport.NewConnectionQueue(&net.TCPAddr{})
	runtime.Server.SetWeb(&transport.Web{Config: tlsConfig, AddConnection: connections.Add})

	return func(ctx context.Context) error {
		var background sync.WaitGroup
		defer background.Wait()
		for _, service := range logServices {
			background.Go(func() { _ = service(ctx) }) // They end only with ctx.
		}
		server := &http.Server{
			Handler: access, BaseContext: func(net.Listener) context.Context { return ctx }, ConnContext: web.WithConnection,
			ReadHeaderTimeout: webRequestTimeout, IdleTimeout: webRequestTimeout, WriteTimeout: webReplyTimeout, MaxHeaderBytes: maxWebHeaderSize,
			ErrorLog: slog.NewLogLogger(runtime.Logger.Handler(), slog.LevelError),
		}
		defer clients.Close()
		defer access.console.Close()
		context.AfterFunc(ctx, func() { _ = server.Close() })
		_ = server.Serve(connections) // The queue fails only when it is closed.
		return nil
	}, nil
}

func (a *webAccess) loadCertificate(runtime *node.Runtime) (*tls.Config, error) {
	// The port has no ticket keys, so a client that asks for a ticket would fail its handshake.
	config := &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
	if runtime.Config.WebCertificateFile != "" {
		files, err := web.WatchCertificateFiles(runtime.Config.WebCertificateFile, runtime.Config.WebKeyFile, runtime.Logger)
		if err != nil {
			return nil, err
		}
		runtime.AddWarnings(files.ListWarnings)
		runtime.AddHealthCheck(files.CheckExpiry)
		config.GetCertificate = files.GetCertificate
		return config, nil
	}
	host, _, _ := net.SplitHostPort(runtime.Config.AdvertiseAddress) // The configuration is valid.
	certificate, err := web.LoadSelfSigned(runtime.State, host)
	if err != nil {
		return nil, err
	}
	config.Certificates, a.endpoint.CertificatePem = []tls.Certificate{*certificate}, web.EncodeCertificate(certificate.Certificate[0])
	return config, nil
}

// ServeHTTP does not use http.ServeMux, which would redirect keys that contain "//" or "..".
func (a *webAccess) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	isBrowserAtRoot := request.URL.RequestURI() == "/" && request.Header.Get("Authorization") == "" && strings.Contains(request.Header.Get("Accept"), "text/html")
	switch {
	case strings.HasPrefix(request.URL.Path, console.PathPrefix):
		a.console.ServeHTTP(response, request)
	case strings.HasPrefix(request.URL.Path, client.GuestPathPrefix):
		a.guests.ServeHTTP(response, request)
	case isBrowserAtRoot:
		http.Redirect(response, request, console.PathPrefix+"/", http.StatusFound)
	default:
		a.buckets.ServeHTTP(response, request)
	}
}

// requireOwnPrincipal keeps a site from holding credentials with which it could act for another's users.
func (a *webAccess) requireOwnPrincipal(ctx context.Context, roles ...principal.Role) (principal.Principal, error) {
	peer, err := transport.RequirePeer(ctx, roles...)
	if err == nil && peer.Site != a.site {
		err = errcode.New(errcode.Denied, "the gateway of site %s does not act for %s", a.site, peer)
	}
	if err == nil && peer.Role == principal.RoleUser {
		err = a.verifyUser(ctx, peer)
	}
	return peer, err
}

// verifyUser refuses a disabled or suspended user. Like findUser, it needs no majority.
func (a *webAccess) verifyUser(ctx context.Context, peer principal.Principal) error {
	ctx, cancel := context.WithTimeout(ctx, userCheckTimeout)
	defer cancel()
	user, err := a.core.GetUser(ctx, &pb.GetUserRequest{Name: peer.Name, Subject: transport.ToSubject(peer)})
	if errcode.Get(err) == errcode.Denied {
		return err
	}
	return membership.VerifyEnabled(user)
}

// findUser returns nil if no majority answers. The core authorizes each use of a key or session anyway.
func (a *webAccess) findUser(ctx context.Context, name string) *pb.User {
	ctx, cancel := context.WithTimeout(ctx, userCheckTimeout)
	defer cancel()
	user, _ := a.core.GetUser(ctx, &pb.GetUserRequest{Name: name})
	return user
}

func (a *webAccess) IssueS3Credentials(ctx context.Context, request *pb.S3CredentialsRequest) (*pb.S3Credentials, error) {
	user, err := a.requireOwnPrincipal(ctx, principal.RoleUser)
	if err != nil {
		return nil, err
	}
	lifetime := time.Duration(request.LifetimeNs)
	if lifetime <= 0 || lifetime > identity.CertificateLifetime {
		return nil, errcode.New(errcode.Invalid, "the lifetime of S3 credentials is %s, expected more than 0 and at most %s", lifetime, identity.CertificateLifetime)
	}
	expiry := a.clock.GetTime().Add(lifetime).Truncate(time.Second)
	issueKeys := a.issuer.IssueKeys
	if request.IsForProcess {
		issueKeys = a.issuer.IssueProcessKeys
	}
	accessKeyID, secretKey := issueKeys(s3.MarkRestore(a.trust, user), expiry)
	if err := a.versions.RecordIssue(accessKeyID); err != nil {
		return nil, err
	}
	return &pb.S3Credentials{Endpoint: a.endpoint, AccessKeyId: accessKeyID, SecretAccessKey: secretKey, ExpiresNs: expiry.UnixNano()}, nil
}

func (a *webAccess) IssueConsoleLink(ctx context.Context, _ *pb.Empty) (*pb.ConsoleLink, error) {
	subject, err := a.requireOwnPrincipal(ctx, principal.RoleUser, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	path, expiry := a.console.IssueSignInPath(subject)
	return &pb.ConsoleLink{Endpoint: a.endpoint, Url: a.endpoint.Url + path, ExpiresNs: expiry.UnixNano()}, nil
}

func (a *webAccess) GetWebEndpoint(ctx context.Context, _ *pb.Empty) (*pb.WebEndpoint, error) {
	if _, err := a.requireOwnPrincipal(ctx, principal.RoleUser); err != nil {
		return nil, err
	}
	return a.endpoint, nil
}

// RemoveWebSecrets makes a stopped gateway replace its S3 signing key and its self-signed certificate.
func RemoveWebSecrets(state *statedir.Store) error {
	return errors.Join(s3.RemoveSigningKey(state), web.RemoveSelfSigned(state))
}
