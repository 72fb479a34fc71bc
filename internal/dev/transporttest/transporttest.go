// Package transporttest runs servers and clients with real mutual TLS on loopback, for tests.
//
//	federation := transporttest.NewFederation(t, "site01", "site02")
//	core := federation.NewServer(identity.Principal{Site: "site01", Role: identity.RoleCore, Name: "core"})
//	pb.RegisterCatalogServer(core, catalog) // or pass core.Runtime to a role's constructor
//	core.Start()
//	user := federation.NewProfile(identity.Principal{Site: "site02", Role: identity.RoleUser, Name: "alice"})
//	pb.NewCatalogClient(user.Core)
//
// Everything is stopped when the test ends.
package transporttest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/relay"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

// Region is the region of every site.
const Region = "valley"

// Federation is a set of sites whose servers and clients share one Trust.
type Federation struct {
	Trust *identity.Trust

	t           testing.TB
	authorities map[string]*identity.Authority
	mutex       sync.Mutex
	hubs        map[string]*relay.Hub // of each site's first gateway
}

// NewFederation creates sites with IDs from 1. A site has no addresses until NewServer adds them.
func NewFederation(t testing.TB, siteNames ...string) *Federation {
	t.Helper()
	f := &Federation{t: t, authorities: make(map[string]*identity.Authority), hubs: make(map[string]*relay.Hub)}
	registry := &pb.SiteRegistry{FederationId: "test", Version: 1, IndexShardCount: 1, Voters: siteNames[:min(len(siteNames), 7)]}
	for i, name := range siteNames {
		authority, err := identity.NewAuthority(name)
		require.NoError(t, err)
		f.authorities[name] = authority
		registry.Sites = append(registry.Sites, &pb.Site{
			Name: name, Id: uint32(i + 1), CaCertificate: authority.GetCertificate().Raw, Regions: []string{Region}, PledgeBytes: 1 << 40,
		})
	}
	f.Trust = identity.NewTrust(registry)
	return f
}

// GetAuthority returns the certificate authority of site.
func (f *Federation) GetAuthority(site string) *identity.Authority {
	require.Contains(f.t, f.authorities, site)
	return f.authorities[site]
}

// GetSite returns the current registry entry of a site.
func (f *Federation) GetSite(name string) *pb.Site { return f.Trust.GetSite(name) }

// UpdateSite publishes a new version of the registry in which change has modified a site.
func (f *Federation) UpdateSite(name string, change func(*pb.Site)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	registry := proto.CloneOf(f.Trust.GetRegistry())
	registry.Version++
	for _, site := range registry.Sites {
		if site.Name == name {
			change(site)
		}
	}
	f.Trust.Update(registry)
}

// NewCredentials issues a new key and certificate to principal.
func (f *Federation) NewCredentials(principal principal.Principal) *identity.Credentials {
	credentials, err := f.GetAuthority(principal.Site).IssueCredentials(principal, identity.CertificateLifetime)
	require.NoError(f.t, err)
	return credentials
}

// NewProfile returns a client, with Dialer and Core, that acts as principal.
func (f *Federation) NewProfile(principal principal.Principal) *profile.Profile {
	client := profile.New(f.NewCredentials(principal), f.Trust, transport.Proxy{})
	f.t.Cleanup(func() { assert.NoError(f.t, client.Close()) })
	return client
}

// NewDialer returns a dialer that acts as principal.
func (f *Federation) NewDialer(principal principal.Principal) *transport.Dialer {
	return f.NewProfile(principal).Dialer
}

// Server is a node's server. Register handlers, then call Start.
type Server struct {
	*transport.Server
	// Runtime has two temporary state directories. Set other fields of its Config as needed.
	Runtime *node.Runtime
	Target  transport.Target

	federation *Federation
	listener   net.Listener // nil for an agent
	stop       func()
}

// NewServer creates the server of subject. The address of a core replaces that in the registry,
// and the address of a gateway is added to it. An agent serves through the real relay of its
// site's first gateway, which is started now if the site has none.
func (f *Federation) NewServer(subject principal.Principal) *Server {
	f.t.Helper()
	configuration := &config.Node{
		Role: subject.Role, Site: subject.Site, Name: subject.Name,
		StateDirectories: []string{f.t.TempDir(), f.t.TempDir()}, AllowSharedDevice: true,
	}
	runtime, err := node.NewRuntime(configuration, f.NewCredentials(subject), f.Trust, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	s := &Server{Server: runtime.Server, Runtime: runtime, federation: f, stop: func() {}}
	f.t.Cleanup(func() {
		s.Stop()
		assert.NoError(f.t, runtime.Close())
	})

	if subject.Role == principal.RoleAgent {
		if len(f.GetSite(subject.Site).GetGatewayAddresses()) == 0 {
			f.NewServer(principal.Principal{Site: subject.Site, Role: principal.RoleGateway, Name: "gateway"}).Start()
		}
		s.Target = transport.GetAgentTargets(f.GetSite(subject.Site), subject.Name)[0]
		return s
	}
	s.listener, err = net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	address := s.listener.Addr().String()
	configuration.ListenAddress, configuration.AdvertiseAddress = address, address
	s.Target = transport.Target{Address: address, Peer: subject}
	switch subject.Role {
	case principal.RoleCore:
		f.UpdateSite(subject.Site, func(site *pb.Site) { site.CoreAddress = address })
	case principal.RoleGateway:
		hub := relay.NewHub(subject.Site)
		s.SetRelay(hub)
		f.UpdateSite(subject.Site, func(site *pb.Site) {
			if site.GatewayAddresses = append(site.GatewayAddresses, address); len(site.GatewayAddresses) == 1 {
				f.hubs[subject.Site] = hub
			}
		})
	}
	return s
}

// Start serves, and runs services, until Stop or the end of the test. For an agent, it returns
// once the agent is connected to its gateway.
func (s *Server) Start(services ...node.Service) {
	f, subject := s.federation, s.Runtime.Principal
	f.t.Helper()
	if subject.Role == principal.RoleAgent {
		s.listener = relay.Listen(s.Runtime.Dialer, f.Trust, subject.Site, s.Runtime.Logger)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, service := range append(services, func(ctx context.Context) error { return s.Serve(ctx, s.listener) }) {
		group.Go(func() {
			if err := service(ctx); ctx.Err() == nil {
				assert.NoError(f.t, err)
			}
		})
	}
	s.stop = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(s.Stop) // Before the clean-up of whatever the handlers use.
	if subject.Role == principal.RoleAgent {
		f.mutex.Lock()
		hub := f.hubs[subject.Site]
		f.mutex.Unlock()
		require.Eventually(f.t, func() bool { return hub.IsConnected(subject.Name) }, time.Minute, time.Millisecond)
	}
}

// Stop closes the port and all connections, and waits for handlers and services. A stopped server
// cannot start again; create another.
func (s *Server) Stop() {
	s.stop()
	if s.listener != nil {
		_ = s.listener.Close()
	}
}
