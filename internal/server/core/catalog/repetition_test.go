package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestRepeatedHoldRefusesUnprotectedFiles(t *testing.T) {
	f := newHoldFixture(t, newMachines())
	file := newFile(f.collectionID, "a", 1)
	f.pinFiles(file)
	holdProject := func(message *pb.HoldProjectRequest) error {
		message.Project = "study"
		progress, err := f.tags.HoldProject(f.ctx, message)
		require.NoError(t, err)
		return receivePages(progress, func(*pb.HoldProjectProgress) error { return nil })
	}
	tags := []string{"v1", ""}
	for _, tag := range tags {
		require.NoError(t, holdProject(&pb.HoldProjectRequest{Tag: tag, AllowUnprotected: true}))
		requireCode(t, errcode.Denied, holdProject(&pb.HoldProjectRequest{Tag: tag}))
	}
	f.saveFiles(file)
	for _, tag := range tags {
		require.NoError(t, holdProject(&pb.HoldProjectRequest{Tag: tag}))
	}
}

func TestRepeatedAdditionRenewsWhatWasAddedBeneathARemovedPath(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	publishFiles := func(size uint64, paths ...string) {
		for _, path := range paths {
			f.publishFiles(newFile(id, path, size))
		}
	}
	publishFiles(1, "a/b/directory/old", "a/b/file", "a/b/private", "a/top")
	f.shareFiles("study", "data/a")
	_, err := f.connectClients(alice).RemoveItems(f.ctx, f.newProjectRequest("study", "data/a/b"))
	require.NoError(t, err)
	f.shareFiles("study", "data/a/b/directory", "data/a/b/file")
	f.deleteFile(id, "a/b/directory/old")
	publishFiles(2, "a/b/directory/new", "a/b/file", "a/b/private", "a/top")
	f.shareFiles("study", "data/a")
	f.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true},
		"data/a/b/directory/new=2", "data/a/b/file=2", "data/a/top=2")
}

func TestPathOfAnUnknownCollectionFailsAloneInARemoval(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	f.publishFiles(newFile(id, "kept", 1), newFile(id, "removed", 1))
	f.shareFiles("study", "data/kept", "data/removed")
	response, err := f.connectClients(alice).RemoveItems(f.ctx, f.newProjectRequest("study", "header/path", "data/removed"))
	require.NoError(t, err)
	require.Len(t, response.Failures, 1)
	require.Equal(t, "header/path", string(response.Failures[0].Path))
	f.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/kept=1")
}
