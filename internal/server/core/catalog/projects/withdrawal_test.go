package projects

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestManagerRemovesOtherOwnersFilesOnlyFromTheCurrentVersion(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	file := catalogtest.NewFile(f.collectionID, "a", 1)
	f.pinFiles(file, catalogtest.NewFile(f.collectionID, "b", 1))
	f.createTag("v1")
	grant := f.NewProjectRequest("study")
	grant.Grant.Role = pb.GrantRole_GRANT_ROLE_MANAGER
	_, err := f.ConnectClients(catalogtest.Alice).AddGrant(f.Ctx, grant)
	require.NoError(t, err)
	taggedName := names.JoinTaggedName("study", "v1")

	withdrawal := f.NewProjectRequest("study", "data/a")
	withdrawal.Project = taggedName
	_, err = f.ConnectClients(catalogtest.Bob).RemoveItems(f.Ctx, withdrawal)
	catalogtest.RequireCode(t, errcode.Denied, err)

	for _, expectedCount := range []uint64{1, 0} {
		response, err := f.ConnectClients(catalogtest.Bob).RemoveItems(f.Ctx, f.NewProjectRequest("study", "data/a"))
		require.NoError(t, err)
		require.Equal(t, expectedCount, response.FileCount)
		require.Len(t, response.Failures, 1)
		require.Contains(t, response.Failures[0].Failure.Message, `["v1"] still serve it`)
	}
	f.runHoldPass()
	require.NoError(t, pruneShards(f.Ctx, f.Core, time.Now().Add(time.Hour)))
	require.True(t, f.isHeld(file))
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/b=1")
	_, err = f.AuthorizeRead(catalogtest.Bob, taggedName, pb.ReadPurpose_READ_PURPOSE_ORIGIN, []*pb.FileVersion{file})
	require.NoError(t, err)
	stat, err := f.ConnectClients(catalogtest.Bob).Stat(f.Ctx, &pb.StatRequest{Name: taggedName, Path: []byte("data/a")})
	require.NoError(t, err)
	require.False(t, stat.Entry.IsWithdrawn)
}

func TestLoadingOfTagsReportsProgressAndEndsWithItsContext(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	f.pinFiles(catalogtest.NewFile(f.collectionID, "a", 1))
	f.createTag("v1")
	f.createTag("v2")
	shown, err := f.ConnectClients(catalogtest.Alice).AddGrant(f.Ctx, f.NewProjectRequest("study"))
	require.NoError(t, err)
	r := &view.Request{Core: f.Core, Progress: &view.ProgressReporter{}}

	_, _, err = loadHeldViews(f.Ctx, r, shown.Project.Id)
	require.NoError(t, err)
	require.EqualValues(t, 2, r.Progress.WorkCount.Load())

	cancelled, cancel := context.WithCancel(f.Ctx)
	cancel()
	_, _, err = f.Core.Resolutions.ResolveHeldViews(cancelled, shown.Project.Id, nil)
	require.ErrorIs(t, err, context.Canceled)
}

func TestListingOfServingProjectsReportsProgressForEachTag(t *testing.T) {
	f := newHoldFixture(t, catalogtest.NewMachines())
	f.pinFiles(catalogtest.NewFile(f.collectionID, "a", 1))
	f.createTag("v1")
	f.createTag("v2")
	request := &pb.ListServingProjectsRequest{Collection: "data"}
	stream, err := f.tags.StreamServingProjects(f.Ctx, request)
	require.NoError(t, err)
	var messages []*pb.ServingProjectProgress
	require.NoError(t, view.ReceivePages(stream, func(progress *pb.ServingProjectProgress) error {
		messages = append(messages, progress)
		return nil
	}))
	require.Len(t, messages, 4)
	require.Equal(t, []string{"v1", "v2"}, messages[3].List.Projects[0].Tags)
}
