package transport_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/network/transport"
)

func TestRefusedProxyPasswordIsNotRepeatedByEveryConnection(t *testing.T) {
	t.Parallel()
	var loginCount atomic.Int32
	var isAccepted atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		loginCount.Add(1)
		if !isAccepted.Load() {
			response.WriteHeader(http.StatusProxyAuthRequired)
		}
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	proxy, err := transport.ParseProxy("http://user:password@"+address, nil)
	require.NoError(t, err)
	for range 100 {
		_, err := proxy.Dial(t.Context(), address)
		require.ErrorContains(t, err, "407")
	}
	require.Less(t, int(loginCount.Load()), 10)

	isAccepted.Store(true)
	require.Eventually(t, func() bool {
		connection, err := proxy.Dial(t.Context(), address)
		return err == nil && connection.Close() == nil
	}, time.Minute, 50*time.Millisecond)
}

func TestDeniedDestinationDoesNotBlockOthers(t *testing.T) {
	t.Parallel()
	checkDeniedDestination(t, 0)
}

func TestLaterDenialDoesNotBlockOthers(t *testing.T) {
	t.Parallel()
	checkDeniedDestination(t, 1)
}

// checkDeniedDestination uses a proxy that denies one destination after acceptedCount logins for it.
func checkDeniedDestination(t *testing.T, acceptedCount int32) {
	t.Helper()
	const deniedAddress = "denied.invalid:1"
	var requestCount, refusalCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Host == deniedAddress && requestCount.Add(1) > acceptedCount {
			refusalCount.Add(1)
			response.WriteHeader(http.StatusProxyAuthRequired)
		}
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	proxy, err := transport.ParseProxy("http://user:password@"+address, nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		connection, err := proxy.Dial(t.Context(), deniedAddress)
		if err == nil {
			_ = connection.Close()
		}
		return err != nil && refusalCount.Load() == 2
	}, time.Minute, time.Millisecond)

	require.Eventually(t, func() bool {
		// The denied destination always asks first.
		_, _ = proxy.Dial(t.Context(), deniedAddress)
		connection, err := proxy.Dial(t.Context(), address)
		return err == nil && connection.Close() == nil
	}, 20*time.Second, 300*time.Millisecond)
}
