package transport

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// rawWriteCount is incremented before each write and loaded after each read. That orders the two in
// Go's memory model when both ends are in one process, which package syscall does for ordinary calls.
var rawWriteCount atomic.Uint64

// rawConnection reads and writes without telling the Go scheduler of the system calls, which is
// safe because the socket never blocks. In a mostly idle process an ordinary call wakes the
// runtime's monitor thread, and that costs more than a small message does. See
// journal/decisions/tuning-transport.md for the gain.
type rawConnection struct {
	net.Conn
	raw         syscall.RawConn
	read, write rawCall
}

// rawCall is the state of one direction, which crypto/tls uses from one goroutine at a time.
type rawCall struct {
	trap   uintptr
	buffer []byte
	size   int
	errno  syscall.Errno
	// attempt is the method value attemptCall, allocated once.
	attempt func(descriptor uintptr) bool
}

// attemptCall returns false if the socket is not ready.
func (c *rawCall) attemptCall(descriptor uintptr) bool {
	for {
		size, _, errno := syscall.RawSyscall(c.trap, descriptor, uintptr(unsafe.Pointer(&c.buffer[0])), uintptr(len(c.buffer)))
		if c.size, c.errno = int(size), errno; errno != syscall.EINTR {
			return errno != syscall.EAGAIN
		}
	}
}

// runCall transfers some of buffer, which must not be empty.
func (c *rawCall) runCall(name string, waitForSocket func(func(uintptr) bool) error, buffer []byte) (int, error) {
	c.buffer = buffer
	err := waitForSocket(c.attempt)
	if c.buffer = nil; err != nil {
		return 0, err
	}
	if c.errno != 0 {
		return 0, &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, c.errno)}
	}
	return c.size, nil
}

// newRawConnection returns connection itself if that has no descriptor.
func newRawConnection(connection net.Conn) net.Conn {
	source, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return connection
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return connection
	}
	c := &rawConnection{Conn: connection, raw: raw, read: rawCall{trap: syscall.SYS_READ}, write: rawCall{trap: syscall.SYS_WRITE}}
	c.read.attempt, c.write.attempt = c.read.attemptCall, c.write.attemptCall
	return c
}

func (c *rawConnection) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	size, err := c.read.runCall("read", c.raw.Read, p)
	rawWriteCount.Load()
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (c *rawConnection) Write(p []byte) (writtenSize int, err error) {
	rawWriteCount.Add(1)
	for writtenSize < len(p) && err == nil {
		var size int
		size, err = c.write.runCall("write", c.raw.Write, p[writtenSize:])
		writtenSize += size
	}
	return writtenSize, err
}
