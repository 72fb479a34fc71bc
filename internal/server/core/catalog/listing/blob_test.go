package listing

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestEntryOfALargeBlobHasOnlyTheManifestOfItsRoot(t *testing.T) {
	for partCount, expectedStripeCount := range map[uint64]int{2: 3, 2 * maxInlineRangeCount: 1} {
		f := catalogtest.NewFixture(t)
		file := catalogtest.NewFile(f.RegisterCollection("data"), "a", partCount*blob.PageBlockCount*content.BlockSize)
		f.PublishFiles(file)
		root := durabilitytest.NewBlobItem(file, 100)
		root.Extent.BlockCount = 0
		for i := range partCount {
			extent := &pb.Extent{FirstBlock: i * blob.PageBlockCount, BlockCount: blob.PageBlockCount}
			f.SaveRecords(&pb.PackItem{File: file, Extent: extent, Record: &pb.BlobRecord{Size: 1000}})
			root.Record.Parts = append(root.Record.Parts, extent)
		}
		rootStripeID := f.SaveRecords(root)

		pages, err := f.ConnectClients(catalogtest.Alice).ResolveFetch(f.Ctx, &pb.ResolveFetchRequest{Name: "data"})
		require.NoError(t, err)
		page, err := pages.Recv()
		require.NoError(t, err)
		entry := page.Entries[0]
		require.Len(t, page.Stripes, expectedStripeCount)
		require.Len(t, entry.Blob.Ranges, expectedStripeCount)
		require.Equal(t, expectedStripeCount == 1, entry.Blob.HasMoreRanges)
		require.Equal(t, rootStripeID, entry.Extents[0].StripeId)

		partStripeID := root.Record.Parts[1].StripeId
		located, err := f.LocateRanges(catalogtest.Alice, "data", file, partStripeID, partStripeID, rootStripeID+1000)
		require.NoError(t, err)
		require.Len(t, located.Blob.Ranges, 1)
		require.Equal(t, partStripeID, located.Blob.Ranges[0].OriginStripeId)
		require.Len(t, located.Stripes, 2)
	}
}

func TestFetchPagesHaveABoundedNumberOfManifests(t *testing.T) {
	entries := make([]*pb.Entry, maxPagePathCount)
	for i := range entries {
		entries[i] = &pb.Entry{Extents: []*pb.Extent{{StripeId: uint64(i)}}}
	}
	runs := slices.Collect(splitByManifests(entries))
	require.Equal(t, entries, slices.Concat(runs...))
	for _, run := range runs {
		require.LessOrEqual(t, len(run), MaxPageBytes/stripeBytes)
	}
}

func TestReaderIsNeverSentTheSaltOrTheHashOfANeighbor(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	granted := durabilitytest.NewBlobItem(catalogtest.NewFile(id, "a", 1), 0)
	neighbor := durabilitytest.NewBlobItem(catalogtest.NewFile(id, "b", 2), 0)
	f.PublishFiles(granted.File, neighbor.File)
	stripeID := f.SaveRecords(neighbor, granted)
	f.ShareFiles("study", "data/a")

	client := f.ConnectClients(catalogtest.Bob)
	pages, err := client.ResolveFetch(f.Ctx, &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(t, err)
	page, err := pages.Recv()
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	require.Equal(t, granted.Record.LabelSalt, page.Entries[0].Blob.LabelSalt)
	located, err := f.LocateRanges(catalogtest.Bob, "study", granted.File, stripeID)
	require.NoError(t, err)
	require.Equal(t, granted.Record.LabelSalt, located.Blob.LabelSalt)
	stat, err := client.Stat(f.Ctx, &pb.StatRequest{Name: "study", Path: []byte("data/a")})
	require.NoError(t, err)
	for _, response := range []proto.Message{page, located, stat} {
		encoded, err := proto.Marshal(response)
		require.NoError(t, err)
		require.False(t, bytes.Contains(encoded, neighbor.Record.LabelSalt), "%T has the neighbor's salt", response)
		require.False(t, bytes.Contains(encoded, neighbor.File.Hash), "%T has the neighbor's hash", response)
	}

	// A right guess of the neighbor's hash returns no salt, at its own path or at the granted one.
	for _, path := range []string{"a", "b"} {
		guess := &pb.FileVersion{CollectionId: id, Path: []byte(path), Hash: neighbor.File.Hash}
		_, actualErr := f.LocateRanges(catalogtest.Bob, "study", guess, stripeID)
		guess.Hash = make([]byte, content.HashSize)
		_, expectedErr := f.LocateRanges(catalogtest.Bob, "study", guess, stripeID)
		require.Error(t, actualErr)
		require.Equal(t, errcode.Get(expectedErr), errcode.Get(actualErr), "the refusal of %q confirms the guess", path)
	}
}
