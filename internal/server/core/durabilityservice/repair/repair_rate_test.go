package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledRepairHasNoRate(t *testing.T) {
	for _, groupSeconds := range []int{1, 4, 12} {
		var meter rateMeter
		stallSecond := 2*groupSeconds + 1
		for second := 0; second <= stallSecond+2*groupSeconds+6; second++ {
			groupCount := (min(second, stallSecond) + groupSeconds - 1) / groupSeconds
			meter.samples = append(meter.samples, rateSample{time.Unix(int64(second), 0), uint64(groupCount) << 20})
			if groupCount >= 2 && second <= stallSecond+groupSeconds {
				require.Positive(t, meter.getBytesPerSecond(), "second %d, one group in %d s", second, groupSeconds)
			}
		}
		require.Zero(t, meter.getBytesPerSecond(), "one group in %d s", groupSeconds)
	}
}
