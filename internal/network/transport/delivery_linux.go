package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasUnacknowledgedBytes is also true for a closed socket, which cannot be asked.
func hasUnacknowledgedBytes(connection net.Conn) bool {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	var byteCount int
	controlErr := raw.Control(func(descriptor uintptr) { byteCount, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return controlErr != nil || err != nil || byteCount > 0
}
