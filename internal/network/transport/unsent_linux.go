package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsentSize makes writes to a connection of Web.AddConnection wait while size bytes are queued that the peer's
// window has not admitted. Bytes in flight do not count, so a long path stays full. Size 0 restores the default.
func LimitUnsentSize(connection net.Conn, size int) {
	secure, isSecure := connection.(*secureConnection)
	if !isSecure {
		return
	}
	var raw syscall.RawConn
	switch inner := secure.socket.Conn.(type) {
	case *rawConnection:
		raw = inner.raw
	case syscall.Conn:
		raw, _ = inner.SyscallConn()
	}
	if raw != nil {
		// Without the option, the socket only buffers more.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
		})
	}
}
