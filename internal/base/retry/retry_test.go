package retry

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDelayEqualsRepeatedDoubling(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		minDelay := rapid.Int64Range(1, int64(time.Hour)).Draw(t, "minDelay")
		maxDelay := rapid.Int64Range(minDelay, math.MaxInt64/2).Draw(t, "maxDelay")
		backoff := Backoff{MinDelay: time.Duration(minDelay), MaxDelay: time.Duration(maxDelay)}
		expected := backoff.MinDelay
		for retryIndex := range 70 {
			require.Equal(t, expected, backoff.GetDelay(retryIndex))
			expected = min(2*expected, backoff.MaxDelay)
		}
		require.Equal(t, backoff.MaxDelay, backoff.GetDelay(math.MaxInt))
	})
}

func TestJitterStaysInTheUpperHalfOfTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := map[time.Duration]bool{}
		for retryIndex := range 1000 {
			start := time.Now()
			require.NoError(t, Default.WaitBeforeRetry(t.Context(), retryIndex))
			actual := time.Since(start)
			require.GreaterOrEqual(t, actual, Default.GetDelay(retryIndex)/2)
			require.LessOrEqual(t, actual, Default.GetDelay(retryIndex))
			delays[actual] = true
		}
		require.Greater(t, len(delays), 500)
	})
}

func TestAttemptsEndWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		backoff, start := Backoff{MinDelay: time.Second, MaxDelay: 3 * time.Second}, time.Now()
		getAttemptSeconds := func() (seconds []float64) {
			for attemptIndex := range backoff.IterateAttempts(ctx) {
				require.Len(t, seconds, attemptIndex)
				seconds = append(seconds, time.Since(start).Seconds())
			}
			return seconds
		}
		require.Equal(t, []float64{0, 1, 3, 6, 9}, getAttemptSeconds())
		require.Equal(t, []float64{10}, getAttemptSeconds(), "the first attempt does not depend on ctx")
	})
}
