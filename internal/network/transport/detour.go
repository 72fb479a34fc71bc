package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpproxy"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/network/multipath"
)

// Some networks of users and agents permit only port 443, or only a proxy. A dialer then takes a detour: through the
// proxy of HTTPS_PROXY, through a gateway of its own site that listens on that port, or through both.
const (
	httpsPort = "443"
	// detourDelay is the head start of the direct attempt, unless that has lost the last time.
	detourDelay = 300 * time.Millisecond
	// For directSuccessLifetime after a direct connection, its address needs no detour. The head start for other addresses
	// of its kind is then unlikelyDetourDelay, which exceeds a handshake that loses a packet.
	directSuccessLifetime, unlikelyDetourDelay = time.Minute, 2 * time.Second
)

// rawDialer opens the connection beneath TLS.
type rawDialer func(context.Context) (net.Conn, error)

// directHistory describes the direct attempts on one address, or on one kind of address.
type directHistory struct {
	successTime atomic.Pointer[time.Time]
	hasLost     atomic.Bool
}

func (h *directHistory) hasRecentSuccess() bool {
	last := h.successTime.Load()
	return last != nil && time.Since(*last) < directSuccessLifetime
}

func (h *directHistory) recordOutcome(hasWon bool) {
	if h.hasLost.Store(!hasWon); hasWon {
		h.successTime.Store(new(time.Now()))
	}
}

// detours is a dialer's knowledge of its network. It is safe for concurrent use.
type detours struct {
	// findProxy applies HTTPS_PROXY and NO_PROXY. It never selects a proxy for a loopback address.
	findProxy func(*url.URL) (*url.URL, error)
	logins    *loginLimiter
	// histories is indexed by whether the address is at the dialer's own site, and whether it has httpsPort.
	histories [2][2]directHistory
	// addressHistories maps each address that has detours to its *directHistory.
	addressHistories sync.Map
}

func newDetours() *detours {
	return &detours{findProxy: httpproxy.FromEnvironment().ProxyFunc(), logins: newLoginLimiter()}
}

func hasHTTPSPort(address string) bool { return strings.HasSuffix(address, ":"+httpsPort) }

func getIndex(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// listDetours returns the other ways to address. The nodes of a site have none, since their ports must be open anyway.
func (d *Dialer) listDetours(address string) (dialers []rawDialer) {
	if d.credentials != nil && d.credentials.GetPrincipal().Role.IsSiteNode() {
		return nil
	}
	if proxyURL, _ := d.detours.findProxy(&url.URL{Scheme: "https", Host: address}); proxyURL != nil && d.proxy.url == nil {
		dialers = append(dialers, func(ctx context.Context) (net.Conn, error) {
			if proxyURL.Scheme != "http" {
				return nil, fmt.Errorf("HTTPS_PROXY has the scheme %q, expected http", proxyURL.Scheme)
			}
			withPort := &url.URL{User: proxyURL.User, Host: net.JoinHostPort(proxyURL.Hostname(), cmp.Or(proxyURL.Port(), "80"))}
			return d.dialThroughProxy(ctx, Proxy{Host: d.proxy.Host, url: withPort, logins: d.detours.logins}, address)
		})
	}
	if d.credentials == nil || hasHTTPSPort(address) {
		return dialers
	}
	for _, gateway := range GetGatewayTargets(d.trust.GetSite(d.credentials.GetPrincipal().Site)) {
		if hasHTTPSPort(gateway.Address) {
			dialers = append(dialers, func(ctx context.Context) (net.Conn, error) { return d.dialThroughGateway(ctx, gateway, address) })
		}
	}
	return dialers
}

// dialThroughProxy is proxy.Dial that makes the sessions free connections if they have filled the proxy.
func (d *Dialer) dialThroughProxy(ctx context.Context, proxy Proxy, address string) (net.Conn, error) {
	if proxy.isDirect(address) {
		return proxy.Dial(ctx, address)
	}
	defer time.AfterFunc(multipath.SlowDialDuration, d.sessions.CheckConnectionShortage).Stop()
	connection, err := proxy.Dial(ctx, address)
	if err != nil && ctx.Err() == nil {
		d.sessions.CheckConnectionShortage()
	}
	return connection, err
}

// dialAnyWay returns the first verified connection to target. The direct attempt uses the configured proxy, if any.
func (d *Dialer) dialAnyWay(ctx context.Context, target Target, protocol string) (*secureConnection, error) {
	dialDirectly := func(ctx context.Context) (net.Conn, error) { return d.dialThroughProxy(ctx, d.proxy, target.Address) }
	others := d.listDetours(target.Address)
	if len(others) == 0 {
		return d.dialSecurely(ctx, target, protocol, dialDirectly, &d.Traffic)
	}
	isOwnSite := d.credentials != nil && d.credentials.GetPrincipal().Site == target.Peer.Site
	history := &d.detours.histories[getIndex(isOwnSite)][getIndex(hasHTTPSPort(target.Address))]
	stored, _ := d.detours.addressHistories.LoadOrStore(target.Address, &directHistory{})
	addressHistory, headStart := stored.(*directHistory), detourDelay
	switch {
	case addressHistory.hasRecentSuccess():
		others = nil
	case history.hasRecentSuccess() && !addressHistory.hasLost.Load():
		headStart = unlikelyDetourDelay
	case history.hasLost.Load() || addressHistory.hasLost.Load():
		headStart = 0
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		index      int
		connection *secureConnection
		err        error
	}
	outcomes, directEnded := make(chan outcome), make(chan struct{})
	for index, dial := range append([]rawDialer{dialDirectly}, others...) {
		go func() {
			if index > 0 {
				select {
				case <-directEnded:
				case <-time.After(headStart):
				case <-ctx.Done():
				}
			}
			connection, err := d.dialSecurely(ctx, target, protocol, dial, &d.Traffic)
			outcomes <- outcome{index, connection, err}
		}()
	}
	failures := make([]error, 1+len(others))
	for remainingCount := len(failures) - 1; remainingCount >= 0; remainingCount-- {
		next := <-outcomes
		if failures[next.index] = next.err; next.err != nil {
			if next.index == 0 {
				close(directEnded)
			}
			continue
		}
		history.recordOutcome(next.index == 0)
		addressHistory.recordOutcome(next.index == 0)
		go func() {
			for range remainingCount {
				if late := <-outcomes; late.err == nil {
					_ = late.connection.Close()
				}
			}
		}()
		return next.connection, nil
	}
	return nil, joinDialErrors(target, failures)
}

// joinDialErrors takes results of newDialError, the direct attempt's first.
func joinDialErrors(target Target, failures []error) error {
	var text strings.Builder
	for _, failure := range failures[1:] {
		text.WriteString("; " + strings.TrimPrefix(failure.Error(), "connect to "+target.String()+": "))
	}
	return errcode.New(errcode.Unavailable, "%w%s", failures[0], text.String())
}
