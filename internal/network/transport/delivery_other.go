//go:build !linux

package transport

import "net"

// hasUnacknowledgedBytes is false, because SIOCOUTQ is specific to Linux.
func hasUnacknowledgedBytes(net.Conn) bool { return false }
