//go:build !linux || race

package transport

import "net"

// newRawConnection returns connection. The race detector learns from ordinary system calls that a
// write precedes its read.
func newRawConnection(connection net.Conn) net.Conn { return connection }
