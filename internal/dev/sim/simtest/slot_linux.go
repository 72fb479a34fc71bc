package simtest

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	// slotsPerCPU keeps concurrent federations from starving each other: one of five sites uses 1.2 CPUs on average, so
	// a quarter of the CPUs is left for bursts.
	slotsPerCPU      = 3
	slotPollInterval = 100 * time.Millisecond
)

// AcquireSlots blocks until the test may run siteCount sites, and holds one slot for each until the test ends.
// A slot is an abstract Unix socket named after a CPU, so the limit covers all test processes with
// the same CPU affinity, and a killed one leaves nothing behind. Under -short it skips the test,
// unless that has called IncludeInShortRun.
func AcquireSlots(t testing.TB, siteCount int) {
	skipInShortRun(t)
	requestTime, slotNames := time.Now(), listSlotNames(t)
	// Only one test at a time holds a part of its slots, so none deadlocks, and small ones do not starve a large one.
	admission := tryListen(slotNames[0] + "-admission")
	for ; admission == nil; admission = tryListen(slotNames[0] + "-admission") {
		time.Sleep(slotPollInterval)
	}
	defer admission.Close()
	for missingCount := min(max(siteCount, slotsPerCPU), len(slotNames)); ; time.Sleep(slotPollInterval) {
		for _, name := range slotNames {
			if slot := tryListen(name); slot != nil {
				t.Cleanup(func() { _ = slot.Close() })
				missingCount--
			}
			if missingCount == 0 {
				recordDuration(t, siteCount, requestTime)
				return
			}
		}
	}
}

func listSlotNames(t testing.TB) (names []string) {
	var affinity unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &affinity))
	for cpuID := 0; len(names) < slotsPerCPU*affinity.Count(); cpuID++ {
		for index := 0; affinity.IsSet(cpuID) && index < slotsPerCPU; index++ {
			names = append(names, fmt.Sprintf("@fedstore-test-cpu-%d-%d", cpuID, index))
		}
	}
	return names
}

// tryListen returns nil if name is in use.
func tryListen(name string) net.Listener {
	listener, _ := net.Listen("unix", name)
	return listener
}
