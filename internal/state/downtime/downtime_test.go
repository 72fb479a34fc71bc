package downtime

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// getWindowDowntime is the definition: the downtime in the two grace periods before nowNanos.
func getWindowDowntime(outages []*pb.Outage, nowNanos int64, gracePeriod time.Duration) (total time.Duration) {
	for _, outage := range outages {
		total += time.Duration(max(0, outage.EndNs-max(outage.StartNs, nowNanos-2*int64(gracePeriod))))
	}
	return total
}

func TestRemainingGraceMatchesTheDefinition(t *testing.T) {
	const gracePeriod = 24 * time.Hour
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		maxUptime, maxDowntime := int64(time.Minute)<<random.IntN(12), int64(time.Minute)<<random.IntN(12)
		var recorded, actual []*pb.Outage
		var nowNanos int64
		for range 300 {
			nowNanos += int64(DetectionDelay) + random.Int64N(maxUptime)
			remaining := GetRemainingGrace(recorded, nowNanos, gracePeriod)
			getDowntimeAfter := func(duration time.Duration) time.Duration {
				return duration + getWindowDowntime(actual, nowNanos+int64(duration), gracePeriod)
			}
			require.GreaterOrEqual(t, getDowntimeAfter(remaining), gracePeriod, "repair starts early")
			if remaining > 0 {
				require.Less(t, getDowntimeAfter(remaining-1), gracePeriod+gracePeriod/resolution, "repair starts late")
			}
			endNanos := nowNanos + 1 + random.Int64N(maxDowntime)
			recorded = RecordOutage(recorded, nowNanos, endNanos, gracePeriod)
			actual = append(actual, &pb.Outage{StartNs: nowNanos - int64(DetectionDelay), EndNs: endNanos})
			nowNanos = endNanos
			require.LessOrEqual(t, len(recorded), 4*resolution+2)
		}
	}
}

func TestBriefReturnKeepsTheDowntime(t *testing.T) {
	const gracePeriod, hour = 24 * time.Hour, int64(time.Hour)
	outages := RecordOutage(nil, 0, 23*hour, gracePeriod)
	require.Equal(t, time.Hour-DetectionDelay, GetRemainingGrace(outages, 23*hour+int64(12*time.Second), gracePeriod))
	require.Equal(t, gracePeriod, GetRemainingGrace(outages, 48*hour, gracePeriod))
}
