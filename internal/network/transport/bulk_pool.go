package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	// maxIdleConnectionCount bounds the pooled bulk connections to one target.
	maxIdleConnectionCount = 64
	// bulkIdleTimeout is shorter than the server's, so that the client closes first.
	bulkIdleTimeout = 90 * time.Second
	// endOfBodyTimeout is how long a closed response may take to end before its connection is closed.
	endOfBodyTimeout = time.Second
)

// bulkConnection is an HTTP/1.1 connection. One readReply goroutine runs for each request.
type bulkConnection struct {
	*secureConnection
	dialer   *Dialer
	target   Target
	reader   *bufio.Reader
	replies  chan bulkReply
	isPooled bool // it has been idle, so the server may have closed it
}

func (d *Dialer) dialBulk(ctx context.Context, target Target) (*bulkConnection, error) {
	secure, err := d.dialTLS(ctx, target, protocolBulk)
	if err != nil {
		return nil, err
	}
	return &bulkConnection{secureConnection: secure, dialer: d, target: target, reader: bufio.NewReader(secure), replies: make(chan bulkReply, 1)}, nil
}

// acquireConnection returns a connection whose readReply is running.
func (d *Dialer) acquireConnection(ctx context.Context, target Target) (*bulkConnection, error) {
	if ctx.Err() != nil {
		return nil, errcode.New(errcode.Unavailable, "connect to %s: %w", target, context.Cause(ctx))
	}
	if d.ctx.Err() != nil {
		return nil, errDialerClosed
	}
	d.mutex.Lock()
	if idle := d.idleConnections[target]; len(idle) > 0 {
		connection := idle[len(idle)-1]
		removeElement(d.idleConnections, target, connection)
		d.mutex.Unlock()
		_ = connection.SetReadDeadline(time.Time{})
		return connection, nil
	}
	d.mutex.Unlock()

	connection, err := d.dialBulk(ctx, target)
	if err != nil {
		return nil, err
	}
	go connection.readReply()
	return connection, nil
}

// releaseConnection pools a connection that has no request in progress.
func (d *Dialer) releaseConnection(connection *bulkConnection) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addIdleConnection(connection)
}

// addIdleConnection requires d.mutex.
func (d *Dialer) addIdleConnection(connection *bulkConnection) {
	if d.ctx.Err() != nil || len(d.idleConnections[connection.target]) >= maxIdleConnectionCount {
		_ = connection.Close()
		return
	}
	connection.isPooled = true
	_ = connection.SetReadDeadline(time.Now().Add(bulkIdleTimeout))
	d.idleConnections[connection.target] = append(d.idleConnections[connection.target], connection)
	go connection.readReply()
}

// removeIdleConnection reports whether connection was in the pool.
func (d *Dialer) removeIdleConnection(connection *bulkConnection) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return removeElement(d.idleConnections, connection.target, connection)
}

// releaseAtEnd pools the connection if body has no more bytes, and otherwise closes it.
func (c *bulkConnection) releaseAtEnd(body io.Reader) {
	_ = c.SetReadDeadline(time.Now().Add(endOfBodyTimeout))
	if n, err := body.Read(make([]byte, 1)); n == 0 && errors.Is(err, io.EOF) {
		c.dialer.releaseConnection(c)
	} else {
		_ = c.Close()
	}
}

// removeElement reports whether lists[target] held element.
func removeElement[T comparable](lists map[Target][]T, target Target, element T) bool {
	list := lists[target]
	index := slices.Index(list, element)
	if index < 0 {
		return false
	}
	if lists[target] = slices.Delete(list, index, index+1); len(list) == 1 {
		delete(lists, target)
	}
	return true
}
