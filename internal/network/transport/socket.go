package transport

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
)

const (
	// batchSize is the most plaintext that one system call carries, in bytes. crypto/tls by itself
	// makes one call for each 16 KiB record. A batch is one segment of an origin's response, or
	// one row of a group in the default layout.
	batchSize = 512 << 10
	// copySize is the unit of copyInBatches, in bytes.
	copySize = 256 << 10
	// maxPlaintextSize and maxRecordSize are the payload and the wire size of a full TLS 1.3 record,
	// in bytes.
	maxPlaintextSize = 16 << 10
	maxRecordSize    = maxPlaintextSize + 22
	// bufferSize holds a batch, its record overhead and the HTTP framing around it.
	bufferSize = batchSize + 3*maxRecordSize
)

type buffer = [bufferSize]byte

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// Traffic counts the bytes of TLS connections.
type Traffic struct{ SentBytes, ReceivedBytes atomic.Uint64 }

// socket lies beneath TLS and batches its records into few system calls. It holds buffers only
// while bytes flow.
type socket struct {
	net.Conn
	// original is Conn without the wrappers of this package.
	original net.Conn
	traffic  *Traffic
	arrivals *arrivalCounter

	// The read fields are guarded by the input mutex of the tls.Conn above.
	readBuffer *buffer
	unread     []byte // part of readBuffer
	streaming  bool   // the last system call suggested that more bytes are waiting

	writeMutex  sync.Mutex
	batchDepth  int // writes are deferred while it is positive
	writeBuffer *buffer
	pendingSize int
	writeError  error
}

func (s *socket) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		if !s.streaming {
			n, err := s.readSystem(p)
			s.streaming = n == len(p) && n >= maxRecordSize/2
			return n, err
		}
		s.readBuffer = bufferPool.Get().(*buffer)
		n, err := s.readSystem(s.readBuffer[:])
		s.streaming = n >= maxRecordSize
		if n == 0 {
			s.releaseReadBuffer()
			return 0, err
		}
		s.unread = s.readBuffer[:n]
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		s.releaseReadBuffer()
	}
	return n, nil
}

func (s *socket) readSystem(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.traffic.ReceivedBytes.Add(uint64(n))
	s.arrivals.addBytes(n)
	return n, err
}

func (s *socket) writeSystem(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.traffic.SentBytes.Add(uint64(n))
	return n, err
}

func (s *socket) releaseReadBuffer() {
	bufferPool.Put(s.readBuffer)
	s.readBuffer, s.unread = nil, nil
}

func (s *socket) Write(p []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batchDepth == 0 || len(p) > bufferSize-s.pendingSize {
		s.flushWrites()
	}
	if s.writeError != nil {
		return 0, s.writeError
	}
	if s.batchDepth == 0 || len(p) > bufferSize {
		return s.writeSystem(p)
	}
	if s.writeBuffer == nil {
		s.writeBuffer = bufferPool.Get().(*buffer)
	}
	s.pendingSize += copy(s.writeBuffer[s.pendingSize:], p)
	return len(p), nil
}

// beginBatch defers writes until the matching endBatch, or until the buffer is full.
func (s *socket) beginBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batchDepth++
}

// endBatch returns err, or else the error of a deferred write.
func (s *socket) endBatch(err error) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batchDepth--; s.batchDepth == 0 {
		s.flushWrites()
	}
	if err != nil {
		return err
	}
	return s.writeError
}

// flushWrites requires s.writeMutex.
func (s *socket) flushWrites() {
	if s.writeBuffer != nil {
		_, s.writeError = s.writeSystem(s.writeBuffer[:s.pendingSize])
		bufferPool.Put(s.writeBuffer)
		s.writeBuffer, s.pendingSize = nil, 0
	}
}

// secureConnection is an established TLS connection with batched writes.
type secureConnection struct {
	// Conn is a *tls.Conn, or a *multipath.Stream over several. The interface type hides it from net/http, which would otherwise
	// negotiate the protocol again.
	net.Conn
	socket     *socket
	caller     *caller // the other end
	isOutbound bool
	// leaveRoute is set for a connection to a core.
	leaveRoute func() bool
}

func (c *secureConnection) Write(p []byte) (int, error) {
	if len(p) < maxRecordSize {
		return c.Conn.Write(p)
	}
	c.socket.beginBatch()
	n, err := c.Conn.Write(p)
	return n, c.socket.endBatch(err)
}

// Close omits the TLS closure alert, which would block on a stalled peer. HTTP and gRPC detect
// truncation by their own framing.
func (c *secureConnection) Close() error {
	if c.leaveRoute != nil {
		c.leaveRoute()
	}
	return c.socket.Close()
}

// CloseWrite lets net/http deliver an error response before it closes the connection.
func (c *secureConnection) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// copyInBatches is io.Copy with a pooled buffer of copySize.
func copyInBatches(destination io.Writer, source io.Reader) (int64, error) {
	scratch := bufferPool.Get().(*buffer)
	defer bufferPool.Put(scratch)
	return io.CopyBuffer(struct{ io.Writer }{destination}, source, scratch[:copySize])
}

// Read fails once the certificate of a dialled node is revoked, so that no pooled connection outlives
// that. A server checks its caller at each call instead, and can return the cause.
func (c *secureConnection) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.isOutbound && c.caller.certificate.Principal.Role.IsSiteNode() {
		if refusal := c.caller.verifyCertificate(context.Background()); refusal != nil {
			return 0, refusal
		}
	}
	return n, err
}
