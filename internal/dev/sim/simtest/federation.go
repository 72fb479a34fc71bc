// Package simtest starts federations of real processes for tests.
package simtest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
)

// Timeout bounds every wait. It suits a loaded machine with 2 cores.
const Timeout = 5 * time.Minute

// buildDirectory is set by RunTests.
var buildDirectory string

// RunTests runs the package's tests, and then removes the binary. Call it from TestMain.
func RunTests(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "fedstore-binary-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// buildExecutable is lazy, so that a package whose tests are all skipped links no binary.
var buildExecutable = sync.OnceValue(func() string {
	if executable := os.Getenv("FEDSTORE_TEST_BINARY"); executable != "" {
		return executable
	}
	executable := filepath.Join(buildDirectory, "fedstore")
	build := exec.Command("go", "build", "-o", executable, "github.com/fedstore/fedstore/cmd/fedstore")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build fedstore: %v\n%s", err, output))
	}
	return executable
})

// GetExecutable returns the path of the binary under test: FEDSTORE_TEST_BINARY, or a new build.
func GetExecutable() string { return buildExecutable() }

// Federation is a running federation that ends with its test.
type Federation struct {
	*sim.Federation
	// PublishRoot is where every agent may publish.
	PublishRoot string
}

// AcquireSlot is AcquireSlots for a small federation.
func AcquireSlot(t testing.TB) { AcquireSlots(t, 6) }

// Start sets up a federation. It waits while the machine already runs as many as it has cores for,
// so tests may call t.Parallel freely. A failed test prints the end of each node's log; with
// FEDSTORE_TEST_KEEP set it also keeps the directory.
func Start(t testing.TB, topology sim.Topology) *Federation {
	t.Helper()
	AcquireSlots(t, len(topology.Sites))
	return StartExecutable(t, topology, GetExecutable())
}

// StartExecutable is Start with another binary for nodes and commands. The caller has called AcquireSlot.
func StartExecutable(t testing.TB, topology sim.Topology, executable string) *Federation {
	t.Helper()
	return startFederation(t, topology, &sim.Federation{Executable: executable, Attached: true})
}

// StartBackend is StartExecutable with backend in place of processes.
func StartBackend(t testing.TB, topology sim.Topology, backend sim.Backend) *Federation {
	t.Helper()
	return startFederation(t, topology, &sim.Federation{Backend: backend})
}

func startFederation(t testing.TB, topology sim.Topology, handle *sim.Federation) *Federation {
	t.Helper()
	directory, err := os.MkdirTemp("", "fedstore-test-")
	require.NoError(t, err)
	handle.Directory = filepath.Join(directory, "sim")
	federation := &Federation{Federation: handle, PublishRoot: filepath.Join(directory, "data")}
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), Timeout)
		defer cancel()
		require.NoError(t, federation.Stop(ctx))
		if t.Failed() && os.Getenv("FEDSTORE_TEST_KEEP") != "" {
			t.Logf("kept %s", directory)
			return
		} else if t.Failed() {
			federation.printLogs(t)
		}
		require.NoError(t, os.RemoveAll(directory))
	})
	require.NoError(t, os.Mkdir(federation.PublishRoot, 0o755))
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	require.NoError(t, federation.Start(ctx, topology, federation.PublishRoot))
	return federation
}

func (f *Federation) printLogs(t testing.TB) {
	const tailSize = 600
	paths, _ := filepath.Glob(filepath.Join(f.Directory, "logs", "*.log"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		t.Logf("%s:\n%s", filepath.Base(path), text[max(0, len(text)-tailSize):])
	}
}

// RequireExit runs a command as profile and requires its exit code.
func (f *Federation) RequireExit(t testing.TB, expectedCode int, profile string, arguments ...string) sim.CommandResult {
	t.Helper()
	result, err := f.RunCommand(t.Context(), profile, arguments...)
	require.Equal(t, expectedCode, result.ExitCode, "fedstore %q: %v", arguments, err)
	return result
}

// RunAsUser runs a command as site's user and requires success.
func (f *Federation) RunAsUser(t testing.TB, site string, arguments ...string) sim.CommandResult {
	t.Helper()
	return f.RequireExit(t, 0, f.GetUserProfile(site), arguments...)
}

// RunAsAdmin runs a command as site's administrator and requires success.
func (f *Federation) RunAsAdmin(t testing.TB, site string, arguments ...string) sim.CommandResult {
	t.Helper()
	return f.RequireExit(t, 0, f.GetAdminProfile(site), arguments...)
}

// RequireLastSnapshotTime is GetLastSnapshotTime, and fails the test on an error.
func (f *Federation) RequireLastSnapshotTime(t testing.TB, site, collection string) time.Time {
	t.Helper()
	lastTime, err := f.GetLastSnapshotTime(t.Context(), site, collection)
	require.NoError(t, err)
	return lastTime
}

// WriteFiles creates the directory name under the publish root, if necessary, writes files into it
// by relative path, and returns its path.
func (f *Federation) WriteFiles(t testing.TB, name string, files map[string][]byte) string {
	t.Helper()
	root := filepath.Join(f.PublishRoot, name)
	for path, data := range files {
		path = filepath.Join(root, path)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, data, 0o644))
	}
	return root
}

// DecodeLines decodes the output of a listing, one JSON object per line.
func DecodeLines[T any](t testing.TB, result sim.CommandResult) []T {
	t.Helper()
	var items []T
	for line := range bytes.Lines(result.Stdout) {
		var item T
		require.NoError(t, json.Unmarshal(line, &item), "line %q", line)
		items = append(items, item)
	}
	return items
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	require.NoError(t, sim.RetryUntilSuccess(ctx, check))
}
