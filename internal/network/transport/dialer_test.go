package transport_test

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// Readers take io.EOF for the end of a complete reply, and gRPC passes on the chain of a dial error.
func TestInterruptedHandshakeIsNoEmptyReply(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			_ = accepted.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, accepted)
			_ = accepted.Close()
		}
	}()
	dialer := transporttest.NewFederation(t, "site01", "site02").NewDialer(alice)
	target := transport.Target{Peer: storeNode, Address: listener.Addr().String()}
	connection, err := dialer.GetConnection(target, "")
	require.NoError(t, err)

	_, streamErr := grpc_health_v1.NewHealthClient(connection).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	_, bulkErr := readResponse(t.Context(), dialer, target, "GET", "/address", nil, 0)
	_, lookupErr := dialer.DialLookups(t.Context(), target)
	for _, err := range []error{streamErr, bulkErr, lookupErr} {
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
		require.NotErrorIs(t, err, io.EOF)
	}
}
