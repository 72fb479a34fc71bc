// Package memnet is an in-memory network with TCP's semantics and injectable faults. It waits only on
// channels and timers, so it runs in the virtual time of testing/synctest.
package memnet

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

const (
	// minDelay is the least one-way delay. Without it, a loop of requests would stop virtual time.
	minDelay    = 100 * time.Microsecond
	backlogSize = 4096
)

// Network connects Hosts. It is safe for concurrent use.
type Network struct {
	// mutex guards all state, also that of hosts and connections. Nothing waits while holding it.
	mutex       sync.Mutex
	conditions  wan.Conditions
	listeners   map[string]*listener
	connections map[*Connection]bool
	traffic     map[string]wan.Traffic
	isStalled   func(*Connection) bool
	isDropped   func(*Host, string) bool
	// changed wakes the dials that a cut holds.
	changed  signal
	lastPort uint16
}

// New returns a network without sites.
func New() *Network {
	return &Network{listeners: map[string]*listener{}, connections: map[*Connection]bool{}, traffic: map[string]wan.Traffic{}}
}

// SetConditions replaces the sites, delays and cuts, also for open connections. Link rates are ignored.
func (n *Network) SetConditions(conditions wan.Conditions) {
	n.applyChange(func() { n.conditions = conditions })
}

// SetStalls holds the bytes of each present and future connection for which isStalled is true, until the next
// call. isStalled may be nil, and runs under the network's mutex.
func (n *Network) SetStalls(isStalled func(*Connection) bool) {
	n.applyChange(func() { n.isStalled = isStalled })
}

// SetFirewall silently drops the connection attempts for which isDropped returns true.
func (n *Network) SetFirewall(isDropped func(source *Host, address string) bool) {
	n.applyChange(func() { n.isDropped = isDropped })
}

// GetTraffic returns the cross-site bytes of each site.
func (n *Network) GetTraffic() map[string]wan.Traffic {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return maps.Clone(n.traffic)
}

// applyChange calls change under the mutex, and makes every blocked call check its condition again.
func (n *Network) applyChange(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	n.changed.wakeAll()
	for connection := range n.connections {
		connection.wakeAll()
	}
}

func (n *Network) findSite(address string) string {
	ip, _, _ := net.SplitHostPort(address)
	for _, site := range n.conditions.Sites {
		if site.Host == ip {
			return site.Name
		}
	}
	return ""
}

func (n *Network) getDelay(from, to string) time.Duration {
	return max(minDelay, n.conditions.Delays[wan.Path{From: from, To: to}])
}

// Host is the network of one process. It implements host.Network.
type Host struct {
	Name, Site string
	// ObserveWrite, if set before the first connection, is called before each write of this host.
	ObserveWrite func(connection *Connection, size int)

	network           *Network
	isPaused, isEnded bool
}

// NewHost returns a process at site. With an empty site, no cut affects it.
func (n *Network) NewHost(name, site string) *Host { return &Host{Name: name, Site: site, network: n} }

// SetPaused holds all that the host sends and receives, or delivers it.
func (h *Host) SetPaused(isPaused bool) { h.network.applyChange(func() { h.isPaused = isPaused }) }

// Close closes the host's sockets, as the end of its process does. Later calls of Listen and Dial fail.
func (h *Host) Close() {
	h.network.applyChange(func() {
		h.isEnded, h.isPaused = true, false
		for _, bound := range h.network.listeners {
			if bound.host == h {
				bound.closeLocked()
			}
		}
		for connection := range h.network.connections {
			for _, side := range []*endpoint{connection.client, connection.server} {
				if side.host == h {
					side.closeLocked()
				}
			}
		}
	})
}

// Listen binds address, which is IP:PORT.
func (h *Host) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	switch {
	case err != nil:
	case h.isEnded:
		err = net.ErrClosed
	case h.network.listeners[address] != nil:
		err = syscall.EADDRINUSE
	default:
		h.network.listeners[address] = &listener{host: h, address: parsed, backlog: make(chan *endpoint, backlogSize)}
		return h.network.listeners[address], nil
	}
	return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
}

// Dial connects to address after one round trip. Across a cut, it waits until ctx ends.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	site := n.findSite(address)
	replyTime := time.Now().Add(n.getDelay(h.Site, site) + n.getDelay(site, h.Site))
	for ctx.Err() == nil && time.Now().Before(replyTime) {
		n.changed.waitUnlocked(&n.mutex, ctx.Done(), replyTime)
	}
	for ctx.Err() == nil && !h.isEnded && !h.canReach(site, address) {
		n.changed.waitUnlocked(&n.mutex, ctx.Done())
	}
	bound, err := n.listeners[address], ctx.Err()
	switch {
	case err != nil:
	case h.isEnded:
		err = syscall.ENETDOWN
	case bound == nil || len(bound.backlog) == backlogSize:
		err = syscall.ECONNREFUSED
	default:
		connection := newConnection(h, bound)
		bound.backlog <- connection.server
		return connection.client, nil
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
}

func (h *Host) canReach(site, address string) bool {
	conditions := h.network.conditions
	if h.network.isDropped != nil && h.network.isDropped(h, address) {
		return false
	}
	return !h.isPaused && !conditions.Cuts[wan.Path{From: h.Site, To: site}] && !conditions.Cuts[wan.Path{From: site, To: h.Site}] &&
		(site == h.Site || !slices.Contains(conditions.BlockedAddresses, address))
}

// allocateAddress returns the local address of an outbound connection.
func (h *Host) allocateAddress() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	for _, site := range h.network.conditions.Sites {
		if site.Name == h.Site {
			ip = netip.MustParseAddr(site.Host)
		}
	}
	h.network.lastPort++
	return netip.AddrPortFrom(ip, h.network.lastPort|1<<15)
}

type listener struct {
	host     *Host
	address  netip.AddrPort
	backlog  chan *endpoint
	isClosed bool
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, &net.OpError{Op: "accept", Net: "tcp", Err: net.ErrClosed}
}

func (l *listener) Close() error {
	l.host.network.applyChange(l.closeLocked)
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.host.network.listeners, l.address.String())
	close(l.backlog)
	for pending := range l.backlog {
		pending.closeLocked()
	}
}

// signal is a condition variable with deadlines. Its methods require the network's mutex.
type signal struct{ channel chan struct{} }

func (s *signal) wakeAll() {
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// waitUnlocked releases mutex until wakeAll, the end of done, or the first of the non-zero deadlines.
func (s *signal) waitUnlocked(mutex *sync.Mutex, done <-chan struct{}, deadlines ...time.Time) {
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	woken := s.channel
	mutex.Unlock()
	defer mutex.Lock()
	var expired <-chan time.Time
	if deadlines = slices.DeleteFunc(deadlines, time.Time.IsZero); len(deadlines) > 0 {
		timer := time.NewTimer(time.Until(slices.MinFunc(deadlines, time.Time.Compare)))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-woken:
	case <-done:
	case <-expired:
	}
}
