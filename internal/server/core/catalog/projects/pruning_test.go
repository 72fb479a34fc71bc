package projects

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

func TestShardRecordsTheProjectVersionOfAPruning(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	f.pinFiles(catalogtest.NewFile(f.collectionID, "a", 1), catalogtest.NewFile(f.collectionID, "b", 1))
	removal, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "data/a"))
	require.NoError(t, err)
	require.NoError(t, pruneShards(f.Ctx, f.Core, time.Now().Add(time.Hour)))

	collection, err := sharing.GetCollection(f.Core.Replica.GetReader(raftgroup.Access), f.collectionID)
	require.NoError(t, err)
	shard := raftgroup.GetIndexID(collection.Shard)
	require.NoError(t, f.Core.Replica.WaitLinearizable(f.Ctx, shard))
	prunedVersion, err := index.GetPrunedVersion(f.Core.Replica.GetReader(shard), removal.Project.Id)
	require.NoError(t, err)
	require.Equal(t, removal.Project.Version, prunedVersion)
}
