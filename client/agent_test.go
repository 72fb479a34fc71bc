package client

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/watchdog"
)

func TestStallsOfAttemptsThatGetNoFurtherAddUp(t *testing.T) {
	errRefused := errcode.New(errcode.Unavailable, "too few sites are online")
	for _, savesFiles := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var fileCount uint64
			attempt := func(ctx context.Context, failureCount int, clock *watchdog.Clock) error {
				clock.ReportProgress()
				if savesFiles {
					fileCount++
				}
				if failureCount == 10 {
					return nil
				}
				return cmp.Or(timing.Sleep(ctx, 45*time.Second), errRefused)
			}
			startTime, c := time.Now(), &Client{options: Options{Timeout: time.Minute}}
			err := c.repeatLongCall(t.Context(), "agent", attempt, func() uint64 { return fileCount }, nil)
			if savesFiles {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errRefused)
				require.InDelta(t, 61, time.Since(startTime).Seconds(), 1)
			}
		})
	}
}
