package simtest

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// coresPerFederation keeps concurrent federations from starving each other of CPU.
const coresPerFederation = 2

// AcquireSlot blocks until the test may run a federation, and holds the slot until the test ends.
// A slot is an abstract Unix socket named after a CPU, so the limit covers all test processes with
// the same CPU affinity, and a killed one leaves nothing behind. Under -short it skips the test,
// unless that has called IncludeInShortRun.
func AcquireSlot(t testing.TB) {
	skipInShortRun(t)
	var affinity unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &affinity))
	var cpuIDs []int
	for cpuID := 0; len(cpuIDs) < affinity.Count(); cpuID++ {
		if affinity.IsSet(cpuID) {
			cpuIDs = append(cpuIDs, cpuID)
		}
	}
	for {
		for index := range max(1, len(cpuIDs)/coresPerFederation) {
			if listener, err := net.Listen("unix", fmt.Sprintf("@fedstore-test-cpu-%d", cpuIDs[index*coresPerFederation])); err == nil {
				t.Cleanup(func() { _ = listener.Close() })
				return
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
}
