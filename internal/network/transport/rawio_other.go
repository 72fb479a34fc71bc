//go:build !linux

package transport

import "net"

// newRawConnection returns connection: only Linux has a stable interface for raw system calls.
func newRawConnection(connection net.Conn) net.Conn { return connection }
