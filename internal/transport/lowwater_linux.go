package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// waitForBytes returns at once if raw has unread bytes. Otherwise it waits for size bytes, or after
// maxLowWaterDelay for any. It leaves errors to the read that follows.
func waitForBytes(raw syscall.RawConn, size int) {
	resetMark := func() {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		})
	}
	var timer *time.Timer
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if timer != nil {
			return true
		}
		// Peeking also sees the end of the stream and a pending error, whose event may have passed.
		var first [1]byte
		if _, _, err := unix.Recvfrom(int(descriptor), first[:], unix.MSG_PEEK); err != unix.EAGAIN { //nolint:errorlint // A bare errno.
			return true
		}
		if unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, size) != nil {
			return true
		}
		// Lowering the mark raises an event if any bytes have arrived.
		timer = time.AfterFunc(maxLowWaterDelay, resetMark)
		return false
	})
	if timer != nil {
		timer.Stop()
		resetMark()
	}
}
