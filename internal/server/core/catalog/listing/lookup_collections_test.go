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
