package retention

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockStepCountsForOneRetentionPeriod(t *testing.T) {
	const step = 365 * 24 * time.Hour
	var history clockHistory
	start := time.Now()
	for _, test := range []struct{ elapsed, offset, expected time.Duration }{
		{0, 0, 0},
		{time.Hour, minClockStep / 2, 0},
		{2 * time.Hour, 0, 0},
		{3 * time.Hour, step, step},
		{2*time.Hour + testRetentionPeriod, step, step},
		{3*time.Hour + testRetentionPeriod, step, 0},
		{4*time.Hour + testRetentionPeriod, 0, 0},
	} {
		now := start.Add(test.elapsed)
		require.Equal(t, test.expected, history.measureStep(now.Add(test.offset).UnixNano(), now, testRetentionPeriod), "after %s", test.elapsed)
	}
}

func TestNothingIsDeletedBecauseTheClocksHaveSteppedForward(t *testing.T) {
	f := newSweepFixture(t)
	// The voters' time was an hour further behind the monotonic clock.
	stepClock := func() {
		f.clockHistory.measureStep(f.replica.GetUnixNanos(), time.Now().Add(time.Hour), testRetentionPeriod)
	}
	time.Sleep(2 * time.Millisecond) // The prune is due 1 ns after its entry.

	stepClock()
	collectionID, err := f.findDueSweep()
	require.NoError(t, err)
	require.Zero(t, collectionID)
	f.clockHistory.samples = nil
	collectionID, err = f.findDueSweep()
	require.NoError(t, err)
	require.Equal(t, f.CollectionID, collectionID)

	require.True(t, f.runSweep())
	stepClock()
	_, err = f.deleteExpiredCopies(f.GetContext())
	require.NoError(t, err)
	require.NotNil(t, f.getCopy())
	f.clockHistory.samples = nil
	_, err = f.deleteExpiredCopies(f.GetContext())
	require.NoError(t, err)
	require.Nil(t, f.getCopy())
}
