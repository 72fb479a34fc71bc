package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/bench/dataset"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// BenchmarkMainJobDuringRepair times a protect and a fetch of 32 MiB over an uplink of 500 Mbit/s, while that site's groups
// are copied away. It alternates between a fixed quarter of each link and the default.
func BenchmarkMainJobDuringRepair(b *testing.B) {
	const fileSize, savedFileCount, roundCount = 32 << 20, 44, 3
	topology := newTopology(6)
	topology.LinkMbit = new(500.0)
	federation := simtest.Start(b, topology)
	seed := uint64(0)
	publishFiles := func(site, name string, fileCount int) string {
		directory := federation.WriteFiles(b, name, map[string][]byte{"empty": nil})
		seed++
		shape := dataset.Shape{LargeFileCount: fileCount, LargeBytes: uint64(fileCount) * fileSize}
		require.NoError(b, dataset.Generate(b.Context(), filepath.Join(directory, "files"), shape, seed))
		federation.RunAsUser(b, site, "publish", directory, "--name", name)
		return directory
	}
	for i := range savedFileCount / 2 {
		directory := publishFiles(owner, fmt.Sprint("data", i), 2)
		federation.RunAsUser(b, owner, "protect", fmt.Sprint("data", i, ":"))
		require.NoError(b, os.RemoveAll(filepath.Join(directory, "files")))
	}
	getSentBytes := func(name string) float64 {
		simulation, err := federation.GetStatus()
		require.NoError(b, err)
		index := slices.IndexFunc(simulation.Sites, func(site sim.SiteStatus) bool { return site.Name == name })
		return float64(simulation.Sites[index].SentBytes)
	}
	getPendingCount := func() int {
		return simtest.DecodeLines[status](b, federation.RunAsAdmin(b, owner, "status", "--json"))[0].Repair.PendingGroupCount
	}
	jobSeconds := map[string][]float64{}
	for trial := range 2 * roundCount {
		budget, site, name := []string{"125", "0"}[trial%2], topology.Sites[1+trial%5].Name, fmt.Sprint("job", trial)
		directory, output := publishFiles(site, name, 1), b.TempDir()
		federation.RunAsUser(b, site, "grant", name, sim.GetUser(owner))
		// The quota of this pledge holds the site's jobs.
		federation.RunAsAdmin(b, site, "site", "set", site, "--repair-mbit", budget, "--pledge", fmt.Sprint(220*(1+trial/5), "MB"))
		time.Sleep(4 * time.Second)
		sentBytes, start := getSentBytes(site), time.Now()
		time.Sleep(time.Second)
		repairMbit := (getSentBytes(site) - sentBytes) * 8 / 1e6 / time.Since(start).Seconds()

		start = time.Now()
		federation.RunAsUser(b, site, "protect", name+":")
		protectSeconds := time.Since(start).Seconds()
		federation.RunAsUser(b, owner, "fetch", name+":", output, "--source", "origin")
		jobSeconds[budget] = append(jobSeconds[budget], time.Since(start).Seconds())
		b.Logf("--repair-mbit %s: repair at %.0f Mbit/s, and then a job of %.2f s, with a protect of %.2f s",
			budget, repairMbit, time.Since(start).Seconds(), protectSeconds)
		require.Positive(b, getPendingCount(), "the repair has ended before the job")
		require.NoError(b, dataset.CompareTrees(directory, output))
		federation.RunAsAdmin(b, site, "site", "set", site, "--pledge", "100GiB", "--repair-mbit", "0")
		for getPendingCount() > 0 {
			time.Sleep(time.Second)
		}
	}
	b.ReportMetric(slices.Sorted(slices.Values(jobSeconds["125"]))[1], "fixed-s")
	b.ReportMetric(slices.Sorted(slices.Values(jobSeconds["0"]))[1], "adaptive-s")
}
