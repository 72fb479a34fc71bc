//go:build !linux

package transport

import "net"

// LimitUnsentSize has an effect only on Linux.
func LimitUnsentSize(net.Conn, int) {}
