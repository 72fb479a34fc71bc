package relay

import (
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/network/transport"
)

// copyStream splices source to destination inside the kernel until either fails or source ends.
//
// A plain io.Copy would hold a 1 MiB pipe while it waits. Linux gives an unprivileged user 64 of
// those and then only 8 KiB pipes, so this function takes a pipe only for bytes that have arrived.
func copyStream(destination, source net.Conn) {
	socket, isTCP := transport.GetTCPConnection(source)
	if !isTCP {
		_, _ = io.Copy(destination, source)
		return
	}
	raw, err := socket.SyscallConn()
	var readableSize int
	var peeked [1]byte
	checkReadable := func(descriptor uintptr) bool {
		if readableSize, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ); readableSize > 0 {
			return true
		}
		// Tell an idle connection from an ended one.
		var err error
		readableSize, _, err = unix.Recvfrom(int(descriptor), peeked[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
		return !errors.Is(err, unix.EAGAIN)
	}
	for err == nil {
		if err = raw.Read(checkReadable); err != nil || readableSize <= 0 {
			return
		}
		_, err = io.CopyN(destination, socket, int64(readableSize))
	}
}
