package packetnet

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

func TestQueueDropsBeyondItsCapacityAndEarnsNoCredit(t *testing.T) {
	queue, start := dropTailQueue{maxDelay: 10 * time.Millisecond}, time.Now()
	admittedCount := 0
	for range 20 {
		if queue.admitPacket(&packet{size: 1000, eventTime: start}, 1e6) {
			admittedCount++
		}
	}
	require.Equal(t, 11, admittedCount)
	later := &packet{size: 1000, eventTime: start.Add(time.Second)}
	require.True(t, queue.admitPacket(later, 1e6))
	require.Equal(t, time.Second+time.Millisecond, later.eventTime.Sub(start))
}

func TestTCPCrossesALossyLinkNoFasterThanItsRateAndDelay(t *testing.T) {
	const size, delay = 1_000_000, 5 * time.Millisecond
	network := New(Options{LossPercent: 3})
	defer func() { require.NoError(t, network.Close()) }()
	err := network.SetConditions(wan.Conditions{
		Sites:  []wan.Site{{Name: "a", Host: Subnet + ".1"}, {Name: "b", Host: Subnet + ".2", BytesPerSecond: 2 * size}},
		Delays: map[wan.Path]time.Duration{{From: "a", To: "b"}: delay, {From: "b", To: "a"}: delay},
	})
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) || errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	require.NoError(t, err)
	listener, err := network.GetNamespace("b").Listen(Subnet + ".2:80")
	require.NoError(t, err)
	defer listener.Close()
	start := time.Now()
	client, err := network.GetNamespace("a").Dial(t.Context(), Subnet+".2:80")
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), 2*delay)
	go func() {
		defer client.Close()
		_, _ = client.Write(make([]byte, size))
	}()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Len(t, received, size)
	require.GreaterOrEqual(t, time.Since(start), time.Second/2)
	require.Positive(t, network.GetCounters().RandomDrops)
	require.Greater(t, network.GetTraffic()["b"].ReceivedBytes, uint64(size))
}
