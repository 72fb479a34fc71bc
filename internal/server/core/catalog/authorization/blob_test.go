package authorization

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestBlobIsReadOnlyThroughAPinnedPath(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	original, renamed := catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "c", 1)
	neighbor, other := catalogtest.NewFile(id, "b", 2), catalogtest.NewFile(id, "d", 3)
	f.PublishFiles(original, neighbor, renamed, other)
	stripeID, otherStripeID := f.SaveBlobs(original, neighbor), f.SaveBlobs(other)
	f.LinkCopy(renamed)
	f.ShareFiles("study", "data/c")

	for file, expected := range map[*pb.FileVersion]errcode.Code{
		renamed: errcode.OK, original: errcode.Denied, neighbor: errcode.Denied, catalogtest.NewFile(id, "c", 2): errcode.Corrupt,
	} {
		require.Equal(t, expected, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Fragments, file, stripeID))
		require.Equal(t, expected, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Keys, file, stripeID))
		_, err := f.LocateRanges(catalogtest.Bob, "study", file)
		catalogtest.RequireCode(t, expected, err)
	}
	require.Equal(t, errcode.Conflict, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Fragments, renamed, otherStripeID))
	_, err := f.LocateRanges(catalogtest.Bob, "data", renamed)
	catalogtest.RequireCode(t, errcode.NotFound, err)
	_, err = f.LocateRanges(catalogtest.Bob, "study", nil)
	catalogtest.RequireCode(t, errcode.Invalid, err)
	_, err = f.LocateRanges(catalogtest.Bob, "study", renamed, make([]uint64, listing.MaxLocatedStripeCount+1)...)
	catalogtest.RequireCode(t, errcode.Invalid, err)

	_, err = f.ConnectClients(catalogtest.Alice).RevokeGrant(f.Ctx, f.NewProjectRequest("study"))
	require.NoError(t, err)
	_, err = f.LocateRanges(catalogtest.Bob, "study", renamed)
	catalogtest.RequireCode(t, errcode.NotFound, err)
}

func TestReaderOfReusedRangesGetsTheirStripeButNotItsSeed(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	first, second := catalogtest.NewFile(id, "a", 2*content.BlockSize), catalogtest.NewFile(id, "a", 2*content.BlockSize+1)
	firstID := f.SaveRecords(durabilitytest.NewBlobItem(first, 1000))
	item := durabilitytest.NewBlobItem(second, 1000)
	item.Record.BaseHash = first.Hash
	item.Record.DroppedRanges = []*pb.BlobRange{
		{OriginStripeId: firstID, OriginOffset: 1000, Size: durabilitytest.RootSize},
	}
	secondID := f.SaveRecords(item)
	f.PublishFiles(second)
	f.ShareFiles("study", "data/a")
	require.Equal(t, errcode.OK, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Fragments, second, firstID))
	require.Equal(t, []uint64{secondID}, f.GetPackSeeds(catalogtest.Bob, "study", firstID, secondID))
}

func TestOnlyTheAgentReadsAStripeWithoutAFile(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id, otherID := f.RegisterCollection("data"), f.RegisterCollection("other")
	file := catalogtest.NewFile(id, "a", 1)
	f.PublishFiles(file)
	stripeID, otherStripeID := f.SaveFiles(file), f.SaveFiles(catalogtest.NewFile(otherID, "a", 1))
	f.ShareFiles("study", "data")
	f.Members.AddPublisher(catalogtest.Alice.Site, "second-agent", catalogtest.Alice.Name)
	whole := &pb.FileVersion{CollectionId: id}
	require.Equal(t, errcode.OK, f.GetFileCode(catalogtest.AliceAgent, "data", catalogtest.Fragments, whole, stripeID))
	require.Equal(t, errcode.Denied, f.GetFileCode(catalogtest.AliceAgent, "data", catalogtest.Fragments, whole, otherStripeID))
	for _, subject := range []principal.Principal{catalogtest.Alice, catalogtest.NewPrincipal(principal.RoleAgent, "second-agent")} {
		require.Equal(t, errcode.Denied, f.GetFileCode(subject, "data", catalogtest.Fragments, whole, stripeID))
	}
	require.NotEqual(t, errcode.OK, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Fragments, whole, stripeID))
}
