package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/format/blob"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/state/durability"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

const blobSessionID = 77

func (f *fixture) saveRecords(items ...*pb.PackItem) uint64 {
	stripe, err := f.stripes.ReserveRecords(blobSessionID, 0, "", items...)
	require.NoError(f.t, err)
	_, err = f.stripes.Execute(durabilitytest.NewCommitCommand(stripe, items))
	require.NoError(f.t, err)
	return stripe.Id
}

func (f *fixture) saveBlobs(files ...*pb.FileVersion) uint64 {
	var items []*pb.PackItem
	for _, file := range files {
		items = append(items, durabilitytest.NewBlobItem(file, 0))
	}
	return f.saveRecords(items...)
}

func (f *fixture) linkCopy(file *pb.FileVersion) {
	link := &pb.LinkCopiesCommand{Items: durability.EncodeItems(file.CollectionId, []*pb.PackItem{{File: file}})}
	_, err := f.stripes.Execute(&pb.DurabilityCommand{
		SessionId: blobSessionID, Command: &pb.DurabilityCommand_LinkCopies{LinkCopies: link},
	})
	require.NoError(f.t, err)
}

func (f *fixture) locateRanges(
	subject principal.Principal, name string, file *pb.FileVersion, originStripeIDs ...uint64,
) (*pb.LocateRangesResponse, error) {
	request := &pb.LocateRangesRequest{Name: name, File: file, OriginStripeIds: originStripeIDs}
	response, err := f.connectClients(subject).LocateRanges(f.ctx, request)
	return response, errcode.FromRPC(err)
}

func TestBlobIsReadOnlyThroughAPinnedPath(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	original, renamed := newFile(id, "a", 1), newFile(id, "c", 1)
	neighbor, other := newFile(id, "b", 2), newFile(id, "d", 3)
	f.publishFiles(original, neighbor, renamed, other)
	stripeID, otherStripeID := f.saveBlobs(original, neighbor), f.saveBlobs(other)
	f.linkCopy(renamed)
	f.shareFiles("study", "data/c")

	for file, expected := range map[*pb.FileVersion]errcode.Code{
		renamed: errcode.OK, original: errcode.Denied, neighbor: errcode.Denied, newFile(id, "c", 2): errcode.Corrupt,
	} {
		require.Equal(t, expected, f.getFileCode(bob, "study", fragments, file, stripeID))
		require.Equal(t, expected, f.getFileCode(bob, "study", keys, file, stripeID))
		_, err := f.locateRanges(bob, "study", file)
		requireCode(t, expected, err)
	}
	require.Equal(t, errcode.Conflict, f.getFileCode(bob, "study", fragments, renamed, otherStripeID))
	_, err := f.locateRanges(bob, "data", renamed)
	requireCode(t, errcode.NotFound, err)
	_, err = f.locateRanges(bob, "study", nil)
	requireCode(t, errcode.Invalid, err)
	_, err = f.locateRanges(bob, "study", renamed, make([]uint64, maxLocatedStripeCount+1)...)
	requireCode(t, errcode.Invalid, err)

	_, err = f.connectClients(alice).RevokeGrant(f.ctx, f.newProjectRequest("study"))
	require.NoError(t, err)
	_, err = f.locateRanges(bob, "study", renamed)
	requireCode(t, errcode.NotFound, err)
}

func TestReaderOfReusedRangesGetsTheirStripeButNotItsSeed(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	first, second := newFile(id, "a", 2*content.BlockSize), newFile(id, "a", 2*content.BlockSize+1)
	firstID := f.saveRecords(durabilitytest.NewBlobItem(first, 1000))
	item := durabilitytest.NewBlobItem(second, 1000)
	item.Record.BaseHash = first.Hash
	item.Record.DroppedRanges = []*pb.BlobRange{
		{OriginStripeId: firstID, OriginOffset: 1000, Size: durabilitytest.RootSize},
	}
	secondID := f.saveRecords(item)
	f.publishFiles(second)
	f.shareFiles("study", "data/a")
	require.Equal(t, errcode.OK, f.getFileCode(bob, "study", fragments, second, firstID))
	require.Equal(t, []uint64{secondID}, f.getPackSeeds(bob, "study", firstID, secondID))
}

func TestOnlyTheAgentReadsAStripeWithoutAFile(t *testing.T) {
	f := newFixture(t)
	id, otherID := f.registerCollection("data"), f.registerCollection("other")
	file := newFile(id, "a", 1)
	f.publishFiles(file)
	stripeID, otherStripeID := f.saveFiles(file), f.saveFiles(newFile(otherID, "a", 1))
	f.shareFiles("study", "data")
	f.members.AddPublisher(alice.Site, "second-agent", alice.Name)
	whole := &pb.FileVersion{CollectionId: id}
	require.Equal(t, errcode.OK, f.getFileCode(aliceAgent, "data", fragments, whole, stripeID))
	require.Equal(t, errcode.Denied, f.getFileCode(aliceAgent, "data", fragments, whole, otherStripeID))
	for _, subject := range []principal.Principal{alice, newPrincipal(principal.RoleAgent, "second-agent")} {
		require.Equal(t, errcode.Denied, f.getFileCode(subject, "data", fragments, whole, stripeID))
	}
	require.NotEqual(t, errcode.OK, f.getFileCode(bob, "study", fragments, whole, stripeID))
}

