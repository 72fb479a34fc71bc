package changequeue

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/server/agent/scan"
)

// repeatFor calls work ten times a second in the background.
func repeatFor(t *testing.T, duration time.Duration, work func()) {
	end := time.Now().Add(duration)
	go func() {
		for time.Now().Before(end) && timing.Sleep(t.Context(), 100*time.Millisecond) == nil {
			work()
		}
	}()
}

func requireNext(t *testing.T, queue *Queue, expected map[string]scan.Scope, expectedDelay time.Duration) {
	start := time.Now()
	actual, err := queue.TakeQuietPaths(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.InDelta(t, expectedDelay, time.Since(start), float64(2*pollInterval))
}

func TestGrowingFileDelaysOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New()
		queue.AddChange("directory", scan.ScopeSubtree)
		queue.AddChange("directory", 0)
		queue.AddChange("failing", scan.ScopeContent)
		repeatFor(t, QuietPeriod-time.Second, func() { queue.AddChange("failing", scan.ScopeContent) })
		repeatFor(t, time.Hour, func() { queue.AddChange("growing", 0) })
		requireNext(t, queue, map[string]scan.Scope{"directory": scan.ScopeSubtree, "failing": scan.ScopeContent}, QuietPeriod)
		requireNext(t, queue, map[string]scan.Scope{"growing": 0}, time.Hour)
	})
}

func TestRemovalsHoldBackEverythingForABoundedTime(t *testing.T) {
	for duration, expectedDelay := range map[time.Duration]time.Duration{10 * time.Second: 10*time.Second + QuietPeriod, time.Hour: maxRemovalDelay} {
		synctest.Test(t, func(t *testing.T) {
			queue := New()
			queue.AddChange("file", 0)
			repeatFor(t, duration, queue.NoteRemoval)
			requireNext(t, queue, map[string]scan.Scope{"file": 0}, expectedDelay)
		})
	}
}

func TestQueueIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, pathCount := New(), 0
		for queue.AddChange(fmt.Sprint(pathCount), 0) {
			pathCount++
		}
		require.Equal(t, MaxPathCount, pathCount)
		go func() { _ = queue.AddSuspect(t.Context(), "suspect", 0) }()
		targets, err := queue.TakeQuietPaths(t.Context())
		require.NoError(t, err)
		require.Len(t, targets, MaxPathCount)
		requireNext(t, queue, map[string]scan.Scope{"suspect": 0}, pollInterval)
	})
}

func TestRenameTargetIsReleasedWithItsOldPathAlthoughItGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New()
		queue.AddChange("old", 0)
		queue.AddRenameTarget("new", 0)
		repeatFor(t, time.Hour, func() { queue.AddChange("new", 0) })
		require.False(t, queue.HasOverduePaths())
		requireNext(t, queue, map[string]scan.Scope{"old": 0, "new": ScopeRenamed}, QuietPeriod)
		queue.AddChange("new", ScopeRenamed) // The round has found it unstable.
		require.True(t, queue.HasOverduePaths())
	})
}
