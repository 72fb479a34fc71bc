package parallelism

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountRisesAtOnceAndFallsSlowly(t *testing.T) {
	state := controller{processorCount: 24, maxProcessorCount: 24}
	addSamples := func(sampleCount int, usage float64) int {
		for range sampleCount {
			state.addSample(min(usage, float64(state.processorCount)), 0)
		}
		return state.processorCount
	}
	require.Equal(t, 24, addSamples(lowerSampleCount-1, 0.1))
	require.Equal(t, minProcessorCount, addSamples(1, 0.1))
	require.Equal(t, 1, addSamples(lowerSampleCount, 0.8))
	require.Equal(t, 24, addSamples(3, 100))
	require.Equal(t, 7, addSamples(10*lowerSampleCount, 3))
	require.Equal(t, 1, addSamples(2*lowerSampleCount, 0.6))
	state.addSample(0.3, maxRunnableCount)
	require.Equal(t, 1, state.processorCount)
	state.addSample(0.3, maxRunnableCount+1)
	require.Equal(t, raiseFactor, state.processorCount)

	state = controller{processorCount: 1, maxProcessorCount: 1}
	require.Equal(t, 1, addSamples(lowerSampleCount, 0))
	require.Equal(t, 1, addSamples(1, 1))
}

func TestReservationExpires(t *testing.T) {
	state := controller{processorCount: 1, maxProcessorCount: 24}
	state.reserveProcessors()
	for range reservedSampleCount {
		state.addSample(0, 0)
		require.Equal(t, reservedProcessorCount, state.processorCount)
	}
	for range lowerSampleCount {
		state.addSample(0, 0)
	}
	require.Equal(t, minProcessorCount, state.processorCount)

	state = controller{processorCount: 1, maxProcessorCount: 2}
	state.reserveProcessors()
	require.Equal(t, 2, state.processorCount)
}
