package catalog

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestListingIsOfOneProjectVersion(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	var files []*pb.FileVersion
	for i := range maxPagePathCount + 1 {
		files = append(files, newFile(id, fmt.Sprintf("f%04d", i), 1))
	}
	f.publishFiles(files...)
	f.shareFiles("study", "data")
	size := uint64(1)
	updateProject := func() error {
		size++
		f.publishFiles(newFile(id, "f0000", size), newFile(id, fmt.Sprintf("f%04d", maxPagePathCount), size))
		response, err := f.connectClients(alice).UpdateItems(f.ctx, f.newProjectRequest("study"))
		for _, position := range response.GetPositions() {
			require.NoError(t, f.server.replica.WaitApplied(f.ctx, position.Group, position.Index))
		}
		return err
	}
	r, ctx := &request{server: f.server, caller: bob}, f.ctx

	// Each request is left as it would be resumed or forwarded after its first page.
	listRequest, fetchRequest := &pb.ListRequest{Name: "study", Recursive: true}, &pb.ResolveFetchRequest{Name: "study"}
	requireCode(t, errcode.Corrupt, r.listEntries(ctx, listRequest, func(*pb.ListPage) error { return updateProject() }))
	_, err := f.listEntries(bob, listRequest)
	requireCode(t, errcode.Corrupt, err)
	requireCode(t, errcode.Corrupt, r.resolveFetch(ctx, fetchRequest, func(*pb.FetchPage) error { return updateProject() }))
	_, err = f.resolveFetch(bob, fetchRequest)
	requireCode(t, errcode.Corrupt, err)

	// A replica that lacks the version of the earlier pages is not a change.
	listRequest.Version.ItemVersion += 100
	_, err = f.listEntries(bob, listRequest)
	requireCode(t, errcode.Unavailable, err)

	// A grant changes no item.
	require.NoError(t, r.listEntries(ctx, &pb.ListRequest{Name: "study", Recursive: true}, func(*pb.ListPage) error {
		grant := f.newProjectRequest("study")
		grant.Grant.User = carol.GetAddress()
		_, err := f.connectClients(alice).AddGrant(f.ctx, grant)
		return err
	}))

	_, err = f.resolveFetch(bob, &pb.ResolveFetchRequest{Name: "study", AtNs: 1})
	requireCode(t, errcode.Invalid, err)
}

func TestFetchListsOnlySelectedPaths(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"data", "data-2", "other"} {
		id := f.registerCollection(name)
		f.publishFiles(newFile(id, "a.b", 1), newFile(id, "a/x", 2), newFile(id, "b", 3))
	}
	f.shareFiles("study", "data", "data-2", "other")
	request := &pb.ResolveFetchRequest{Name: "study", SelectedPaths: bytes.Fields([]byte("data/a data-2/b data/absent"))}
	actual, err := f.resolveFetch(bob, request)
	require.NoError(t, err)
	require.Equal(t, []string{"data-2/b=3", "data/a/x=2"}, actual)
}
