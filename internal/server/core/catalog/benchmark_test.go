package catalog

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const benchmarkFileCount = 200_000

func newBenchmarkTree(collectionID uint64) []*pb.FileVersion {
	files := newTree(collectionID, benchmarkFileCount)
	for _, file := range files {
		hash := sha256.Sum256(file.Path)
		file.Hash = hash[:]
	}
	return files
}

func reportFileRate(b *testing.B, fileCount int) {
	b.ReportMetric(float64(b.N*fileCount)/b.Elapsed().Seconds(), "files/s")
}

// BenchmarkCatalog measures one core with real Raft, Pebble, fsync and TLS, and its client.
func BenchmarkCatalog(b *testing.B) {
	f := newFixture(b)
	files := newBenchmarkTree(f.registerCollection("data"))
	f.publishFiles(files...)
	const stripeFileCount = 8000
	var stripeIDs []uint64
	for i := 0; i < len(files); i += stripeFileCount {
		stripeIDs = append(stripeIDs, f.saveFiles(files[i:i+stripeFileCount]...))
	}
	f.shareFiles("study", "data")

	b.Run("Stat", func(b *testing.B) {
		client := f.connectClients(alice)
		b.ReportAllocs()
		b.SetParallelism(8)
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				_, err := client.Stat(f.ctx, &pb.StatRequest{Name: "data", Path: files[rand.N(len(files))].Path})
				require.NoError(b, err)
			}
		})
		reportFileRate(b, 1)
	})
	for name, prefix := range map[string]string{"data": "", "study": "data/"} {
		b.Run("StatWithoutNetwork/"+name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				r := &request{server: f.server, caller: alice}
				_, err := r.statPath(f.ctx, &pb.StatRequest{Name: name, Path: append([]byte(prefix), files[rand.N(len(files))].Path...)})
				require.NoError(b, err)
			}
		})
	}
	blobs := newBenchmarkTree(f.registerCollection("blobs"))
	f.publishFiles(blobs...)
	for stripeFiles := range slices.Chunk(blobs, stripeFileCount) {
		f.saveBlobs(stripeFiles...)
	}
	f.shareFiles("blob-study", "blobs")
	for _, name := range []string{"study", "blob-study"} {
		b.Run("ResolveFetch/"+name, func(b *testing.B) {
			for b.Loop() {
				pages, err := f.connectClients(bob).ResolveFetch(f.ctx, &pb.ResolveFetchRequest{Name: name})
				require.NoError(b, err)
				require.NoError(b, receivePages(pages, func(*pb.FetchPage) error { return nil }))
			}
			reportFileRate(b, len(files))
		})
	}
	b.Run("AuthorizePackSeeds", func(b *testing.B) {
		for b.Loop() {
			f.server.coverages.results = nil // Time the scan, not the cache.
			require.Equal(b, stripeIDs, f.getPackSeeds(bob, "study", stripeIDs...))
		}
		reportFileRate(b, len(files))
	})
	b.Run("AuthorizeOneFile", func(b *testing.B) {
		for b.Loop() {
			require.Zero(b, f.getFileCode(bob, "study", fragments, files[0], stripeIDs[0]))
		}
	})
	b.Run("AddItems", func(b *testing.B) {
		for b.Loop() {
			f.shareFiles("other", "data")
		}
		reportFileRate(b, len(files))
	})
	b.Run("PublishChanges", func(b *testing.B) {
		for b.Loop() {
			f.publishFiles(files...)
		}
		reportFileRate(b, len(files))
	})
}
