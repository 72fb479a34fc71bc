package transport

import (
	"net"
)

// NewPrefixedConnection returns a connection whose reads yield prefix, and then the bytes of connection.
func NewPrefixedConnection(connection net.Conn, prefix []byte) net.Conn {
	return &prefixedConnection{Conn: connection, prefix: prefix}
}

type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Read(p []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.prefix)
	c.prefix = c.prefix[n:]
	return n, nil
}
