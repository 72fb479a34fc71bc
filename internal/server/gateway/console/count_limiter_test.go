package console

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneCountOfEachNameRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter countLimiter
		acquireName := func(name string) func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return limiter.acquireName(ctx, name)
		}
		release := acquireName("data")
		require.Nil(t, acquireName("data"))
		time.AfterFunc(time.Millisecond, release)
		require.NotNil(t, acquireName("data"))
		for i := range maxRunningCountCount - 1 {
			require.NotNil(t, acquireName(fmt.Sprint(i)))
		}
		require.Nil(t, acquireName("other"))
	})
}
