package transport

import (
	"cmp"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// getCongestionControl returns the algorithm of connection and a function that replaces it, or "" if connection has none.
func getCongestionControl(connection net.Conn) (algorithm string, setAlgorithm func(name string) error) {
	source, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return "", nil
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return "", nil
	}
	_ = raw.Control(func(descriptor uintptr) { // Either error leaves algorithm empty.
		algorithm, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	return algorithm, func(name string) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
		})
		return cmp.Or(controlErr, err)
	}
}
