package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCongestionControlOfASocketIsReplaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, setAlgorithm := getCongestionControl(connection)
	require.Error(t, setAlgorithm("absent"))
	require.NoError(t, setAlgorithm("reno")) // Every kernel has it.
	actual, _ := getCongestionControl(connection)
	require.Equal(t, "reno", actual)
}
