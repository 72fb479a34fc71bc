package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"net"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

const (
	// MaxLookupConnectionAge is when a server closes a lookup connection.
	MaxLookupConnectionAge = time.Minute
	// MaxLookupMessageSize bounds a message on a lookup connection, in bytes.
	MaxLookupMessageSize = 256 << 10
)

// LookupConnection carries protobuf messages, each after its size as a varint. Unlike with gRPC, one
// goroutine can read a request and write its reply.
type LookupConnection struct {
	net.Conn
	reader *bufio.Reader
}

func newLookupConnection(connection net.Conn) *LookupConnection {
	return &LookupConnection{Conn: connection, reader: bufio.NewReaderSize(connection, maxRecordSize)}
}

// AppendMessage appends the encoding of message that ReadMessage expects.
func AppendMessage(buffer []byte, message proto.Message) ([]byte, error) {
	buffer = binary.AppendUvarint(buffer, uint64(proto.Size(message)))
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
}

// ReadMessage waits for the next message.
func (c *LookupConnection) ReadMessage(message proto.Message) error {
	return protodelim.UnmarshalOptions{MaxSize: MaxLookupMessageSize}.UnmarshalFrom(c.reader, message)
}

// HasBufferedInput reports whether the beginning of another message has been read.
func (c *LookupConnection) HasBufferedInput() bool { return c.reader.Buffered() > 0 }

// SetLookupHandler makes the server accept lookup connections. handler must call RequirePeer. The
// connection is closed when handler returns.
func (s *Server) SetLookupHandler(handler func(context.Context, *LookupConnection)) {
	s.lookupHandler = handler
}

func (s *Server) serveLookups(ctx context.Context, connection *secureConnection) {
	ctx, cancel := context.WithTimeout(ctx, MaxLookupConnectionAge)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	s.lookupHandler(peer.NewContext(ctx, &peer.Peer{Addr: connection.RemoteAddr(), AuthInfo: connection.caller}), newLookupConnection(connection))
}

// DialLookups opens a lookup connection, which is closed when ctx ends or the dialer is closed.
func (d *Dialer) DialLookups(ctx context.Context, target Target) (*LookupConnection, error) {
	connection, err := d.dialTLS(ctx, target, protocolLookup)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(d.ctx, func() { _ = connection.Close() })
	context.AfterFunc(ctx, func() { _, _ = stop(), connection.Close() })
	return newLookupConnection(connection), nil
}
