package multipath

import (
	"net"
	"syscall"
	"unsafe"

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
		// An ordinary system call would wake the runtime's monitor thread for each frame.
		var info unix.TCPInfo
		size := uint32(unix.SizeofTCPInfo)
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		// Linux has both fields since 5.4.
		if errno == 0 && info.Snd_wnd > 0 {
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
