// Package jobs tests detached and scheduled protects in virtual time.
package jobs

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

const (
	ownerSite, otherSite = "site01", "site02"
	ownerAgent           = ownerSite + "-agent"
	// interval is the shortest of a schedule.
	interval = 10 * time.Second
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

// fixture has the published collection "data".
type fixture struct {
	*simtest.Federation
	t     *testing.T
	root  string
	files map[string][]byte
}

func runFixture(t *testing.T, files map[string][]byte, test func(*fixture)) {
	runTopologyFixture(t, sim.NewTopology(5), files, test)
}

func runTopologyFixture(t *testing.T, topology sim.Topology, files map[string][]byte, test func(*fixture)) {
	t.Parallel()
	virtual.Run(t, topology, func(t *testing.T, federation *simtest.Federation) {
		f := &fixture{Federation: federation, t: t, root: federation.WriteFiles(t, "data", files), files: files}
		f.runCommand(0, "publish", f.root, "--name", "data")
		test(f)
	})
}

func newSmallFiles() map[string][]byte {
	return map[string][]byte{"kept": []byte("kept"), "raw/a": []byte("a"), "raw/deep/b": []byte("b")}
}

func (f *fixture) runCommand(expectedCode int, arguments ...string) sim.CommandResult {
	f.t.Helper()
	return f.RequireExit(f.t, expectedCode, f.GetUserProfile(ownerSite), arguments...)
}

// startJob returns the ID that a successful protect with arguments prints.
func (f *fixture) startJob(arguments ...string) string {
	f.t.Helper()
	var output struct {
		JobID uint64 `json:"job_id"`
	}
	require.NoError(f.t, f.runCommand(0, append([]string{"protect", "--json"}, arguments...)...).DecodeJSON(&output))
	require.NotZero(f.t, output.JobID)
	return fmt.Sprint(output.JobID)
}

type listedJob struct {
	ID         uint64
	State      string
	DoneBytes  uint64 `json:"done_bytes"`
	TotalBytes uint64 `json:"total_bytes"`
	Message    string
}

func (f *fixture) getJob(jobID string) listedJob {
	f.t.Helper()
	for _, job := range simtest.DecodeLines[listedJob](f.t, f.runCommand(0, "job", "list", "--json")) {
		if fmt.Sprint(job.ID) == jobID {
			return job
		}
	}
	require.Fail(f.t, "job list lacks job "+jobID)
	return listedJob{}
}

func (f *fixture) countSnapshots() int {
	return len(simtest.DecodeLines[struct{}](f.t, f.runCommand(0, "snapshot", "list", "data", "--json")))
}

func (f *fixture) writeFile(path string, data []byte) {
	f.files[path] = data
	require.NoError(f.t, os.WriteFile(filepath.Join(f.root, path), data, 0o644))
}

// requireLastSnapshot requires that it has exactly f.files without omittedPaths.
func (f *fixture) requireLastSnapshot(omittedPaths ...string) {
	f.t.Helper()
	snapshots := simtest.DecodeLines[struct{ ID uint64 }](f.t, f.runCommand(0, "snapshot", "list", "data", "--json"))
	require.NotEmpty(f.t, snapshots)
	output, actual := filepath.Join(f.t.TempDir(), "output"), map[string][]byte{}
	f.runCommand(0, "fetch", "data:", output, "--source", "durable", "--snapshot", fmt.Sprint(snapshots[len(snapshots)-1].ID))
	require.NoError(f.t, fs.WalkDir(os.DirFS(output), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			actual[path], err = os.ReadFile(filepath.Join(output, path))
		}
		return err
	}))
	expected := maps.Clone(f.files)
	for _, path := range omittedPaths {
		delete(expected, path)
	}
	require.ElementsMatch(f.t, slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual)))
	require.True(f.t, maps.EqualFunc(expected, actual, bytes.Equal), "a file has other bytes")
}

func (f *fixture) killTarget(name string)  { require.NoError(f.t, f.KillTarget(f.t.Context(), name)) }
func (f *fixture) startTarget(name string) { require.NoError(f.t, f.StartTarget(f.t.Context(), name)) }

// waitForRun returns once a schedule has made a whole run that began after the call.
func waitForRun() { time.Sleep(interval + 3*time.Second) }
