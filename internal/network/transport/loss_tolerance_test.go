package transport

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type discardingConnection struct{ net.Conn }

func (discardingConnection) Write(data []byte) (int, error) { return len(data), nil }

func TestOnlyALowRateIgnoresPacketLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var algorithm atomic.Value
		connection := newLossTolerantConnection(discardingConnection{}, "cubic", func(name string) error {
			algorithm.Store(name)
			return nil
		})
		writeAtRate := func(bytesPerSecond int, expected string) {
			for i := range 1000 {
				_, err := connection.Write(make([]byte, bytesPerSecond/100))
				require.NoError(t, err)
				if time.Sleep(10 * time.Millisecond); i > 100 {
					require.Equal(t, expected, algorithm.Load())
				}
			}
		}
		writeAtRate(lossTolerantBytesPerSecond, "bbr")
		writeAtRate(4*lossTolerantBytesPerSecond, "cubic")
		time.Sleep(lossTolerantBurstDuration + time.Millisecond)
		require.Equal(t, "bbr", algorithm.Load())
	})
}

func TestConnectionWithoutBBRIsUnchanged(t *testing.T) {
	refuse := func(string) error { return errors.ErrUnsupported }
	require.Equal(t, discardingConnection{}, newLossTolerantConnection(discardingConnection{}, "cubic", refuse))
}
