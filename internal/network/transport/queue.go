package transport

import (
	"net"
	"sync"
)

// ConnectionQueue is a net.Listener for connections that were established elsewhere.
type ConnectionQueue struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

// NewConnectionQueue returns an open queue whose Addr is address.
func NewConnectionQueue(address net.Addr) *ConnectionQueue {
	return &ConnectionQueue{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

// Add blocks until Accept returns connection, or closes it if the queue is closed first.
func (q *ConnectionQueue) Add(connection net.Conn) {
	select {
	case q.connections <- connection:
	case <-q.closed:
		_ = connection.Close()
	}
}

// Accept implements net.Listener.
func (q *ConnectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (q *ConnectionQueue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

// Addr implements net.Listener.
func (q *ConnectionQueue) Addr() net.Addr { return q.address }
