package repair

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOutcomesWaitOnlyWhileTheStoreHasOtherTasks(t *testing.T) {
	for _, test := range []struct {
		finishedCount, unfinishedCount int
		expectedDelay                  time.Duration
	}{
		{3, 4, outcomeInterval},
		{3, 3, minOutcomeInterval},
		{3, 0, 0},
		{maxOutcomeCount, 2 * maxOutcomeCount, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			outcomes, start := make(chan []*pb.RepairOutcome, test.finishedCount), time.Now()
			for range test.finishedCount {
				outcomes <- []*pb.RepairOutcome{{}}
			}
			var taskCount atomic.Int64
			taskCount.Store(int64(test.unfinishedCount))
			require.Len(t, collectOutcomes(t.Context(), outcomes, &taskCount, outcomeInterval), test.finishedCount)
			require.Equal(t, test.expectedDelay, time.Since(start))
		})
	}
}
