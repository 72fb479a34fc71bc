package transport

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/principal"
)

// route is the path of the connections to one site's core.
type route struct {
	// relaySite is empty for the direct path.
	relaySite string
	// lastDirectAnswer is valid if relaySite is set.
	lastDirectAnswer time.Time
	// ctx ends when the route is replaced, which closes its connections.
	ctx    context.Context
	cancel context.CancelFunc
}

func newRoute(relaySite string, lastDirectAnswer time.Time) *route {
	ctx, cancel := context.WithCancel(context.Background())
	return &route{relaySite: relaySite, lastDirectAnswer: lastDirectAnswer, ctx: ctx, cancel: cancel}
}

func (d *Dialer) getRoute(site string) *route {
	current, found := d.routes.Load(site)
	if !found {
		current, _ = d.routes.LoadOrStore(site, newRoute("", time.Time{}))
	}
	return current.(*route)
}

// GetRelay returns the arguments of the last SetRelay for site.
func (d *Dialer) GetRelay(site string) (relaySite string, lastDirectAnswer time.Time) {
	current := d.getRoute(site)
	return current.relaySite, current.lastDirectAnswer
}

// SetRelay closes the connections to the core of site. Later ones pass through the core of relaySite, or are
// direct if that is empty. Calls for one site must not be concurrent.
func (d *Dialer) SetRelay(site, relaySite string, lastDirectAnswer time.Time) {
	previous := d.getRoute(site)
	d.routes.Store(site, newRoute(relaySite, lastDirectAnswer))
	previous.cancel()
}

// CheckRoute returns errcode.Unavailable unless a new connection reaches the core of site, through that
// of relaySite if that is not empty.
func (d *Dialer) CheckRoute(ctx context.Context, site, relaySite string) error {
	return closeChecked(d.dialAddress(ctx, d.ResolveTarget(GetCoreTarget(d.trust.GetSite(site))), protocolRPC, relaySite))
}

func closeChecked(connection *secureConnection, err error) error {
	if err == nil {
		_ = connection.Close()
	}
	return err
}

// dialTLS is dialAddress on the current route to target.
func (d *Dialer) dialTLS(ctx context.Context, target Target, protocol string) (*secureConnection, error) {
	if target.Peer.Role != principal.RoleCore {
		return d.dialAddress(ctx, target, protocol, "")
	}
	current := d.getRoute(target.Peer.Site)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	connection, err := d.dialAddress(ctx, d.ResolveTarget(target), protocol, current.relaySite)
	if err != nil {
		return nil, err
	}
	if protocol == protocolRPC && d.credentials != nil && d.credentials.GetPrincipal().Role == principal.RoleCore {
		algorithm, setAlgorithm := getCongestionControl(connection.socket.original)
		connection.socket.Conn = newLossTolerantConnection(connection.socket.Conn, algorithm, setAlgorithm)
	}
	connection.leaveRoute = context.AfterFunc(current.ctx, func() { _ = connection.socket.Close() })
	return connection, nil
}
