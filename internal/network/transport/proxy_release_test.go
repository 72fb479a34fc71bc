package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnansweredDialDoesNotUseTheLogin(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_ = connection.Close()
		}
	}()
	address := listener.Addr().String()
	proxy, err := ParseProxy("http://user:password@"+address, nil)
	require.NoError(t, err)
	refusal := errors.New("status 407")
	proxy.logins.defaultBackoff = loginBackoff{refusal: refusal, firstRefusalTime: time.Now().Add(-time.Hour)}

	_, err = proxy.Dial(t.Context(), address)

	require.Error(t, err)
	require.NotErrorIs(t, err, refusal)
	require.LessOrEqual(t, time.Until(proxy.logins.defaultBackoff.retryTime), minLoginDelay)
}
