package transport

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
)

// newSlowLink buffers all that client sends, and delivers 32 KiB a second. It drops the packets after maxPacketCount.
func newSlowLink(maxPacketCount int) (client, server net.Conn) {
	client, input := net.Pipe()
	output, server := net.Pipe()
	packets := make(chan []byte, 1000)
	go func() {
		defer close(packets)
		for {
			packet := make([]byte, 32<<10)
			size, err := input.Read(packet)
			if err != nil {
				return
			}
			packets <- packet[:size]
		}
	}()
	go func() {
		for packet := range packets {
			maxPacketCount--
			if maxPacketCount >= 0 {
				time.Sleep(time.Second * time.Duration(len(packet)) / (32 << 10))
				_, _ = output.Write(packet)
			}
		}
	}()
	go func() { _, _ = io.Copy(input, output) }()
	return &secureConnection{Conn: client, socket: &socket{Conn: client}, caller: &caller{}},
		&secureConnection{Conn: server, socket: &socket{Conn: server}, caller: &caller{}}
}

func TestKeepaliveClosesACutLinkButNotASlowOne(t *testing.T) {
	for maxPacketCount, expected := range map[int]codes.Code{1000: codes.NotFound, 10: codes.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour) // All goroutines of the bubble must end.
			clientEnd, serverEnd := newSlowLink(maxPacketCount)
			server := grpc.NewServer(grpc.Creds(establishedCredentials{}),
				grpc.StaticStreamWindowSize(streamWindowSize), grpc.StaticConnWindowSize(connectionWindowSize))
			grpc_health_v1.RegisterHealthServer(server, health.NewServer())
			queue := NewConnectionQueue(serverEnd.LocalAddr())
			go func() { _ = server.Serve(queue) }()
			defer server.Stop()
			queue.Add(serverEnd)
			connection, err := grpc.NewClient("passthrough:///fedstore",
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return clientEnd, nil }),
				grpc.WithTransportCredentials(establishedCredentials{}),
				grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}))
			require.NoError(t, err)
			defer connection.Close()

			request := &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("a", 2<<20)}
			_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), request)
			require.Equal(t, expected, status.Code(err), err)
		})
	}
}
