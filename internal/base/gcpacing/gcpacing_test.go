package gcpacing

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentFollowsLiveBytesAndAllocationRate(t *testing.T) {
	require.Equal(t, defaultPercent, getPercent(1<<20, 0))
	require.Equal(t, defaultPercent, getPercent(64<<20, 1<<20))
	require.Equal(t, 200, getPercent(64<<20, 64<<20))
	require.Equal(t, 300, getPercent(64<<20, 1<<30))
	require.Equal(t, 50, getPercent(384<<20, 1<<30))
	require.Equal(t, minPercent, getPercent(4<<30, 1<<30))
}

func TestRuntimeGetsANewPercentWheneverTheHeapChanges(t *testing.T) {
	t.Setenv("GOGC", "")
	Start()
	waitForPercent := func(isExpected func(percent uint64) bool) {
		require.Eventually(t, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return isExpected(samples[0].Value.Uint64())
		}, time.Minute, 10*time.Millisecond)
	}
	live := make([]byte, 1<<30) // No page of it is touched.
	waitForPercent(func(percent uint64) bool { return percent == minPercent })
	runtime.KeepAlive(live)
	waitForPercent(func(percent uint64) bool { return percent >= defaultPercent })
}
