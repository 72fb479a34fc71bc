package transport

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls in this file never block, and are raw for the same reason as those of rawConnection.

// setSize changes the socket's mark. Lowering it raises an event if enough bytes have arrived.
func (m *lowWaterMark) setSize(size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if int(m.raisedSize.Load()) == size {
		return
	}
	_ = m.raw.Control(func(descriptor uintptr) {
		value := int32(max(size, 1))
		_, _, errno := syscall.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT,
			uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
		if errno == 0 {
			m.raisedSize.Store(int32(size))
		}
	})
}

// waitForBytes returns when a read cannot block: at once if the socket has unread bytes, and
// otherwise when it has size bytes, or after maxLowWaterDelay any. With a size of 0 it waits for any
// byte. It leaves errors to the read that follows.
//
// The mark stays raised afterwards, so that bytes which arrive while the reader is busy wake no thread.
func (m *lowWaterMark) waitForBytes(size int) {
	var timer *time.Timer
	isWaiting := false
	err := m.raw.Read(func(descriptor uintptr) (isDone bool) {
		// Peeking also sees the end of the stream and a pending error, whose event may have passed.
		var first byte
		_, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&first)), 1, unix.MSG_PEEK, 0, 0)
		if errno != syscall.EAGAIN {
			return true
		}
		if !isWaiting {
			isWaiting = true
			if m.setSize(size); size > 0 {
				timer = time.AfterFunc(maxLowWaterDelay, func() { m.setSize(0) })
			}
		}
		return false
	})
	if timer != nil {
		timer.Stop()
	}
	if err != nil {
		m.setSize(0) // the deadline may be extended before the read
	}
}
