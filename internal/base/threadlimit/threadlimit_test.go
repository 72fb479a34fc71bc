package threadlimit

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesLeaveHalfOfALowLimit(t *testing.T) {
	defer func(original, processorCount int) {
		limit = original
		runtime.GOMAXPROCS(processorCount)
	}(limit, runtime.GOMAXPROCS(64))

	limit = ampleLimit
	LimitProcessors()
	require.Equal(t, 64, runtime.GOMAXPROCS(0))
	require.Nil(t, NewGate())

	limit = 50
	LimitProcessors()
	require.LessOrEqual(t, runtime.GOMAXPROCS(0)+GetBlockingCount()+cap(NewGate()), limit/2)
	require.NotNil(t, NewGate())
}
