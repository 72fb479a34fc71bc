package transport

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/fedstore/fedstore/internal/base/timing"
)

// maxDeliveryPollInterval bounds the delay that WaitForDelivery adds to the connection's next request.
const maxDeliveryPollInterval = 10 * time.Millisecond

type webConnectionKey struct{}

// WithWebConnection is the http.Server.ConnContext for the connections of Web.AddConnection.
func WithWebConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, webConnectionKey{}, connection.(*secureConnection))
}

// AfterReply has observe called when the client sends its next request on the connection of ctx, or when that closes.
// Only a next request shows that the reply has also passed a proxy that does not pool its connections.
func AfterReply(ctx context.Context, observe func(isReused bool)) {
	if connection, isWeb := ctx.Value(webConnectionKey{}).(*secureConnection); isWeb {
		connection.afterReply = observe
	} else {
		observe(false)
	}
}

// RecordWebRequest must be called with the context of each request, before it is handled.
func RecordWebRequest(ctx context.Context) {
	if connection, isWeb := ctx.Value(webConnectionKey{}).(*secureConnection); isWeb {
		connection.endReply(true)
	}
}

// RecordWebConnectionState is the http.Server.ConnState for the connections of Web.AddConnection.
func RecordWebConnectionState(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		connection.(*secureConnection).endReply(false)
	}
}

func (c *secureConnection) endReply(isReused bool) {
	if observe := c.afterReply; observe != nil {
		c.afterReply = nil
		observe(isReused)
	}
}

// WaitForDelivery flushes response, and returns nil once the peer's TCP has acknowledged all of it. ctx must derive
// from the request's context.
func WaitForDelivery(ctx context.Context, response http.ResponseWriter) error {
	if err := http.NewResponseController(response).Flush(); err != nil {
		return err
	}
	var connection net.Conn
	if secure, isWeb := ctx.Value(webConnectionKey{}).(*secureConnection); isWeb {
		connection = secure.socket.Conn.(*helloRecorder).Conn
	}
	var err error
	// A client that closes the connection after the last byte ends ctx, so one more check follows that.
	for interval := time.Millisecond; hasUnacknowledgedBytes(connection); {
		if err != nil {
			return err
		}
		err = timing.Sleep(ctx, interval)
		interval = min(2*interval, maxDeliveryPollInterval)
	}
	return nil
}
