package guest

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateLimitsSlowSequentialRequestsAndRefuseAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits, known, source := newRateLimits(), secretHash{1}, getSource("[2001:db8::1]:443")
		require.Equal(t, source, getSource("[2001:db8::2]:80"))
		limits.addGuest(known)
		countAdmitted := func(hash secretHash) int {
			var admittedCount atomic.Int32
			var requests sync.WaitGroup
			for range 1000 {
				requests.Go(func() {
					if limits.waitForTurn(t.Context(), hash, source) == nil {
						admittedCount.Add(1)
					}
				})
			}
			requests.Wait()
			return int(admittedCount.Load())
		}
		require.InDelta(t, sourceBurst+sourceRate*maxDelay.Seconds(), countAdmitted(secretHash{2}), 1)
		require.InDelta(t, guestBurst+guestRate*maxDelay.Seconds(), countAdmitted(known), 1)
		startTime := time.Now()
		for range 10 * guestRate {
			require.NoError(t, limits.waitForTurn(t.Context(), known, source))
		}
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.1)
	})
}
