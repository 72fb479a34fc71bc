package projects

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestAdditionTakesExcludedPathsOnlyFromANamedSnapshot(t *testing.T) {
	f := catalogtest.NewFixture(t)
	registered, err := f.ConnectClients(catalogtest.AliceAgent).RegisterCollection(f.Ctx, &pb.RegisterCollectionRequest{
		Name: "data", Root: []byte("/data"), Excludes: []string{"/data/private/", "*.key"},
	})
	require.NoError(t, err)
	id := registered.Collection.Id
	f.SaveFiles(catalogtest.NewFile(id, "deleted/a", 1), catalogtest.NewFile(id, "deleted/b.key", 1), catalogtest.NewFile(id, "private/patients", 1))
	for _, path := range []string{"data/private", "data/private/patients"} {
		failures := f.ShareFiles("study", "data/deleted", path).Failures
		require.Len(t, failures, 1)
		require.Equal(t, path, string(failures[0].Path))
	}
	listQuery := &pb.ListRequest{Name: "study", Recursive: true}
	f.RequireListing(catalogtest.Bob, listQuery, "data/deleted/a=1 durable superseded")

	explicit := f.NewProjectRequest("study", "data/private")
	explicit.SnapshotId = new(uint64)
	_, err = f.ConnectClients(catalogtest.Alice).AddItems(f.Ctx, explicit)
	require.NoError(t, err)
	f.RequireListing(catalogtest.Bob, listQuery, "data/deleted/a=1 durable superseded", "data/private/patients=1 durable superseded")
}
