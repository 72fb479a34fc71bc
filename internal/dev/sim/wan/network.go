// Package wan emulates a wide-area network between sites with one HTTP CONNECT proxy per site. It
// applies a shared rate per site and direction and a delay per pair, cuts links silently, and
// counts every cross-site byte. It connects only to the hosts of its own sites.
package wan

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Site is one endpoint of the network.
type Site struct {
	Name string
	// Host is the IP address of the site's nodes and of its proxy.
	Host string
	// BytesPerSecond limits each direction; 0 is unshaped.
	BytesPerSecond int64
}

// Path is the direction from one site to another.
type Path struct{ From, To string }

// Conditions describe the whole network.
type Conditions struct {
	Sites []Site
	// Delays are one-way.
	Delays map[Path]time.Duration
	// Cuts hold bytes, as an outage does, until they are lifted.
	Cuts map[Path]bool
	// BlockedAddresses refuse new connections from other sites, as a stateful firewall does.
	BlockedAddresses []string
	// The cores of UnrelayedSites can open no tunnel through another core.
	UnrelayedSites []string
}

// Traffic counts a site's cross-site bytes.
type Traffic struct {
	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
}

// link is one direction of a site's connection: a first-in, first-out queue with a fixed rate.
type link struct {
	bytesPerSecond atomic.Int64
	byteCount      atomic.Uint64
	// flushCount grows when the rate rises, which releases what was queued at the old rate.
	flushCount atomic.Uint64

	mutex    sync.Mutex
	idleTime time.Time // when the last reserved byte has been transmitted
}

// reserveBytes queues size bytes and returns when their transmission ends. An idle link earns no credit.
func (l *link) reserveBytes(now time.Time, size int) time.Time {
	rate := l.bytesPerSecond.Load()
	if rate == 0 {
		return now
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.idleTime.Before(now) {
		l.idleTime = now
	}
	l.idleTime = l.idleTime.Add(time.Duration(int64(size) * int64(time.Second) / rate))
	return l.idleTime
}

// setRate changes the rate. Transmission times that a lower rate fixed would outlast it, so a rise
// flushes the queue.
func (l *link) setRate(bytesPerSecond int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.bytesPerSecond.Swap(bytesPerSecond); previous != 0 && (bytesPerSecond == 0 || bytesPerSecond > previous) {
		l.idleTime = time.Time{}
		l.flushCount.Add(1)
	}
}

type endpoint struct {
	name             string
	uplink, downlink link
}

// revision is an immutable view of the conditions.
type revision struct {
	Conditions
	endpointsByHost map[string]*endpoint
	replaced        chan struct{}
}

// Network forwards connections between sites. The zero value has no sites.
type Network struct {
	mutex   sync.Mutex // serializes SetConditions
	current atomic.Pointer[revision]
}

// SetConditions applies conditions, also to open connections, and starts the proxies of new sites,
// which run until ctx ends.
func (n *Network) SetConditions(ctx context.Context, conditions Conditions) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := n.current.Load()
	if previous == nil {
		previous = &revision{replaced: make(chan struct{})}
	}
	next := &revision{Conditions: conditions, endpointsByHost: map[string]*endpoint{}, replaced: make(chan struct{})}
	for _, site := range conditions.Sites {
		siteEndpoint := previous.endpointsByHost[site.Host]
		if siteEndpoint == nil {
			siteEndpoint = &endpoint{name: site.Name}
			if err := n.startProxy(ctx, site.Host, siteEndpoint); err != nil {
				return err
			}
		}
		siteEndpoint.uplink.setRate(site.BytesPerSecond)
		siteEndpoint.downlink.setRate(site.BytesPerSecond)
		next.endpointsByHost[site.Host] = siteEndpoint
	}
	n.current.Store(next)
	close(previous.replaced)
	return nil
}

// GetTraffic returns the counters by site name.
func (n *Network) GetTraffic() map[string]Traffic {
	traffic := map[string]Traffic{}
	for _, site := range n.current.Load().endpointsByHost {
		traffic[site.name] = Traffic{site.uplink.byteCount.Load(), site.downlink.byteCount.Load()}
	}
	return traffic
}

// waitUntilConnected blocks while path is cut, and returns its delay.
func (n *Network) waitUntilConnected(ctx context.Context, path Path) (time.Duration, error) {
	for {
		current := n.current.Load()
		if !current.Cuts[path] {
			return current.Delays[path], nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}