func TestEntryOfALargeBlobHasOnlyTheManifestOfItsRoot(t *testing.T) {
	for partCount, expectedStripeCount := range map[uint64]int{2: 3, 2 * maxInlineRangeCount: 1} {
		f := newFixture(t)
		file := newFile(f.registerCollection("data"), "a", partCount*blob.PageBlockCount*content.BlockSize)
		f.publishFiles(file)
		root := durabilitytest.NewBlobItem(file, 100)
		root.Extent.BlockCount = 0
		for i := range partCount {
			extent := &pb.Extent{FirstBlock: i * blob.PageBlockCount, BlockCount: blob.PageBlockCount}
			f.saveRecords(&pb.PackItem{File: file, Extent: extent, Record: &pb.BlobRecord{Size: 1000}})
			root.Record.Parts = append(root.Record.Parts, extent)
		}
		rootStripeID := f.saveRecords(root)

		pages, err := f.connectClients(alice).ResolveFetch(f.ctx, &pb.ResolveFetchRequest{Name: "data"})
		require.NoError(t, err)
		page, err := pages.Recv()
		require.NoError(t, err)
		entry := page.Entries[0]
		require.Len(t, page.Stripes, expectedStripeCount)
		require.Len(t, entry.Blob.Ranges, expectedStripeCount)
		require.Equal(t, expectedStripeCount == 1, entry.Blob.HasMoreRanges)
		require.Equal(t, rootStripeID, entry.Extents[0].StripeId)

		partStripeID := root.Record.Parts[1].StripeId
		located, err := f.locateRanges(alice, "data", file, partStripeID, partStripeID, rootStripeID+1000)
		require.NoError(t, err)
		require.Len(t, located.Blob.Ranges, 1)
		require.Equal(t, partStripeID, located.Blob.Ranges[0].OriginStripeId)
		require.Len(t, located.Stripes, 2)
	}
}

func TestAuditFollowsASeedToTheOtherPathsOfItsBlobs(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	original, renamed, other := newFile(id, "old", 1), newFile(id, "new", 1), newFile(id, "other", 2)
	f.publishFiles(original, renamed, other)
	stripeID := f.saveBlobs(original)
	f.saveBlobs(other)
	f.linkCopy(renamed)
	f.shareFiles("study", "data/old")
	f.deleteFile(id, "old")
	require.Equal(t, []uint64{stripeID}, f.getPackSeeds(bob, "study", stripeID))

	for target, expected := range map[[2]string][]string{
		{"data", "old"}: {"[data/old]"}, {"data", "new"}: {"[data/new]"}, {"data", "other"}: nil,
		// A manager of the project must not learn a path that it lacks.
		{"study", "data"}: {"[data/old]"}, {"study", "data/new"}: nil,
	} {
		pages, err := f.connectClients(alice).ReadAudit(f.ctx, &pb.ReadAuditRequest{
			Name: target[0], Path: []byte(target[1]),
		})
		require.NoError(t, err)
		var actual []string
		require.NoError(t, receivePages(pages, func(page *pb.AuditPage) error {
			for _, record := range page.Records {
				if record.Action == "read-keys" {
					actual = append(actual, fmt.Sprintf("%s", record.Paths))
				}
			}
			return nil
		}))
		require.Equal(t, expected, actual, "%q", target)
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
		require.LessOrEqual(t, len(run), maxPageBytes/stripeBytes)
	}
}

func TestReaderIsNeverSentTheSaltOrTheHashOfANeighbor(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	granted := durabilitytest.NewBlobItem(newFile(id, "a", 1), 0)
	neighbor := durabilitytest.NewBlobItem(newFile(id, "b", 2), 0)
	f.publishFiles(granted.File, neighbor.File)
	stripeID := f.saveRecords(neighbor, granted)
	f.shareFiles("study", "data/a")

	client := f.connectClients(bob)
	pages, err := client.ResolveFetch(f.ctx, &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(t, err)
	page, err := pages.Recv()
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	require.Equal(t, granted.Record.LabelSalt, page.Entries[0].Blob.LabelSalt)
	located, err := f.locateRanges(bob, "study", granted.File, stripeID)
	require.NoError(t, err)
	require.Equal(t, granted.Record.LabelSalt, located.Blob.LabelSalt)
	stat, err := client.Stat(f.ctx, &pb.StatRequest{Name: "study", Path: []byte("data/a")})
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
		_, actualErr := f.locateRanges(bob, "study", guess, stripeID)
		guess.Hash = make([]byte, content.HashSize)
		_, expectedErr := f.locateRanges(bob, "study", guess, stripeID)
		require.Error(t, actualErr)
		require.Equal(t, errcode.Get(expectedErr), errcode.Get(actualErr), "the refusal of %q confirms the guess", path)
	}
}
