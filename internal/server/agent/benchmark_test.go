//go:build linux

package agent

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/agent/collections"
)

// The benchmarks run the core, the gateway, the agent and the reader in one process, on a warm page
// cache. Their CPU time is that of all four.

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (f *fixture) writeTree(fileCount, filesPerDirectory, fileSize int) {
	var writers errgroup.Group
	writers.SetLimit(8)
	for first := 0; first < fileCount; first += filesPerDirectory {
		writers.Go(func() error {
			for i := first; i < first+filesPerDirectory; i++ {
				f.writeFile(fmt.Sprintf("run%03d/sample%05d/reading%07d.dat", i/10000, first/filesPerDirectory, i), generateBytes(byte(i), fileSize))
			}
			return nil
		})
	}
	_ = writers.Wait()
}

func BenchmarkRescan(b *testing.B) {
	const fileCount = 900_000
	f := newFixture(b)
	f.writeTree(fileCount, 100, 1)
	start := time.Now()
	f.requirePublish()
	firstDuration, startCPU := time.Since(start), getCPUTime()
	for b.Loop() {
		result := f.requirePublish()
		require.Zero(b, result.ChangedCount+result.HashedBytes)
	}
	b.ReportMetric(fileCount/firstDuration.Seconds(), "first-files/s")
	b.ReportMetric(float64(fileCount*b.N)/b.Elapsed().Seconds(), "files/s")
	b.ReportMetric(float64((getCPUTime()-startCPU).Nanoseconds())/float64(fileCount*b.N), "cpu-ns/file")
}

func BenchmarkServeLargeFiles(b *testing.B) { benchmarkServing(b, 64, 16<<20) }
func BenchmarkServeSmallFiles(b *testing.B) { benchmarkServing(b, 65536, 8<<10) }

// benchmarkServing reads as the client does: 12 concurrent requests of at most 1024 runs and 16 MiB.
func benchmarkServing(b *testing.B, fileCount, fileSize int) {
	f := newFixture(b)
	f.writeTree(fileCount, 64, fileSize)
	start := time.Now()
	f.requirePublish()
	publishDuration := time.Since(start)
	var requests []*pb.ReadOriginRequest
	runCount := 0
	for entry, err := range (&collections.Registry{BulkCatalog: pb.NewCatalogClient(f.alice.Core)}).ListEntries(b.Context(), &pb.ListRequest{Name: collectionName}) {
		require.NoError(b, err)
		if runCount%min(1024, (16<<20)/fileSize) == 0 {
			requests = append(requests, &pb.ReadOriginRequest{Name: collectionName})
		}
		request := requests[len(requests)-1]
		request.Runs = append(request.Runs, &pb.BlockRun{File: entry.File, BlockCount: content.GetBlockCount(entry.File.Size)})
		runCount++
	}
	var receivedSize atomic.Int64
	b.SetBytes(int64(fileCount * fileSize))
	startCPU := getCPUTime()
	for b.Loop() {
		var readers errgroup.Group
		readers.SetLimit(12)
		for _, request := range requests {
			readers.Go(func() error {
				return f.readOrigin(f.alice, request, func(_ int, _ uint64, data []byte) error {
					receivedSize.Add(int64(len(data)))
					return nil
				}, func(_ int, err error) { b.Error(err) })
			})
		}
		require.NoError(b, readers.Wait())
	}
	require.EqualValues(b, b.N*fileCount*fileSize, receivedSize.Load())
	b.ReportMetric(float64((getCPUTime()-startCPU).Nanoseconds())/float64(receivedSize.Load()), "cpu-s/GB")
	b.ReportMetric(float64(fileCount*fileSize)/1e6/publishDuration.Seconds(), "publish-MB/s")
}
