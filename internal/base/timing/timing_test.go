package timing

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepReturnsTheCauseEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, start := errors.New("stopped"), time.Now()
		ctx, cancel := context.WithTimeoutCause(t.Context(), 3*time.Second, expected)
		defer cancel()
		require.NoError(t, Sleep(ctx, time.Second))
		require.Same(t, expected, Sleep(ctx, time.Hour))
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}

func TestRepeatFollowsItsSchedule(t *testing.T) {
	for name, test := range map[string]struct {
		options         []Option
		bodyDuration    time.Duration
		expectedSeconds []float64
	}{
		"fixed rate":             {nil, 3 * time.Second, []float64{10, 20, 30, 40}},
		"immediately":            {[]Option{Immediately}, 3 * time.Second, []float64{0, 10, 20, 30, 40}},
		"fixed delay":            {[]Option{FixedDelay}, 3 * time.Second, []float64{10, 23, 36}},
		"fixed rate, slow body":  {nil, 25 * time.Second, []float64{10, 35}},
		"fixed delay, slow body": {[]Option{Immediately, FixedDelay}, 25 * time.Second, []float64{0, 35}},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 44*time.Second)
			defer cancel()
			var actualSeconds []float64
			start := time.Now()
			for range Repeat(ctx, 10*time.Second, test.options...) {
				actualSeconds = append(actualSeconds, time.Since(start).Seconds())
				time.Sleep(test.bodyDuration)
			}
			require.Equal(t, test.expectedSeconds, actualSeconds, name)
		})
	}
}

func TestRepeatStartsNoIterationAfterCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range Repeat(ctx, time.Nanosecond, Immediately) {
		t.Fatal("an iteration started after cancellation")
	}
}

func TestStopWaitsForTheRunningCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		completedCount := 0
		stop := RepeatInBackground(time.Second, func() {
			time.Sleep(time.Minute)
			completedCount++
		})
		time.Sleep(2 * time.Second)
		stop()
		require.Equal(t, 1, completedCount)
	})
}
