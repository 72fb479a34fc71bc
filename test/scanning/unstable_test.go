package scanning

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const statusSize = 2000

// startOverwrites keeps path open, so that no reader gets a lease, and overwrites it until the returned function is called.
func startOverwrites(t *testing.T, path string) (stop func()) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for writeCount := 0; ; writeCount++ {
			_, err := file.WriteAt(fmt.Appendf(nil, "%0*d", statusSize, writeCount), 0)
			// The kernel's clock may not advance between two writes in virtual time.
			assert.NoError(t, err)
			assert.NoError(t, os.Chtimes(path, time.Time{}, time.Now()))
			select {
			case <-stopping:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
		assert.NoError(t, file.Close())
	}
}

func TestFileWithoutALeaseIsSavedAsUnstable(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		runCommand := func(expectedCode int, arguments ...string) sim.CommandResult {
			t.Helper()
			return federation.RequireExit(t, expectedCode, federation.GetUserProfile("site01"), arguments...)
		}
		type snapshot struct {
			ID            uint64
			Complete      bool
			MissingCount  int `json:"missing_count"`
			UnstableCount int `json:"unstable_count"`
		}
		listSnapshots := func() []snapshot {
			return simtest.DecodeLines[snapshot](t, runCommand(0, "snapshot", "list", "instrument", "--json"))
		}
		stable := bytes.Repeat([]byte("s"), statusSize)
		root := federation.WriteFiles(t, "instrument", map[string][]byte{"always": stable, "status": stable, "run": []byte("run")})
		runCommand(0, "publish", root, "--name", "instrument")

		// No snapshot is complete, so only the mark of "status" keeps its stable version.
		defer startOverwrites(t, filepath.Join(root, "always"))()
		require.Contains(t, string(runCommand(5, "protect", "instrument:").Stderr), "saved, but unstable")
		stopStatus := startOverwrites(t, filepath.Join(root, "status"))
		runCommand(5, "protect", "instrument:")
		runCommand(5, "protect", "instrument:")
		require.Equal(t, []snapshot{{ID: 1, UnstableCount: 1}, {ID: 2, UnstableCount: 2}, {ID: 3, UnstableCount: 2}}, listSnapshots())
		runCommand(0, "snapshot", "prune", "instrument", "--keep-last", "1")
		require.Equal(t, []snapshot{{ID: 1, UnstableCount: 1}, {ID: 3, UnstableCount: 2}}, listSnapshots())
		require.Equal(t, stable, runCommand(0, "cat", "instrument:status", "--snapshot", "1").Stdout)

		for _, selection := range [][]string{{"--snapshot", "3"}, {"--source", "durable"}} {
			output := filepath.Join(t.TempDir(), "output")
			result := runCommand(5, append([]string{"fetch", "instrument:", output}, selection...)...)
			require.Equal(t, 2, bytes.Count(result.Stderr, []byte("fetched, but unstable")), "%s", result.Stderr)
			for name, size := range map[string]int{"always": statusSize, "status": statusSize, "run": 3} {
				data, err := os.ReadFile(filepath.Join(output, name))
				require.NoError(t, err)
				require.Len(t, data, size, name)
			}
			runCommand(5, append([]string{"cat", "instrument:status"}, selection...)...)
		}
		require.Contains(t, string(runCommand(0, "ls", "instrument:status", "--snapshot", "3", "--json").Stdout), `"unstable":true`)
		require.Equal(t, "run\x00", string(runCommand(5, "archive", "instrument:", "-0").Stdout))
		require.NotContains(t, string(runCommand(0, "ls", "--versions", "instrument:status", "--json").Stdout), `"archived"`)

		stopStatus()
		runCommand(0, "protect", "instrument:status")
		runCommand(0, "snapshot", "prune", "instrument", "--keep-last", "1")
		remaining := listSnapshots()
		require.Len(t, remaining, 1)
		require.Equal(t, 1, remaining[0].UnstableCount)
		runCommand(0, "cat", "instrument:status", "--source", "durable")
	})
}
