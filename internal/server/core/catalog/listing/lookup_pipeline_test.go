package listing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLookupsThatWaitForADiskOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lookups, isSlow := make([]pendingLookup, maxLookupBatchCount), false
		for index, step := range []struct{ lookupDuration, expectedDuration time.Duration }{
			{time.Microsecond, maxLookupBatchCount * time.Microsecond},
			{time.Millisecond, maxLookupBatchCount * time.Millisecond},
			{time.Millisecond, time.Millisecond},
			{time.Microsecond, time.Microsecond},
			{time.Microsecond, maxLookupBatchCount * time.Microsecond},
		} {
			start := time.Now()
			isSlow = answerLookups(lookups, isSlow, func(*pendingLookup) { time.Sleep(step.lookupDuration) })
			require.Equal(t, step.expectedDuration, time.Since(start), "batch %d", index)
		}
	})
}
