package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestManagerRemovesOtherOwnersFilesOnlyFromTheCurrentVersion(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	file := newFile(f.collectionID, "a", 1)
	f.pinFiles(file, newFile(f.collectionID, "b", 1))
	f.createTag("v1")
	grant := f.newProjectRequest("study")
	grant.Grant.Role = pb.GrantRole_GRANT_ROLE_MANAGER
	_, err := f.connectClients(alice).AddGrant(f.ctx, grant)
	require.NoError(t, err)
	taggedName := names.JoinTaggedName("study", "v1")

	withdrawal := f.newProjectRequest("study", "data/a")
	withdrawal.Project = taggedName
	_, err = f.connectClients(bob).RemoveItems(f.ctx, withdrawal)
	requireCode(t, errcode.Denied, err)

	for _, expectedCount := range []uint64{1, 0} {
		response, err := f.connectClients(bob).RemoveItems(f.ctx, f.newProjectRequest("study", "data/a"))
		require.NoError(t, err)
		require.Equal(t, expectedCount, response.FileCount)
		require.Len(t, response.Failures, 1)
		require.Contains(t, response.Failures[0].Failure.Message, `["v1"] still serve it`)
	}
	f.runHoldPass()
	require.NoError(t, f.server.pruneShards(f.ctx, time.Now().Add(time.Hour)))
	require.True(t, f.isHeld(file))
	f.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/b=1")
	_, err = f.authorizeRead(bob, taggedName, pb.ReadPurpose_READ_PURPOSE_ORIGIN, []*pb.FileVersion{file})
	require.NoError(t, err)
	stat, err := f.connectClients(bob).Stat(f.ctx, &pb.StatRequest{Name: taggedName, Path: []byte("data/a")})
	require.NoError(t, err)
	require.False(t, stat.Entry.IsWithdrawn)
}

func TestLoadingOfTagsReportsProgressAndEndsWithItsContext(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	f.pinFiles(newFile(f.collectionID, "a", 1))
	f.createTag("v1")
	f.createTag("v2")
	shown, err := f.connectClients(alice).AddGrant(f.ctx, f.newProjectRequest("study"))
	require.NoError(t, err)
	r := &request{server: f.server, progress: &progressReporter{}}

	_, _, err = r.loadHeldViews(f.ctx, shown.Project.Id)
	require.NoError(t, err)
	require.EqualValues(t, 2, r.progress.workCount.Load())

	cancelled, cancel := context.WithCancel(f.ctx)
	cancel()
	_, _, err = f.server.resolutions.resolveHeldViews(cancelled, shown.Project.Id, nil)
	require.ErrorIs(t, err, context.Canceled)
}

func TestListingOfServingProjectsReportsProgressForEachTag(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	f.pinFiles(newFile(f.collectionID, "a", 1))
	f.createTag("v1")
	f.createTag("v2")
	request := &pb.ListServingProjectsRequest{Collection: "data"}
	stream, err := f.tags.StreamServingProjects(f.ctx, request)
	require.NoError(t, err)
	var messages []*pb.ServingProjectProgress
	require.NoError(t, receivePages(stream, func(progress *pb.ServingProjectProgress) error {
		messages = append(messages, progress)
		return nil
	}))
	require.Len(t, messages, 4)
	require.Equal(t, []string{"v1", "v2"}, messages[3].List.Projects[0].Tags)
}
