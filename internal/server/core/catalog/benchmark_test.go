package catalog

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/authorization"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

const benchmarkFileCount = 200_000

func newBenchmarkTree(collectionID uint64) []*pb.FileVersion {
	files := catalogtest.NewTree(collectionID, benchmarkFileCount)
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
	f := catalogtest.NewFixture(b)
	files := newBenchmarkTree(f.RegisterCollection("data"))
	f.PublishFiles(files...)
	const stripeFileCount = 8000
	var stripeIDs []uint64
	for i := 0; i < len(files); i += stripeFileCount {
		stripeIDs = append(stripeIDs, f.SaveFiles(files[i:i+stripeFileCount]...))
	}
	f.ShareFiles("study", "data")

	b.Run("Stat", func(b *testing.B) {
		client := f.ConnectClients(catalogtest.Alice)
		b.ReportAllocs()
		b.SetParallelism(8)
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				_, err := client.Stat(f.Ctx, &pb.StatRequest{Name: "data", Path: files[rand.N(len(files))].Path})
				require.NoError(b, err)
			}
		})
		reportFileRate(b, 1)
	})
	for name, prefix := range map[string]string{"data": "", "study": "data/"} {
		b.Run("StatWithoutNetwork/"+name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				r := &view.Request{Core: f.Core, Caller: catalogtest.Alice}
				_, err := listing.StatPath(f.Ctx, r, &pb.StatRequest{Name: name, Path: append([]byte(prefix), files[rand.N(len(files))].Path...)})
				require.NoError(b, err)
			}
		})
	}
	blobs := newBenchmarkTree(f.RegisterCollection("blobs"))
	f.PublishFiles(blobs...)
	for stripeFiles := range slices.Chunk(blobs, stripeFileCount) {
		f.SaveBlobs(stripeFiles...)
	}
	f.ShareFiles("blob-study", "blobs")
	for _, name := range []string{"study", "blob-study"} {
		b.Run("ResolveFetch/"+name, func(b *testing.B) {
			for b.Loop() {
				pages, err := f.ConnectClients(catalogtest.Bob).ResolveFetch(f.Ctx, &pb.ResolveFetchRequest{Name: name})
				require.NoError(b, err)
				require.NoError(b, view.ReceivePages(pages, func(*pb.FetchPage) error { return nil }))
			}
			reportFileRate(b, len(files))
		})
	}
	b.Run("AuthorizePackSeeds", func(b *testing.B) {
		for b.Loop() {
			f.Services.(*server).authorizationService = authorization.NewService(f.Core) // Time the scan, not the cache.
			require.Equal(b, stripeIDs, f.GetPackSeeds(catalogtest.Bob, "study", stripeIDs...))
		}
		reportFileRate(b, len(files))
	})
	b.Run("AuthorizeOneFile", func(b *testing.B) {
		for b.Loop() {
			require.Zero(b, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Fragments, files[0], stripeIDs[0]))
		}
	})
	b.Run("AddItems", func(b *testing.B) {
		for b.Loop() {
			f.ShareFiles("other", "data")
		}
		reportFileRate(b, len(files))
	})
	b.Run("PublishChanges", func(b *testing.B) {
		for b.Loop() {
			f.PublishFiles(files...)
		}
		reportFileRate(b, len(files))
	})
}
