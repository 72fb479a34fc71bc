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
	return context.WithValue(ctx, webConnectionKey{}, connection.(*secureConnection).socket.Conn.(*helloRecorder).Conn)
}

// WaitForDelivery flushes response, and returns nil once the peer's TCP has acknowledged all of it. ctx must derive
// from the request's context.
func WaitForDelivery(ctx context.Context, response http.ResponseWriter) error {
	if err := http.NewResponseController(response).Flush(); err != nil {
		return err
	}
	connection, _ := ctx.Value(webConnectionKey{}).(net.Conn)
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
