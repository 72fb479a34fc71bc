package jobs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

func TestProtectCountsItsFilesWhenItsAgentIsKilled(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	topology := sim.NewTopology(5)
	topology.RoundTripMS = new(float64(roundTrip.Milliseconds()))
	runTopologyFixture(t, topology, newSmallFiles(), func(f *fixture) {
		// The offsets cover the upload and both commits.
		for offset := 3 * roundTrip; offset < 12*roundTrip; offset += roundTrip / 2 {
			name := fmt.Sprint("data", offset.Milliseconds())
			files := map[string][]byte{"a": simtest.GenerateBytes(1, 1000), "b": simtest.GenerateBytes(2, 2000)}
			f.runCommand(0, "publish", f.WriteFiles(f.t, name, files), "--name", name)
			results := make(chan sim.CommandResult, 1)
			go func() {
				defer close(results)
				results <- f.runCommand(0, "protect", name+":", "--json")
			}()
			time.Sleep(offset)
			f.killTarget(ownerAgent)
			f.startTarget(ownerAgent)
			var counts struct {
				FileCount  int `json:"file_count"`
				TotalBytes int `json:"total_bytes"`
			}
			require.NoError(f.t, (<-results).DecodeJSON(&counts))
			require.Equal(f.t, [2]int{2, 3000}, [2]int{counts.FileCount, counts.TotalBytes}, "offset %s", offset)
		}
	})
}
