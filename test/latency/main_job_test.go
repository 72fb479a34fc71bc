package latency

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// TestRoundTripsOfMainJob runs the commands of bench turnaround --shape job, without a pause between them.
func TestRoundTripsOfMainJob(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	topology := sim.NewTopology(14)
	topology.RoundTripMS = new(float64(roundTrip.Milliseconds()))
	runMeasurement(t, topology, func(t *testing.T, federation *simtest.Federation) {
		files := map[string][]byte{}
		for index := range byte(20) {
			files[fmt.Sprint("file", index)] = simtest.GenerateBytes(index, 300_000)
		}
		root := federation.WriteFiles(t, "data", files)
		learnerSites := waitForLearnerSites(t, federation)
		owner, reader := learnerSites[0], learnerSites[1]
		measure := func(label, site string, arguments ...string) {
			t.Logf("round trips: %-15s %4.1f", label, float64(timeCommand(t, federation, site, arguments...))/float64(roundTrip))
		}
		measureFetch := func(label, source string) {
			outputDirectory := t.TempDir()
			measure(label, reader, "fetch", "study:", outputDirectory, "--source", source, "--preserve-modes")
			require.NoError(t, dataset.CompareTrees(root, filepath.Join(outputDirectory, "data")))
		}
		measure("publish", owner, "publish", root, "--name", "data")
		measure("project create", owner, "project", "create", "study")
		measure("project add", owner, "project", "add", "study", "data:")
		measure("grant", owner, "grant", "study", sim.GetUser(reader))
		measure("protect", owner, "protect", "data:")
		measureFetch("fetch", "origin")
		require.NoError(t, federation.DestroyTarget(t.Context(), owner))
		time.Sleep(2 * time.Second)
		measureFetch("restore", "auto")
	})
}
