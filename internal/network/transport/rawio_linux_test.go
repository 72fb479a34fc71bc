package transport

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// Only the socket orders the accesses to sentCount, so the race detector fails this test unless a
// write happens before its read.
func TestRawWriteHappensBeforeItsRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	rawSender, rawReceiver := newRawConnection(sender), newRawConnection(receiver)
	require.IsType(t, &rawConnection{}, rawSender)

	sentCount := 0
	go func() {
		sentCount++
		_, _ = rawSender.Write([]byte("message"))
	}()
	actual := make([]byte, len("message"))
	_, err = io.ReadFull(rawReceiver, actual)
	require.Equal(t, 1, sentCount)
	require.NoError(t, err)
	require.Equal(t, "message", string(actual))
}
