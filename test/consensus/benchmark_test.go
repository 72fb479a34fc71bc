package consensus

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// Each benchmark measures one event, whatever b.N is: run them with -benchtime 1x.

var (
	siteCount = flag.Int("site-count", 14, "sites of BenchmarkIdleCores")
	fileCount = flag.Int("file-count", 6_000_000, "index entries of BenchmarkEmptyReplicaJoins")
	linkMbit  = flag.Float64("link-mbit", 1000, "link of the joining site of BenchmarkEmptyReplicaJoins")
)

// settleTime lets the leaders spread after a federation starts.
const settleTime = 7 * time.Second

func makeTopology(siteCount int) sim.Topology {
	topology := sim.NewTopology(siteCount)
	for i := range topology.Sites {
		topology.Sites[i].DiskCount = new(3)
	}
	return topology
}

func BenchmarkIdleCores(b *testing.B) {
	const duration = 8 * time.Second
	federation := simtest.Start(b, makeTopology(*siteCount))
	time.Sleep(settleTime)
	before := getSites(b, federation)
	time.Sleep(duration)
	var cpuRates, byteRates []float64
	for i, site := range getSites(b, federation) {
		core := slices.IndexFunc(site.Processes, func(process sim.ProcessStatus) bool { return process.Role == "core" })
		cpuRates = append(cpuRates, (site.Processes[core].CPUSeconds-before[i].Processes[core].CPUSeconds)*1000/duration.Seconds())
		byteRates = append(byteRates, float64(site.SentBytes-before[i].SentBytes)/duration.Seconds())
	}
	b.ReportMetric(slices.Min(cpuRates), "min-cpu-ms/s")
	b.ReportMetric(slices.Max(cpuRates), "max-cpu-ms/s")
	b.ReportMetric(slices.Max(byteRates), "max-sent-B/s")
}

// BenchmarkWritesResume reports the time from the failure of the site that leads access to the end
// of a command that writes to access. "healthy-s" is that command without a failure.
func BenchmarkWritesResume(b *testing.B) {
	const client = "site14"
	for _, roundTripMS := range []float64{40, 150} {
		for _, fault := range []string{"destroyed", "cut"} {
			b.Run(fmt.Sprintf("%vms/%s", roundTripMS, fault), func(b *testing.B) {
				topology := makeTopology(14)
				topology.RoundTripMS = &roundTripMS
				federation := simtest.Start(b, topology)
				time.Sleep(settleTime)
				measureWrite := func(startedAt time.Time, project string) float64 {
					federation.RunAsUser(b, client, "project", "create", project)
					return time.Since(startedAt).Seconds()
				}
				b.ReportMetric(measureWrite(time.Now(), "before"), "healthy-s")
				status, err := getReplicaStatus(b, federation, client)
				require.NoError(b, err)
				leader, startedAt := status.Groups[0].Leader, time.Now()
				if fault == "cut" {
					require.NoError(b, federation.AddPartition(sim.Partition{Sites: []string{leader}}))
				} else {
					require.NoError(b, federation.KillTarget(b.Context(), leader))
				}
				b.ReportMetric(measureWrite(startedAt, "after"), "resume-s")
			})
		}
	}
}

// BenchmarkEmptyReplicaJoins empties a learner under load. Most of the state is in one shard.
func BenchmarkEmptyReplicaJoins(b *testing.B) {
	topology := makeTopology(8)
	federation := simtest.Start(b, topology)
	runLoad := func(ctx context.Context, arguments ...string) error {
		_, err := federation.RunCommand(ctx, federation.GetUserProfile(origin), append([]string{"bench", "index", "--lookup-rate", "1000"}, arguments...)...)
		return err
	}
	health, err := federation.GetHealth(b.Context(), origin)
	require.NoError(b, err)
	index := slices.IndexFunc(topology.Sites, func(site sim.SiteTopology) bool { return !slices.Contains(health.Voters, site.Name) })
	learner := topology.Sites[index].Name
	require.NoError(b, federation.DestroyTarget(b.Context(), learner+"-core"))
	require.NoError(b, runLoad(b.Context(), "--case", "rescan", "--large-file-count", fmt.Sprint(*fileCount), "--duration", "1s"))
	require.NoError(b, federation.SetLinkRate(learner, *linkMbit))

	ctx, cancel := context.WithCancel(b.Context())
	var load sync.WaitGroup
	load.Go(func() { _ = runLoad(ctx, "--duration", "1h") }) // it ends by cancellation
	defer load.Wait()
	defer cancel()
	time.Sleep(2 * time.Second)
	expected, err := getReplicaStatus(b, federation, origin)
	require.NoError(b, err)
	// The share of the link counts the bytes and the time from when access has arrived.
	startedAt, startBytes := time.Now(), getSites(b, federation)[index].ReceivedBytes
	require.NoError(b, federation.StartTarget(b.Context(), learner+"-core"))
	var accessDuration time.Duration
	for isBehind := true; isBehind; time.Sleep(20 * time.Millisecond) {
		actual, err := getReplicaStatus(b, federation, learner)
		if err != nil {
			require.Less(b, time.Since(startedAt), simtest.Timeout, err)
			continue // the core does not listen yet
		}
		isBehind = false
		if accessDuration == 0 && actual.Groups[0].AppliedIndex >= expected.Groups[0].AppliedIndex {
			accessDuration, startBytes = time.Since(startedAt), getSites(b, federation)[index].ReceivedBytes
		}
		for i, group := range actual.Groups {
			isBehind = isBehind || group.AppliedIndex < expected.Groups[i].AppliedIndex
		}
	}
	duration, receivedMbit := time.Since(startedAt), float64(getSites(b, federation)[index].ReceivedBytes-startBytes)*8/1e6
	actual, err := getReplicaStatus(b, federation, origin)
	require.NoError(b, err)
	electionCount := uint64(0)
	for i, group := range actual.Groups {
		electionCount += group.Term - expected.Groups[i].Term
	}
	b.ReportMetric(accessDuration.Seconds(), "access-s")
	b.ReportMetric(duration.Seconds(), "total-s")
	b.ReportMetric(100*receivedMbit / *linkMbit / (duration-accessDuration).Seconds(), "%link")
	b.ReportMetric(float64(electionCount), "elections")
}
