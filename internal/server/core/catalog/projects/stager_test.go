package projects

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestLargeProjectIsStagedInRunsAndListedInPages(t *testing.T) {
	f := catalogtest.NewFixture(t)
	const fileCount = 40_000
	id := f.RegisterCollection("data")
	f.PublishFiles(catalogtest.NewTree(id, fileCount)...)
	require.EqualValues(t, fileCount, f.ShareFiles("study", "data").FileCount)
	entries, err := f.ResolveFetch(catalogtest.Bob, &pb.ResolveFetchRequest{Name: "study"})
	require.NoError(t, err)
	require.Len(t, entries, fileCount)
	require.IsIncreasing(t, entries)
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true, StartAfter: []byte(strings.TrimSuffix(entries[fileCount-2], "=1"))}, entries[fileCount-1])

	// A run whose entries have changed since the view is staged from the view.
	resolved, err := f.Core.Resolutions.ResolveName(catalogtest.Alice, "study")
	require.NoError(t, err)
	stateView := f.Core.Replica.OpenView(raftgroup.GetIndexID(resolved.Collections[0].Shard))
	defer stateView.Close()
	f.PublishFiles(catalogtest.NewFile(id, "later", 1))
	stage := newStager(&view.Request{Core: f.Core}, resolved.Project)
	require.NoError(t, stage.addRun(f.Ctx, stagedRun{resolved.Collections[0], stateView, &pb.IndexRun{Digest: new(uint64(1))}}, 1))
	require.NoError(t, stage.finishCommands(f.Ctx))

	// That stage was never published, so it is pruned, but not while it is recent.
	require.NoError(t, pruneShards(f.Ctx, f.Core, time.Now().Add(-pruneDelay)))
	require.Equal(t, 2*fileCount, countStoredItems(t, f.Core.Replica))
	require.NoError(t, pruneShards(f.Ctx, f.Core, time.Now().Add(time.Hour)))
	require.Equal(t, fileCount, countStoredItems(t, f.Core.Replica))
}
