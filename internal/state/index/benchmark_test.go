package index_test

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/index"
)

var pathRoot = flag.String("path-root", "", "BenchmarkShard takes its paths from the files beneath this directory")

// newPathSource returns the path of each file index. Synthetic paths have about 70 bytes. Real ones
// are repeated beneath numbered directories.
func newPathSource(b *testing.B, random *rand.ChaCha8) func(fileIndex int) []byte {
	if *pathRoot == "" {
		return func(i int) []byte {
			return fmt.Appendf(nil, "sequencing/cohort-%04d/subject-%06d/reads/sample-%03d-%06x.fastq.gz", i/100_000, i/200, i%200, random.Uint64()>>40)
		}
	}
	var paths []string
	pathBytes := 0
	require.NoError(b, fs.WalkDir(os.DirFS(*pathRoot), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths, pathBytes = append(paths, path), pathBytes+len(path)
		}
		return err
	}))
	require.NotEmpty(b, paths)
	b.Logf("%d paths with a mean of %d bytes", len(paths), pathBytes/len(paths))
	return func(i int) []byte { return fmt.Appendf(nil, "%04d/%s", i/len(paths), paths[i%len(paths)]) }
}

// newChanges returns a batch with random hashes, sizes and times.
func newChanges(b *testing.B, random *rand.ChaCha8, getPath func(int) []byte, firstFile, fileCount int) []byte {
	batch := &pb.ChangeBatch{}
	for i := firstFile; i < firstFile+fileCount; i++ {
		file := &pb.FileVersion{
			Path: getPath(i),
			Hash: make([]byte, 32), Size: random.Uint64() >> 38, Mode: 0o644, MtimeNs: 17e17 + int64(random.Uint64()>>8),
		}
		_, _ = random.Read(file.Hash)
		batch.Files = append(batch.Files, file)
	}
	packed, err := index.PackChanges(batch)
	require.NoError(b, err)
	return packed
}

// BenchmarkShard commits b.N entries on one real replica, and reports the size of its index
// database. Choose the count with -benchtime=10000000x.
func BenchmarkShard(b *testing.B) {
	config := consensus.Config{
		Site: "site01", SiteID: 1, Directories: []string{b.TempDir()}, Logger: slog.New(slog.DiscardHandler),
		Machines: []kv.ApplyFunc{index.Apply, index.Apply, index.Apply},
	}
	require.NoError(b, consensus.Bootstrap(config, nil))
	replica, err := consensus.Open(config)
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	stopped := make(chan error, 1)
	go func() { stopped <- replica.Run(ctx) }()

	const windowBatchCount = 8
	var futures []*consensus.Future
	propose := func(command *pb.IndexCommand, maxPendingCount int) {
		encoded, err := proto.Marshal(command)
		require.NoError(b, err)
		futures = append(futures, replica.ProposeAsync(ctx, consensus.Proposal{Group: raftgroup.GetIndexID(0), Command: encoded}))
		for ; len(futures) > maxPendingCount; futures = futures[1:] {
			_, err := futures[0].Wait(ctx)
			require.NoError(b, err)
		}
	}
	beginEpoch := &pb.IndexCommand{Command: &pb.IndexCommand_BeginEpoch{BeginEpoch: 1}}
	propose(beginEpoch, 0)
	random, logBytes := rand.NewChaCha8([32]byte{}), 0
	getPath := newPathSource(b, random)
	b.ResetTimer()
	for first := 0; first < b.N; first += index.MaxBatchChangeCount {
		changes := &pb.IndexChanges{PublisherId: 1, Epoch: 1, Sequence: uint64(first/index.MaxBatchChangeCount + 1), CollectionId: 1}
		changes.PackedChanges = newChanges(b, random, getPath, first, min(index.MaxBatchChangeCount, b.N-first))
		logBytes += len(changes.PackedChanges)
		propose(&pb.IndexCommand{Command: &pb.IndexCommand_ApplyChanges{ApplyChanges: changes}}, windowBatchCount)
	}
	propose(beginEpoch, 0)
	b.StopTimer()
	cancel()
	require.NoError(b, <-stopped)
	require.NoError(b, replica.Close())

	var diskBytes int64
	require.NoError(b, filepath.WalkDir(config.Directories[0], func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Base(filepath.Dir(path)) != "index" {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			diskBytes += info.Size()
		}
		return err
	}))
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "entries/s")
	b.ReportMetric(float64(diskBytes)/float64(b.N), "disk-B/entry")
	b.ReportMetric(float64(logBytes)/float64(b.N), "log-B/entry")
}
