package transport

import (
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A link delivers a stream in small bursts, and waking a thread for each costs more than
// decrypting it. When the reader says how much it needs, the kernel wakes it only once that has
// arrived (SO_RCVLOWAT).
const (
	// minLowWaterSize and maxLowWaterSize bound the bytes that one wait asks for.
	minLowWaterSize = 32 << 10
	maxLowWaterSize = 1 << 20
	// upperBufferSize is what TLS and HTTP may hold above the socket, in bytes: a decrypted record,
	// a raw one and the HTTP reader's buffer.
	upperBufferSize = 2*maxRecordSize + 8<<10
	// maxLowWaterDelay bounds a wait for the mark, so that a slow stream still shows progress.
	maxLowWaterDelay = 200 * time.Millisecond
)

// PromiseFullReads declares that the response always has enough bytes left to fill the buffer of
// a Read, as when the caller uses io.ReadFull with known sizes. body, a result of DoBulk, then wakes
// its reader less often. A broken promise delays a Read by at most 200 ms.
func PromiseFullReads(body io.Reader) {
	if response, ok := body.(*bulkBody); ok {
		response.hasFullReads = true
	}
}

// lowWaterMark is the read state of a socket whose reader has promised full reads.
type lowWaterMark struct {
	// neededSize is the number of bytes that the current Read still needs from the kernel.
	neededSize int
	raw        syscall.RawConn
	// raisedSize is the socket's mark, or 0 for the default. Changing it requires mutex.
	raisedSize atomic.Int32
	mutex      sync.Mutex
}

// expectBytes announces a Read of size bytes above TLS, or with 0 its end.
func (s *socket) expectBytes(size int) {
	s.lowWater.neededSize = size - upperBufferSize - len(s.unread)
}

// readBatch is s.Conn.Read, but waits for the needed bytes if none is available.
func (s *socket) readBatch(p []byte) (int, error) {
	mark := &s.lowWater
	if mark.neededSize >= minLowWaterSize && mark.raw == nil {
		if connection, ok := s.Conn.(syscall.Conn); ok {
			mark.raw, _ = connection.SyscallConn() // Without it, reads are not batched.
		}
	}
	if mark.neededSize >= minLowWaterSize && mark.raw != nil {
		mark.waitForBytes(min(mark.neededSize, maxLowWaterSize))
	} else if mark.raisedSize.Load() > 0 {
		mark.waitForBytes(0)
	}
	n, err := s.Conn.Read(p)
	mark.neededSize -= n
	return n, err
}
