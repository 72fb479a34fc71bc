// Package latency measures commands in virtual time, in which only links and timers take time. The measurements
// run only with FEDSTORE_TEST_MEASURE=1, and log their results: use go test -v.
package latency

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

func TestMain(m *testing.M) { simtest.RunTests(m) }

func runMeasurement(t *testing.T, topology sim.Topology, measure func(*testing.T, *simtest.Federation)) {
	if os.Getenv("FEDSTORE_TEST_MEASURE") == "" {
		t.Skip("FEDSTORE_TEST_MEASURE is not set")
	}
	t.Parallel()
	virtual.Run(t, topology, measure)
}

func timeCommand(t *testing.T, federation *simtest.Federation, site string, arguments ...string) time.Duration {
	start := time.Now()
	federation.RunAsUser(t, site, arguments...)
	return time.Since(start)
}

// requireRestored compares the durable copy of the file at path of collection with expected.
func requireRestored(t *testing.T, federation *simtest.Federation, site, collection, path string, expected []byte) {
	result := federation.RunAsUser(t, site, "cat", collection+":"+path, "--source", "durable")
	require.Equal(t, expected, result.Stdout)
}

// waitForLearnerSites returns sites that lead no group, so each of their commits takes two round trips.
func waitForLearnerSites(t *testing.T, federation *simtest.Federation) []string {
	time.Sleep(30 * time.Second)
	health, err := federation.GetHealth(t.Context(), "site01")
	require.NoError(t, err)
	return slices.DeleteFunc(health.KeyHolders, func(site string) bool { return slices.Contains(health.Voters, site) })
}

func TestRoundTripsOfCommands(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	topology := sim.NewTopology(14)
	topology.RoundTripMS = new(float64(roundTrip.Milliseconds()))
	runMeasurement(t, topology, func(t *testing.T, federation *simtest.Federation) {
		learnerSites := waitForLearnerSites(t, federation)
		learnerSite := learnerSites[0]
		var labels []string
		countsByLabel := map[string][]string{}
		measure := func(label string, arguments ...string) {
			time.Sleep(3 * time.Second)
			if countsByLabel[label] == nil {
				labels = append(labels, label)
			}
			count := float64(timeCommand(t, federation, learnerSite, arguments...)) / float64(roundTrip)
			countsByLabel[label] = append(countsByLabel[label], fmt.Sprintf("%4.1f", count))
		}
		for run := range byte(5) {
			name, project := fmt.Sprint("data", run), fmt.Sprint("study", run)
			first, second := simtest.GenerateBytes(2*run, 64<<10), simtest.GenerateBytes(2*run+1, 64<<10)
			root := federation.WriteFiles(t, name, map[string][]byte{"first": first})
			measure("publish", "publish", root, "--name", name)
			measure("project create", "project", "create", project)
			measure("project add", "project", "add", project, name+":")
			measure("grant", "grant", project, sim.GetUser(learnerSites[1]))
			measure("protect, indexed file", "protect", name+":")
			measure("protect, unchanged", "protect", name+":")
			require.NoError(t, os.WriteFile(filepath.Join(root, "second"), second, 0o644))
			measure("protect, new file", "protect", name+":")
			measure("protect PROJECT:, saved file", "protect", project+":")
			requireRestored(t, federation, learnerSite, name, "first", first)
			requireRestored(t, federation, learnerSite, name, "second", second)
		}
		for _, label := range labels {
			t.Logf("round trips: %-30s %s", label, countsByLabel[label])
		}
	})
}

// TestProtectsDuringFailover starts one-file protects at other sites than the one that fails: every 40 ms around the
// failure, so that it meets each of their steps, and then every 700 ms.
func TestProtectsDuringFailover(t *testing.T) {
	for _, fault := range []string{"kill", "pause"} {
		t.Run(fault, func(t *testing.T) {
			runMeasurement(t, sim.NewTopology(14), func(t *testing.T, federation *simtest.Federation) {
				const protectCount, failureIndex, denseCount = 36, 12, 18
				time.Sleep(30 * time.Second)
				health, err := federation.GetHealth(t.Context(), "site01")
				require.NoError(t, err)
				leaderSite := slices.MaxFunc(health.Voters, func(a, b string) int { return health.Leaders[a] - health.Leaders[b] })
				sites := slices.DeleteFunc(slices.Clone(health.KeyHolders), func(site string) bool { return site == leaderSite })
				getSite := func(index int) string { return sites[index%len(sites)] }
				getContent := func(index int) []byte { return simtest.GenerateBytes(byte(index), 64<<10) }
				for index := range protectCount {
					name := fmt.Sprint("data", index)
					root := federation.WriteFiles(t, name, map[string][]byte{"file": getContent(index)})
					federation.RunAsUser(t, getSite(index), "publish", root, "--name", name)
				}
				durations := make([]time.Duration, protectCount)
				var protects sync.WaitGroup
				for index := range protectCount {
					protects.Go(func() {
						durations[index] = timeCommand(t, federation, getSite(index), "protect", fmt.Sprint("data", index, ":")).
							Round(10 * time.Millisecond)
					})
					if time.Sleep(40 * time.Millisecond); index >= denseCount {
						time.Sleep(660 * time.Millisecond)
					} else if index == failureIndex && fault == "kill" {
						require.NoError(t, federation.KillTarget(t.Context(), leaderSite))
					} else if index == failureIndex {
						require.NoError(t, federation.PauseTarget(t.Context(), leaderSite))
					}
				}
				protects.Wait()
				for index := range protectCount {
					requireRestored(t, federation, getSite(index), fmt.Sprint("data", index), "file", getContent(index))
				}
				t.Logf("failover: slowest %s of %s", slices.Max(durations), durations)
			})
		})
	}
}
