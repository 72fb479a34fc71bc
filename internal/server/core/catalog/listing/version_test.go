package listing

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestListingIsOfOneProjectVersion(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	var files []*pb.FileVersion
	for i := range maxPagePathCount + 1 {
		files = append(files, catalogtest.NewFile(id, fmt.Sprintf("f%04d", i), 1))
	}
	f.PublishFiles(files...)
	f.ShareFiles("study", "data")
	size := uint64(1)
	updateProject := func() error {
		size++
		f.PublishFiles(catalogtest.NewFile(id, "f0000", size), catalogtest.NewFile(id, fmt.Sprintf("f%04d", maxPagePathCount), size))
		response, err := f.ConnectClients(catalogtest.Alice).UpdateItems(f.Ctx, f.NewProjectRequest("study"))
		for _, position := range response.GetPositions() {
			require.NoError(t, f.Core.Replica.WaitApplied(f.Ctx, position.Group, position.Index))
		}
		return err
	}
	r, ctx := &view.Request{Core: f.Core, Caller: catalogtest.Bob}, f.Ctx

	// Each request is left as it would be resumed or forwarded after its first page.
	listRequest, fetchRequest := &pb.ListRequest{Name: "study", Recursive: true}, &pb.ResolveFetchRequest{Name: "study"}
	catalogtest.RequireCode(t, errcode.Corrupt, listEntries(ctx, r, listRequest, func(*pb.ListPage) error { return updateProject() }))
	_, err := f.ListEntries(catalogtest.Bob, listRequest)
	catalogtest.RequireCode(t, errcode.Corrupt, err)
	catalogtest.RequireCode(t, errcode.Corrupt, resolveFetch(ctx, r, fetchRequest, func(*pb.FetchPage) error { return updateProject() }))
	_, err = f.ResolveFetch(catalogtest.Bob, fetchRequest)
	catalogtest.RequireCode(t, errcode.Corrupt, err)

	// A replica that lacks the version of the earlier pages is not a change.
	listRequest.Version.ItemVersion += 100
	_, err = f.ListEntries(catalogtest.Bob, listRequest)
	catalogtest.RequireCode(t, errcode.Unavailable, err)

	// A grant changes no item.
	require.NoError(t, listEntries(ctx, r, &pb.ListRequest{Name: "study", Recursive: true}, func(*pb.ListPage) error {
		grant := f.NewProjectRequest("study")
		grant.Grant.User = catalogtest.Carol.GetAddress()
		_, err := f.ConnectClients(catalogtest.Alice).AddGrant(f.Ctx, grant)
		return err
	}))

	_, err = f.ResolveFetch(catalogtest.Bob, &pb.ResolveFetchRequest{Name: "study", AtNs: 1})
	catalogtest.RequireCode(t, errcode.Invalid, err)
}

func TestFetchListsOnlySelectedPaths(t *testing.T) {
	f := catalogtest.NewFixture(t)
	for _, name := range []string{"data", "data-2", "other"} {
		id := f.RegisterCollection(name)
		f.PublishFiles(catalogtest.NewFile(id, "a.b", 1), catalogtest.NewFile(id, "a/x", 2), catalogtest.NewFile(id, "b", 3))
	}
	f.ShareFiles("study", "data", "data-2", "other")
	request := &pb.ResolveFetchRequest{Name: "study", SelectedPaths: bytes.Fields([]byte("data/a data-2/b data/absent"))}
	actual, err := f.ResolveFetch(catalogtest.Bob, request)
	require.NoError(t, err)
	require.Equal(t, []string{"data-2/b=3", "data/a/x=2"}, actual)
}
