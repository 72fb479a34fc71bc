package jobs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// runLimitedJobsFixture runs test while jobCount jobs each send a stripe at limitMbit, on a link of linkMbit.
func runLimitedJobsFixture(t *testing.T, linkMbit float64, jobCount byte, limitMbit string, test func(*fixture)) {
	topology := sim.NewTopology(5)
	topology.LinkMbit = &linkMbit
	runTopologyFixture(t, topology, map[string][]byte{"file": simtest.GenerateBytes(0, 3<<20)}, func(f *fixture) {
		for index := range jobCount {
			name := fmt.Sprint("limited", index)
			f.runCommand(0, "publish", f.WriteFiles(f.t, name, map[string][]byte{"file": simtest.GenerateBytes(index+1, 3<<20)}), "--name", name)
			f.startJob(name+":", "--detach", "--limit-mbit", limitMbit)
		}
		time.Sleep(5 * time.Second)
		test(f)
	})
}

func (f *fixture) timeProtect() time.Duration {
	start := time.Now()
	f.runCommand(0, "protect", "data:", "--timeout", "5s")
	return time.Since(start)
}

func TestLimitedJobsDoNotBlockAProtectOnAnIdleLink(t *testing.T) {
	runLimitedJobsFixture(t, 1000, 12, "1", func(f *fixture) { require.Less(f.t, f.timeProtect(), 3*time.Second) })
}

func TestProtectWaitsForAdmissionBeyondItsTimeout(t *testing.T) {
	runLimitedJobsFixture(t, 8, 3, "2", func(f *fixture) {
		require.Greater(f.t, f.timeProtect(), 10*time.Second)
		f.requireLastSnapshot()
	})
}
