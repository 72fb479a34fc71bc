package transport_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func TestFirstCallDoesNotWaitForServerSettings(t *testing.T) {
	federation := transporttest.NewFederation(t, "site01", "site02")
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		Certificates: []tls.Certificate{*federation.NewCredentials(storeNode).GetTLSCertificate()}, NextProtos: []string{"h2;fedstore=4"},
	})
	require.NoError(t, err)
	defer listener.Close()
	client := newClient(t, federation.NewDialer(alice), transport.Target{Address: listener.Addr().String(), Peer: storeNode})
	go func() { _, _ = client.GetUser(t.Context(), &pb.GetUserRequest{Name: "first-request"}) }()

	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	var received []byte
	for buffer := make([]byte, 4096); !bytes.Contains(received, []byte("first-request")); {
		n, err := connection.Read(buffer)
		require.NoError(t, err)
		received = append(received, buffer[:n]...)
	}
}

// BenchmarkFirstRequest reports the round trips from no connection to the first reply, and the
// time that this takes without any delay.
func BenchmarkFirstRequest(b *testing.B) {
	const roundTrip = 100 * time.Millisecond
	federation := transporttest.NewFederation(b, "site01", "site02")
	clientHost := fmt.Sprintf("127.%d.%d.1", 1+rand.N(254), rand.N(255))
	require.NoError(b, new(wan.Network).SetConditions(b.Context(), wan.Conditions{
		Sites:  []wan.Site{{Name: "site01", Host: "127.0.0.1"}, {Name: "site02", Host: clientHost}},
		Delays: map[wan.Path]time.Duration{{From: "site01", To: "site02"}: roundTrip / 2, {From: "site02", To: "site01"}: roundTrip / 2},
	}))
	delayed, err := transport.ParseProxy("http://"+net.JoinHostPort(clientHost, wan.ProxyPort), nil)
	require.NoError(b, err)
	credentials := federation.NewCredentials(alice)
	for _, subject := range []principal.Principal{storeNode, agentNode} {
		target := startEchoServer(federation, subject, nil).Target
		for _, link := range []string{"delayed", "direct"} {
			for _, protocol := range []string{"grpc", "bulk"} {
				b.Run(fmt.Sprintf("%s/%s/%s", link, subject.Role, protocol), func(b *testing.B) {
					for b.Loop() {
						dialer := transport.NewDialer(credentials, federation.Trust, map[string]transport.Proxy{"delayed": delayed}[link])
						if protocol == "grpc" {
							_, err = newClient(b, dialer, target).GetPublisher(b.Context(), &pb.Empty{})
						} else {
							_, err = readResponse(b.Context(), dialer, target, "GET", "/address", nil, 0)
						}
						require.NoError(b, err)
						require.NoError(b, dialer.Close())
					}
					if link == "delayed" {
						b.ReportMetric(b.Elapsed().Seconds()/roundTrip.Seconds()/float64(b.N), "round-trips")
					}
				})
			}
		}
	}
}
