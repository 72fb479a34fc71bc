// Package host describes the machine on which a node or command runs.
package host

import (
	"context"
	"net"
)

// Network opens stream connections by HOST:PORT.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Host holds what a process may use of its machine. The zero value is the operating system.
type Host struct {
	// Network replaces TCP unless it is nil.
	Network Network
	// LacksNotifications leaves changed files to scans.
	LacksNotifications bool
}

// Listen binds address.
func (h Host) Listen(address string) (net.Listener, error) {
	if h.Network != nil {
		return h.Network.Listen(address)
	}
	return net.Listen("tcp", address)
}

// Dial connects to address.
func (h Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	if h.Network != nil {
		return h.Network.Dial(ctx, address)
	}
	var dialer net.Dialer
	return dialer.DialContext(ctx, "tcp", address)
}
