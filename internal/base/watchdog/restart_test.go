package watchdog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatedAttemptsStopCountingAsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker RestartTracker
		for range 1 + maxRepeatedAttemptCount {
			tracker.BeginAttempt()
			require.Zero(t, tracker.RecordPosition(5))
			time.Sleep(time.Hour)
		}
		tracker.BeginAttempt()
		require.Equal(t, (1+maxRepeatedAttemptCount)*time.Hour, tracker.RecordPosition(5))
		require.Zero(t, tracker.RecordPosition(6))
	})
}
