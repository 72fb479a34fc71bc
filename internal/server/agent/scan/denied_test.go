//go:build linux

package scan

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/server/agent/dataset"
)

func TestRoundIndexesADirectoryThatHasBecomeReadable(t *testing.T) {
	if rerunWithoutRoot(t) {
		return
	}
	for _, mode := range []os.FileMode{0o000, 0o400} {
		f := newFixture(t, "permanent")
		watcher, _ := dataset.NewWatcher(func(dataset.Event) {}) // It needs no notifications.
		defer watcher.Close()
		job := Job{IsBackground: true, Watcher: watcher}
		f.writeFile("run/deep/first", 1, 10)
		require.NoError(t, os.Chmod(f.getPath("run"), mode))
		require.NoError(t, f.runScan(job, "run"))
		require.NotEmpty(t, f.failures)
		require.NoError(t, os.Chmod(f.getPath("run"), 0o700))
		require.NoError(t, f.scanTargets(job, map[string]Scope{"run": 0}))
		require.Equal(t, f.listExpectedEntries(), f.index)
		require.False(t, watcher.IsDenied("run"))
	}
}
