package projects

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestRepeatedHoldRefusesUnprotectedFiles(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	file := catalogtest.NewFile(f.collectionID, "a", 1)
	f.pinFiles(file)
	holdProject := func(message *pb.HoldProjectRequest) error {
		message.Project = "study"
		progress, err := f.tags.HoldProject(f.Ctx, message)
		require.NoError(t, err)
		return view.ReceivePages(progress, func(*pb.HoldProjectProgress) error { return nil })
	}
	tags := []string{"v1", ""}
	for _, tag := range tags {
		require.NoError(t, holdProject(&pb.HoldProjectRequest{Tag: tag, AllowUnprotected: true}))
		catalogtest.RequireCode(t, errcode.Denied, holdProject(&pb.HoldProjectRequest{Tag: tag}))
	}
	f.SaveFiles(file)
	for _, tag := range tags {
		require.NoError(t, holdProject(&pb.HoldProjectRequest{Tag: tag}))
	}
}

func TestRepeatedAdditionRenewsWhatWasAddedBeneathARemovedPath(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	publishFiles := func(size uint64, paths ...string) {
		for _, path := range paths {
			f.PublishFiles(catalogtest.NewFile(id, path, size))
		}
	}
	publishFiles(1, "a/b/directory/old", "a/b/file", "a/b/private", "a/top")
	f.ShareFiles("study", "data/a")
	_, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "data/a/b"))
	require.NoError(t, err)
	f.ShareFiles("study", "data/a/b/directory", "data/a/b/file")
	f.DeleteFile(id, "a/b/directory/old")
	publishFiles(2, "a/b/directory/new", "a/b/file", "a/b/private", "a/top")
	f.ShareFiles("study", "data/a")
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true},
		"data/a/b/directory/new=2", "data/a/b/file=2", "data/a/top=2")
}

func TestPathOfAnUnknownCollectionFailsAloneInARemoval(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	f.PublishFiles(catalogtest.NewFile(id, "kept", 1), catalogtest.NewFile(id, "removed", 1))
	f.ShareFiles("study", "data/kept", "data/removed")
	response, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "header/path", "data/removed"))
	require.NoError(t, err)
	require.Len(t, response.Failures, 1)
	require.Equal(t, "header/path", string(response.Failures[0].Path))
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/kept=1")
}
