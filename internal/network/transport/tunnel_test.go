package transport_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/transporttest"
	"github.com/fedstore/fedstore/internal/network/transport"
)

func TestTunnelsJoinOnlyTheCoresOfTheRegistry(t *testing.T) {
	const source, relay, target = "site01", "site02", "site03"
	federation := transporttest.NewFederation(t, source, relay, target)
	getCore := func(site string) principal.Principal {
		return principal.Principal{Site: site, Role: principal.RoleCore, Name: "core"}
	}
	relayServer := startEchoServer(federation, getCore(relay), func(s *transporttest.Server) { s.ServeTunnels(s.Runtime.Dialer) })
	startEchoServer(federation, getCore(target), func(*transporttest.Server) {})
	dialer := federation.NewDialer(getCore(source))
	require.NoError(t, dialer.CheckRoute(t.Context(), target, relay))
	require.Error(t, dialer.CheckRoute(t.Context(), relay, target), "that core serves no tunnels")
	require.Error(t, dialer.CheckRoute(t.Context(), relay, relay))
	require.Error(t, dialer.CheckRoute(t.Context(), "unknown", relay))
	for _, subject := range []principal.Principal{alice, storeNode, agentNode} {
		require.Error(t, federation.NewDialer(subject).CheckRoute(t.Context(), target, relay), "%s", subject)
	}

	expected := generateBytes(3 << 20)
	echoBytes := func() error {
		response, err := dialer.DoBulk(t.Context(), transport.GetCoreTarget(federation.GetSite(target)),
			http.MethodPost, "/echo", bytes.NewReader(expected), int64(len(expected)))
		if err != nil {
			return err
		}
		defer response.Close()
		actual, err := io.ReadAll(response)
		require.True(t, err != nil || bytes.Equal(expected, actual))
		return err
	}
	require.NoError(t, echoBytes())
	require.Less(t, relayServer.Traffic.ReceivedBytes.Load(), uint64(len(expected)))
	// The pooled direct connection ends with its route.
	dialer.SetRelay(target, relay, time.Now())
	require.Eventually(t, func() bool {
		return echoBytes() == nil && relayServer.Traffic.ReceivedBytes.Load() > uint64(len(expected))
	}, time.Minute, time.Millisecond)

	federation.UpdateSite(target, func(site *pb.Site) { site.State = pb.SiteState_SITE_STATE_LOST })
	require.ErrorContains(t, dialer.CheckRoute(t.Context(), target, relay), "opened no tunnel")
}
