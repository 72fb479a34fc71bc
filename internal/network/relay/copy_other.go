//go:build !linux

package relay

import (
	"io"
	"net"
)

// copyStream copies source to destination until either fails or source ends.
func copyStream(destination, source net.Conn) { _, _ = io.Copy(destination, source) }
