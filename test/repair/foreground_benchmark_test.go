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

// BenchmarkMainJobDuringRepair times a protect and two fetches of 128 MiB, while a lost site is decoded on links of
// 500 Mbit/s. It alternates between a fixed quarter of each link and the default, and needs 40 GB of disk.
func BenchmarkMainJobDuringRepair(b *testing.B) {
	const stripeCount, stripeSize, jobSize, roundCount = 400, 32 << 20, 128 << 20, 3
	topology := sim.NewTopology(7)
	topology.LinkMbit = new(500.0)
	federation := simtest.Start(b, topology)
	sites, lostSite := topology.Sites[:6], topology.Sites[6].Name
	setSites := func(flags ...string) {
		for _, site := range sites {
			federation.RunAsAdmin(b, site.Name, append([]string{"site", "set", site.Name}, flags...)...)
		}
	}
	seed := uint64(0)
	publishFiles := func(site, name string, fileCount int) string {
		directory := federation.WriteFiles(b, name, map[string][]byte{"empty": nil})
		seed++
		shape := dataset.Shape{LargeFileCount: fileCount, LargeBytes: uint64(fileCount) * stripeSize}
		require.NoError(b, dataset.Generate(b.Context(), filepath.Join(directory, "files"), shape, seed))
		federation.RunAsUser(b, site, "publish", directory, "--name", name)
		return directory
	}
	saved := make(chan error)
	for _, site := range sites {
		var directories, names []string
		for i := range stripeCount / len(sites) / 4 {
			names = append(names, fmt.Sprint(site.Name, "-", i))
			directories = append(directories, publishFiles(site.Name, names[i], 4))
		}
		go func() {
			var err error
			for i := 0; i < len(names) && err == nil; i++ {
				if err = federation.RunJSON(b.Context(), federation.GetUserProfile(site.Name), &struct{}{}, "protect", names[i]+":"); err == nil {
					err = os.RemoveAll(filepath.Join(directories[i], "files"))
				}
			}
			saved <- err
		}()
	}
	for range sites {
		require.NoError(b, <-saved)
	}
	setSites("--pause", "repair", "--for", "1h")
	require.NoError(b, federation.DestroyTarget(b.Context(), lostSite))
	simtest.WaitUntil(b, func() error {
		return federation.RunJSON(b.Context(), federation.GetAdminProfile(owner), &struct{}{}, "site", "declare-lost", lostSite)
	})
	getReceivedBytes := func() (receivedBytes float64) {
		simulation, err := federation.GetStatus()
		require.NoError(b, err)
		for _, site := range simulation.Sites {
			receivedBytes += float64(site.ReceivedBytes)
		}
		return receivedBytes
	}
	jobSeconds, repairRates := map[string][]float64{}, map[string][]float64{}
	for round := range roundCount {
		for _, budget := range []string{"125", "0"} {
			name := fmt.Sprint("job-", round, "-", budget)
			directory := publishFiles(owner, name, jobSize/stripeSize)
			federation.RunAsUser(b, owner, "grant", name, sim.GetUser("site02"))
			setSites("--repair-mbit", budget, "--resume", "repair")
			time.Sleep(4 * time.Second)
			receivedBytes, start := getReceivedBytes(), time.Now()
			time.Sleep(2 * time.Second)
			repairRates[budget] = append(repairRates[budget], (getReceivedBytes()-receivedBytes)*8/1e6/time.Since(start).Seconds())

			start, outputs := time.Now(), []string{b.TempDir(), b.TempDir()}
			federation.RunAsUser(b, owner, "protect", name+":")
			for i, source := range []string{"origin", "durable"} {
				federation.RunAsUser(b, "site02", "fetch", name+":", outputs[i], "--source", source)
			}
			jobSeconds[budget] = append(jobSeconds[budget], time.Since(start).Seconds())
			current := simtest.DecodeLines[status](b, federation.RunAsAdmin(b, owner, "status", "--json"))[0]
			require.Positive(b, current.Repair.PendingGroupCount, "the repair has ended before the job")
			for _, output := range outputs {
				require.NoError(b, dataset.CompareTrees(directory, output))
			}
		}
	}
	for budget := range jobSeconds {
		b.Logf("--repair-mbit %s: jobs of %.2f s, after repair at %.0f Mbit/s in all", budget, jobSeconds[budget], repairRates[budget])
	}
	b.ReportMetric(slices.Sorted(slices.Values(jobSeconds["125"]))[1], "fixed-s")
	b.ReportMetric(slices.Sorted(slices.Values(jobSeconds["0"]))[1], "adaptive-s")
}
