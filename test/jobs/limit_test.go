package jobs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestNarrowingKeepsTheLimitOfItsJob(t *testing.T) {
	const fileCount, fileSize, limitMbit = 8, 500e3, 1
	topology, files := sim.NewTopology(6), map[string][]byte{}
	for i := range topology.Sites {
		topology.Sites[i].Regions = []string{"valley", "north"}
	}
	topology.Sites[5].Regions = []string{"valley"}
	for i := range fileCount {
		files[fmt.Sprint("file", i)] = simtest.GenerateBytes(byte(i), fileSize)
	}
	runTopologyFixture(t, topology, files, func(f *fixture) {
		f.runCommand(0, "protect", "data:")
		startTime := time.Now()
		f.runCommand(0, "job", "wait", f.startJob("data:", "--detach", "--region", "north", "--limit-mbit", fmt.Sprint(limitMbit)), "--timeout", "20s")
		// The groups at four partners are twice the payload.
		require.Greater(f.t, time.Since(startTime).Seconds(), 2*fileCount*fileSize*8/(limitMbit*1e6))
		f.requireLastSnapshot()
	})
}
