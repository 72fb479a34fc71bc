package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/errcode"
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

// Preconnect opens a bulk connection to target in the background, unless one is idle or already
// being opened. The next request takes it over.
func (d *Dialer) Preconnect(target Target) { d.PreconnectCount(target, 1) }

// PreconnectCount is Preconnect for connectionCount concurrent requests.
func (d *Dialer) PreconnectCount(target Target, connectionCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for range min(connectionCount, maxIdleConnectionCount) - len(d.idleConnections[target]) - len(d.preconnections[target]) {
		result := make(chan *bulkConnection)
		d.preconnections[target] = append(d.preconnections[target], result)
		go d.completePreconnection(target, result)
	}
}

// completePreconnection sends the connection, or nil, to the request that has claimed result, or
// else pools it.
func (d *Dialer) completePreconnection(target Target, result chan *bulkConnection) {
	connection, _ := d.dialBulk(d.ctx, target) // A request reports the error of its own attempt.
	d.mutex.Lock()
	isUnclaimed := removeElement(d.preconnections, target, result)
	if isUnclaimed && connection != nil {
		d.addIdleConnection(connection)
	}
	d.mutex.Unlock()
	if !isUnclaimed {
		result <- connection
	}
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
	var preconnection chan *bulkConnection
	d.mutex.Lock()
	if idle := d.idleConnections[target]; len(idle) > 0 {
		connection := idle[len(idle)-1]
		removeElement(d.idleConnections, target, connection)
		d.mutex.Unlock()
		_ = connection.SetReadDeadline(time.Time{})
		return connection, nil
	}
	if pending := d.preconnections[target]; len(pending) > 0 {
		preconnection = pending[0]
		removeElement(d.preconnections, target, preconnection)
	}
	d.mutex.Unlock()

	var connection *bulkConnection
	if preconnection != nil {
		select {
		case connection = <-preconnection:
		case <-ctx.Done():
			go func() {
				if connection := <-preconnection; connection != nil {
					d.releaseConnection(connection)
				}
			}()
			return nil, errcode.New(errcode.Unavailable, "connect to %s: %w", target, context.Cause(ctx))
		}
	}
	if connection == nil {
		var err error
		if connection, err = d.dialBulk(ctx, target); err != nil {
			return nil, err
		}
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
