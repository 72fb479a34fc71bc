package listing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestProjectShowsAnEmptiedCollectionOnlyToItsOwner(t *testing.T) {
	f := catalogtest.NewFixture(t)
	for _, name := range []string{"data", "cohort"} {
		f.PublishFiles(catalogtest.NewFile(f.RegisterCollection(name), "a", 1))
	}
	f.ShareFiles("study", "data", "cohort")
	_, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "cohort"))
	require.NoError(t, err)
	listCollections := func(user principal.Principal) (names []string) {
		request := &pb.GetNameRequest{Name: "study", Consistency: &pb.Consistency{Linearizable: true}, ListsWithheld: true}
		info, err := f.ConnectClients(user).GetName(f.Ctx, request)
		require.NoError(t, err)
		for _, collection := range info.Collections {
			names = append(names, collection.Name)
		}
		return names
	}
	require.Equal(t, []string{"data"}, listCollections(catalogtest.Bob))
	require.ElementsMatch(t, []string{"data", "cohort"}, listCollections(catalogtest.Alice))
}

// An expected failure: see journal/bugs/projects-and-snapshots/project_shows_name_of_withdrawn_collection.md.
func TestLookupOfAMirrorOmitsAnEmptiedCollection(t *testing.T) {
	f := catalogtest.NewFixture(t)
	f.PublishFiles(catalogtest.NewFile(f.RegisterCollection("cohort"), "a", 1))
	f.ShareFiles("study", "cohort")
	_, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "cohort"))
	require.NoError(t, err)
	info, err := f.ConnectClients(catalogtest.Bob).GetName(f.Ctx, &pb.GetNameRequest{Name: "study", Consistency: &pb.Consistency{Linearizable: true}})
	require.NoError(t, err)
	require.Len(t, info.Collections, 1, "the expected failure is absent; update docs/known-issues.md")
	t.Skip("expected failure: a mirror needs the name in order to delete the collection's directory")
}
