package transport

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

// stallingConnection delivers its first writes in parts of 7 bytes, and the others once resumed is closed.
type stallingConnection struct {
	net.Conn
	writtenBytes int
	resumed      <-chan struct{}
}

func (c *stallingConnection) Write(data []byte) (int, error) {
	rest := data
	for ; c.writtenBytes < 20<<10 && len(rest) > 0; rest = rest[min(7, len(rest)):] {
		count, err := c.Conn.Write(rest[:min(7, len(rest))])
		if c.writtenBytes += count; err != nil {
			return 0, err
		}
	}
	if len(rest) == 0 {
		return len(data), nil
	}
	<-c.resumed
	_, err := c.Conn.Write(rest)
	return len(data), err
}

func TestRequestsInTransitAreChargedAtTheirLengthPrefix(t *testing.T) {
	const requestBytes, admittedCount, refusedCount = 15 << 20, 8, 2
	budget, queue, resumed := &transitBudget{}, NewConnectionQueue(&net.TCPAddr{}), make(chan struct{})
	server := grpc.NewServer(grpc.Creds(establishedCredentials{budget}), grpc.MaxRecvMsgSize(16<<20))
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(queue) }()
	defer server.Stop()
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	request := &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("s", requestBytes)}
	results := make(chan codes.Code, admittedCount+refusedCount)
	startCall := func(ctx context.Context, kind callerKind, resumed <-chan struct{}) {
		connection, err := grpc.NewClient("passthrough:///core", grpc.WithTransportCredentials(establishedCredentials{}),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				go queue.Add(&secureConnection{Conn: serverEnd, socket: &socket{Conn: serverEnd}, caller: &caller{owner: owner{kind: kind}}})
				stalling := &stallingConnection{Conn: clientEnd, resumed: resumed}
				return &secureConnection{Conn: stalling, socket: &socket{Conn: clientEnd}, caller: &caller{}}, nil
			}))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		go func() {
			_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, request)
			results <- status.Code(err)
		}()
	}
	waitForOwnerCount := func(expected int) {
		require.Eventually(t, func() bool {
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			return len(budget.bytesByOwner) == expected
		}, time.Minute, time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range admittedCount + refusedCount {
		startCall(ctx, kindAgent, resumed)
	}
	for range refusedCount {
		require.Equal(t, codes.Unavailable, <-results)
	}

	// Another sender has its own budget, which the cancellation of its call releases.
	userContext, cancelUser := context.WithCancel(ctx)
	startCall(userContext, kindUser, resumed)
	waitForOwnerCount(2)
	cancelUser()
	require.Equal(t, codes.Canceled, <-results)

	resume()
	for range admittedCount {
		require.Equal(t, codes.NotFound, <-results)
	}
	waitForOwnerCount(0)
}
