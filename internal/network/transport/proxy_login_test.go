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
