package publishing

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyStreamsOfLargeBatchesShareTheWindow(t *testing.T) {
	var count atomic.Int64
	first, second := streamWindow{largeStreamCount: &count}, streamWindow{largeStreamCount: &count}
	require.EqualValues(t, totalWindowBytes, first.recordBatch(minLargeBatchBytes))
	require.EqualValues(t, totalWindowBytes, second.recordBatch(minLargeBatchBytes-1))
	for range 2 {
		require.EqualValues(t, totalWindowBytes/2, second.recordBatch(minLargeBatchBytes))
	}
	second.recordBatch(0)
	require.EqualValues(t, totalWindowBytes, first.recordBatch(minLargeBatchBytes))
}
