package writer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFewAgentsPreconnectAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter preconnectLimiter
		for range 10 {
			require.True(t, limiter.allowPreconnect(0))
		}
		for publisherID := range uint64(10) {
			require.Equal(t, publisherID < maxPreconnectingCount, limiter.allowPreconnect(publisherID))
		}
		time.Sleep(preconnectInterval + time.Millisecond)
		require.True(t, limiter.allowPreconnect(9))
	})
}
