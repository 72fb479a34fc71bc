package linktargets

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

func TestLinkTargetStaysWhileAnEntryItemOrCopyHasIt(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	batch := &pb.ChangeBatch{CollectionId: id}
	for i, path := range []string{"saved", "indexed", "pinned", "unreferenced"} {
		link := catalogtest.NewFile(id, path, uint64(i+1))
		link.Type = pb.EntryType_ENTRY_TYPE_SYMLINK
		batch.Files = append(batch.Files, link)
		batch.LinkTargets = append(batch.LinkTargets, &pb.LinkTarget{Hash: link.Hash, Text: link.Path})
	}
	f.PublishBatches(batch)
	f.SaveFiles(batch.Files[0])
	f.ShareFiles("study", "data/pinned")
	for _, path := range []string{"saved", "pinned", "unreferenced"} {
		f.DeleteFile(id, path)
	}
	collection, err := sharing.GetCollection(f.Core.Replica.GetReader(raftgroup.Access), id)
	require.NoError(t, err)
	state, startTime := &linkPassState{}, time.Now()
	listTextsAfterPass := func(delay time.Duration) (texts []string) {
		pass := linkPass{LinkSource: NewLinkSource(&view.Request{Core: f.Core}, collection), state: state, limiter: newScanLimiter()}
		require.NoError(t, pass.runPass(f.Ctx, startTime.Add(delay)))
		require.NoError(t, index.ScanLinkRecords(f.Core.GetShardReader(collection), id, func(_ []byte, record *pb.IndexLinkRecord) {
			texts = append(texts, string(record.Target.Text))
		}))
		return texts
	}

	require.Len(t, listTextsAfterPass(0), 4)
	require.Len(t, listTextsAfterPass(linkSweepInterval-time.Second), 4)
	require.ElementsMatch(t, []string{"saved", "indexed", "pinned"}, listTextsAfterPass(linkSweepInterval))

	for name, expectedCount := range map[string]int{"data": 2, "study": 1} {
		stream, err := f.ConnectClients(catalogtest.Alice).List(f.Ctx, &pb.ListRequest{Name: name, Recursive: true, IncludeVersions: true, IncludeLinkTargets: true})
		require.NoError(t, err)
		listQuery, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, listQuery.Entries, expectedCount)
		for _, entry := range listQuery.Entries {
			require.Equal(t, entry.File.Path, entry.LinkTarget.GetText())
		}
	}
}
