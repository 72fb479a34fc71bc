package multipath

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// newLossReader returns a function that tells whether packets have arrived out of order on connection since its last call.
func newLossReader(connection net.Conn) func() lossReport {
	if wrapper, isWrapper := connection.(interface{ GetSocket() net.Conn }); isWrapper {
		connection = wrapper.GetSocket()
	}
	var socket syscall.RawConn
	if source, hasDescriptor := connection.(syscall.Conn); hasDescriptor {
		socket, _ = source.SyscallConn() // It fails only for a closed connection.
	}
	var lastCount uint32
	var report lossReport
	readCount := func(descriptor uintptr) {
		// Linux has both fields since 5.4.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Snd_wnd > 0 {
			if report = lossAbsent; info.Rcv_ooopack != lastCount {
				report, lastCount = lossPresent, info.Rcv_ooopack
			}
		}
	}
	return func() lossReport {
		if report = lossUnknown; socket != nil {
			_ = socket.Control(readCount)
		}
		return report
	}
}
