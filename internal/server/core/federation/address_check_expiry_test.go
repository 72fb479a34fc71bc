package federation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lateTimerContext has a deadline that has passed, and a timer that has not fired.
type lateTimerContext struct{ context.Context }

func (lateTimerContext) Deadline() (time.Time, bool) { return time.Now(), true }

func TestReturnCheckExpiresBeforeItsTimerFires(t *testing.T) {
	require.NoError(t, getExpiryError(t.Context()))
	require.ErrorIs(t, getExpiryError(lateTimerContext{t.Context()}), context.DeadlineExceeded)
}
