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

// measureStepAfterRestart returns the step that a new process with the state of f measures after elapsed, if the voters' time
// has advanced by voterElapsed since the Unix epoch.
func (f *fixture) measureStepAfterRestart(elapsed, voterElapsed time.Duration) time.Duration {
	restarted := NewService(f.Server.Runtime, f.replica, f.callers, f.manifests, nil)
	start := time.Now()
	restarted.clockHistory.measureStep(int64(voterElapsed-elapsed), start, testRetentionPeriod)
	return restarted.clockHistory.measureStep(int64(voterElapsed), start.Add(elapsed), testRetentionPeriod).Round(time.Hour)
}

func TestCoreThatRestartsAfterAClockStepMeasuresIt(t *testing.T) {
	const step = 365 * 24 * time.Hour
	f, start := newFixture(t), time.Now()
	for _, elapsed := range []time.Duration{0, time.Hour} {
		f.clockHistory.measureStep(int64(elapsed), start.Add(elapsed), testRetentionPeriod)
	}
	require.NoError(t, f.saveClockHistory())
	require.Zero(t, f.measureStepAfterRestart(0, time.Hour))
	require.Equal(t, step, f.measureStepAfterRestart(0, time.Hour+step))
	require.Zero(t, f.measureStepAfterRestart(testRetentionPeriod+time.Hour, 2*time.Hour+step+testRetentionPeriod))
}

// An expected failure: see journal/bugs/copy-lifetime/clocks_ahead_delete_released_copies_early.md.
func TestCoreThatFirstStartsAfterAClockStepMeasuresIt(t *testing.T) {
	require.Zero(t, newFixture(t).measureStepAfterRestart(0, 365*24*time.Hour), "the expected failure is absent; update docs/operations/runbooks.md")
	t.Skip("expected failure: a core without a saved sample takes the voters' time as true")
}
