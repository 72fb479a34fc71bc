// Package virtual runs a federation of real nodes and commands in one process, in the virtual time of
// testing/synctest and on the network of package memnet. See docs/testing/model-test.md.
package virtual

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

const (
	// childVariable holds the name of the test for which this process was started.
	childVariable = "FEDSTORE_TEST_VIRTUAL_CHILD"
	// memoryDirectory makes fsync free. A file operation takes no virtual time, but real time.
	memoryDirectory = "/dev/shm"
)

// Run sets up a federation in virtual time, and calls test with it. A test or subtest calls Run once.
//
// The federation runs in a child process, which repeats the calling test up to Run. Libraries keep channels
// in process-wide pools, and the runtime aborts when a second synctest bubble uses one.
func Run(t *testing.T, topology sim.Topology, test func(*testing.T, *simtest.Federation)) {
	t.Helper()
	runBubble(t, func(t *testing.T) { test(t, simtest.StartBackend(t, topology, newBackend())) })
}

func runBubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(childVariable) != t.Name() {
		simtest.AcquireSlots(t, 1) // A federation in virtual time uses about one core.
		runChild(t)
		return
	}
	startTime := time.Now()
	watchdog := startWatchdog()
	defer watchdog.stop()
	synctest.Test(t, func(t *testing.T) {
		// Files get real times, which must not be in the future of an agent or look recent to it.
		time.Sleep(time.Until(startTime.Add(24 * time.Hour)))
		t.Cleanup(watchdog.reportVirtualTime())
		test(t)
	})
}

func runChild(t *testing.T) {
	t.Helper()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	// A delay changes nothing in virtual time, so the child yields to the federations that have real timeouts.
	child := exec.CommandContext(t.Context(), "nice", "-n", "10", os.Args[0], "-test.run="+pattern, "-test.v")
	if deadline, found := t.Deadline(); found {
		child.Args = append(child.Args, "-test.timeout="+(time.Until(deadline)*9/10).String())
	}
	child.Env = append([]string{"GOMAXPROCS=2", "GOGC=400"}, append(os.Environ(), childVariable+"="+t.Name())...)
	if os.Getenv("FEDSTORE_TEST_KEEP") == "" {
		directory, err := os.MkdirTemp(memoryDirectory, "fedstore-virtual-")
		if err != nil {
			directory = t.TempDir()
		}
		defer os.RemoveAll(directory)
		child.Env = append(child.Env, "TMPDIR="+directory)
	}
	output, err := child.CombinedOutput()
	switch text := string(output); {
	case err == nil && strings.Contains(text, "--- SKIP: "+t.Name()+" "):
		t.Skip(text)
	case err != nil || !strings.Contains(text, "--- PASS: "+t.Name()+" "):
		t.Fatalf("the federation's process failed: %v\n%s", err, text)
	default:
		t.Log(text)
	}
}
