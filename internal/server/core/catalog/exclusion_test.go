package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestAdditionTakesExcludedPathsOnlyFromANamedSnapshot(t *testing.T) {
	f := newFixture(t)
	registered, err := f.connectClients(aliceAgent).RegisterCollection(f.ctx, &pb.RegisterCollectionRequest{
		Name: "data", Root: []byte("/data"), Excludes: []string{"/data/private/", "*.key"},
	})
	require.NoError(t, err)
	id := registered.Collection.Id
	f.saveFiles(newFile(id, "deleted/a", 1), newFile(id, "deleted/b.key", 1), newFile(id, "private/patients", 1))
	for _, path := range []string{"data/private", "data/private/patients"} {
		failures := f.shareFiles("study", "data/deleted", path).Failures
		require.Len(t, failures, 1)
		require.Equal(t, path, string(failures[0].Path))
	}
	listing := &pb.ListRequest{Name: "study", Recursive: true}
	f.requireListing(bob, listing, "data/deleted/a=1 durable superseded")

	explicit := f.newProjectRequest("study", "data/private")
	explicit.SnapshotId = new(uint64)
	_, err = f.connectClients(alice).AddItems(f.ctx, explicit)
	require.NoError(t, err)
	f.requireListing(bob, listing, "data/deleted/a=1 durable superseded", "data/private/patients=1 durable superseded")
}
