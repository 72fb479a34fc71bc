package scan

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An expected failure: see journal/leads/resources.md.
func TestCancelledTaskReturnsAfterManyAbandonedOnes(t *testing.T) {
	for range maxAbandonedTaskCount {
		abandonedTasks <- struct{}{}
		t.Cleanup(func() { <-abandonedTasks })
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := (&Tasks{}).RunTask(ctx, func() error {
		time.Sleep(abandonDelay + abandonDelay/2)
		return nil
	})
	require.NoError(t, err, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: the job waits for its blocked task, and keeps the collection's lock")
}
