// Package gateway is a site's entry point. It holds the site's certificate authority and key share,
// enrols users and agents, renews certificates, relays connections to agents, and serves S3 and
// the console.
//
// It certifies only principals of its own site, and only keys whose holders have proved possession.
package gateway

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/relay"
	"github.com/fedstore/fedstore/internal/server/gateway/console"
	"github.com/fedstore/fedstore/internal/server/gateway/keyholder"
	"github.com/fedstore/fedstore/internal/server/node"
)

// New registers the gateway's services.
func New(runtime *node.Runtime) (node.Service, error) {
	authority, err := identity.LoadAuthority(runtime.State, runtime.Principal.Site)
	if err != nil {
		return nil, fmt.Errorf("load the site's certificate authority: %w", err)
	}
	authority.SetClock(&runtime.Trust.Clock)
	service := &enrollment{runtime: runtime, authority: authority, core: pb.NewMembershipClient(runtime.Core)}
	var browserProvider console.IdentityProvider
	if runtime.Config.OIDC != nil {
		browserProvider = browserSignIn{service}
		service.provider = newProvider(runtime.Config.OIDC, runtime.Dialer.GetProxy())
	}
	pb.RegisterEnrollmentServer(runtime.Server, service)
	runtime.Server.SetPublic(pb.Enrollment_EnrollUser_FullMethodName, pb.Enrollment_SignIn_FullMethodName, pb.Enrollment_RenewCertificate_FullMethodName)
	runtime.ServeReports(nil)
	hub := relay.NewHub(runtime.Principal.Site)
	runtime.Server.SetRelay(hub)
	runtime.Server.SetForwarder(relay.NewForwarder(runtime.Trust, runtime.Dialer.GetProxy(), pb.NewStorageMaintenanceClient(runtime.Core)))
	runtime.AddCollector(func(_ context.Context, samples node.Samples) error {
		samples.AddGauge("connected_agents", "Agents that the gateway can relay to.", float64(hub.CountConnectedAgents()))
		return nil
	})
	serveWeb, err := newWebService(runtime, authority, browserProvider)
	if err != nil {
		return nil, err
	}
	holdKeys, err := keyholder.New(runtime)
	if err != nil {
		return nil, err
	}
	sealState := newSealingService(runtime)
	return func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return serveWeb(ctx) })
		group.Go(func() error { return holdKeys(ctx) })
		group.Go(func() error { return sealState(ctx) })
		return group.Wait()
	}, nil
}
