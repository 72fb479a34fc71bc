package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

func TestLinkTargetStaysWhileAnEntryItemOrCopyHasIt(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	batch := &pb.ChangeBatch{CollectionId: id}
	for i, path := range []string{"saved", "indexed", "pinned", "unreferenced"} {
		link := newFile(id, path, uint64(i+1))
		link.Type = pb.EntryType_ENTRY_TYPE_SYMLINK
		batch.Files = append(batch.Files, link)
		batch.LinkTargets = append(batch.LinkTargets, &pb.LinkTarget{Hash: link.Hash, Text: link.Path})
	}
	f.publishBatches(batch)
	f.saveFiles(batch.Files[0])
	f.shareFiles("study", "data/pinned")
	for _, path := range []string{"saved", "pinned", "unreferenced"} {
		f.deleteFile(id, path)
	}
	collection, err := sharing.GetCollection(f.server.replica.GetReader(raftgroup.Access), id)
	require.NoError(t, err)
	state, startTime := &linkPassState{}, time.Now()
	listTextsAfterPass := func(delay time.Duration) (texts []string) {
		pass := linkPass{linkSource: (&request{server: f.server}).newLinkSource(collection), state: state}
		require.NoError(t, pass.runPass(f.ctx, startTime.Add(delay)))
		require.NoError(t, index.ScanLinkRecords(f.server.getShardReader(collection), id, func(_ []byte, record *pb.IndexLinkRecord) {
			texts = append(texts, string(record.Target.Text))
		}))
		return texts
	}

	require.Len(t, listTextsAfterPass(0), 4)
	require.Len(t, listTextsAfterPass(linkSweepInterval-time.Second), 4)
	require.ElementsMatch(t, []string{"saved", "indexed", "pinned"}, listTextsAfterPass(linkSweepInterval))

	for name, expectedCount := range map[string]int{"data": 2, "study": 1} {
		stream, err := f.connectClients(alice).List(f.ctx, &pb.ListRequest{Name: name, Recursive: true, IncludeVersions: true, IncludeLinkTargets: true})
		require.NoError(t, err)
		listing, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, listing.Entries, expectedCount)
		for _, entry := range listing.Entries {
			require.Equal(t, entry.File.Path, entry.LinkTarget.GetText())
		}
	}
}
