package diskguard

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const callDuration = time.Minute

func runSlowCall(canContinue func() bool) (time.Duration, error) {
	defer time.Sleep(2 * callDuration) // All goroutines of the bubble must end.
	start := time.Now()
	_, err := Call(New("disk"), canContinue, func() (bool, error) {
		time.Sleep(callDuration)
		return true, nil
	}, nil)
	return time.Since(start), err
}

func TestCallIsAbandonedWhileAnotherDiskKeepsWorking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		duration, err := runSlowCall(func() bool { return true })
		require.ErrorIs(t, err, ErrHung)
		require.Equal(t, 5*time.Second, duration)
	})
}

func TestStallOfTheProcessAfterOneProbeCostsNoDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probeCount atomic.Int32
		_, err := runSlowCall(func() bool {
			if probeCount.Add(1) > 1 {
				time.Sleep(callDuration)
			}
			return true
		})
		require.NoError(t, err)
	})
}
