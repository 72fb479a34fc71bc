package catalog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// publishLegacyStage pins files as a core of version 1 does for a request with paths.
func (f *fixture) publishLegacyStage(project string, paths []string, files ...*pb.FileVersion) {
	r := &request{server: f.server, caller: alice}
	resolved, err := r.resolveName(f.ctx, project)
	require.NoError(f.t, err)
	source, err := r.resolveName(f.ctx, "data")
	require.NoError(f.t, err)
	stage := r.newStager(resolved.Project)
	for _, file := range files {
		require.NoError(f.t, stage.addFile(f.ctx, source.Collection, file))
	}
	require.NoError(f.t, stage.finishCommands(f.ctx))
	staged := stage.staged
	for _, path := range paths[:min(len(paths), sharing.MaxHistoryPathCount)] {
		staged.Paths = append(staged.Paths, []byte(path))
	}
	staged.CollectionIds, staged.OmittedPathCount = []uint64{source.Collection.Id}, uint64(len(paths)-len(staged.Paths))
	command := &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: staged}}
	_, err = r.proposeProjectChange(f.ctx, alice, f.newProjectRequest(project), command)
	require.NoError(f.t, err)
}

func (f *fixture) updateProject(project string) (*pb.ProjectResponse, error) {
	return f.connectClients(alice).UpdateItems(f.ctx, f.newProjectRequest(project))
}

func TestLegacyDirectoryIsNotUpdatedOnceItGainsOrLosesEntries(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	newFiles := func(size uint64) (files []*pb.FileVersion) {
		for _, path := range []string{"gain/a", "loss/a", "named", "same/a"} {
			files = append(files, newFile(id, path, size))
		}
		return files
	}
	f.shareFiles("study")
	f.publishLegacyStage("study", []string{"data/gain", "data/loss", "data/named", "data/same"},
		append(newFiles(1), newFile(id, "loss/b", 1), newFile(id, "same/removed", 1))...)
	_, err := f.connectClients(alice).RemoveItems(f.ctx, f.newProjectRequest("study", "data/same/removed"))
	require.NoError(t, err)
	// The record of this update must not be taken for an addition of the collection.
	f.publishLegacyStage("study", []string{"data"}, newFiles(2)...)
	f.publishFiles(append(newFiles(3), newFile(id, "gain/b", 3), newFile(id, "neighbour", 3),
		newFile(id, "same/removed", 3))...)

	_, err = f.updateProject("study")
	require.ErrorContains(t, err, "fedstore project add study data:gain")
	listing := &pb.ListRequest{Name: "study", Recursive: true}
	f.requireListing(bob, listing,
		"data/gain/a=2 superseded", "data/loss/a=2 superseded", "data/loss/b=1 superseded", "data/named=3",
		"data/same/a=3")
	f.shareFiles("study", "data/gain")
	_, err = f.updateProject("study")
	require.ErrorContains(t, err, "fedstore project add study data:loss")
	f.shareFiles("study", "data/loss")
	f.publishFiles(newFile(id, "loss/c", 4))
	_, err = f.updateProject("study")
	require.NoError(t, err)
	f.requireListing(bob, listing, "data/gain/a=3", "data/gain/b=3", "data/loss/a=3", "data/loss/c=4", "data/named=3",
		"data/same/a=3")
}

func TestLegacyDirectoriesAreInferredWhereTheHistoryIsAmbiguous(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	var files []*pb.FileVersion
	var directories, filePaths []string
	for i := range sharing.MaxHistoryPathCount + 1 {
		directory := fmt.Sprintf("sub-%03d", i)
		files = append(files, newFile(id, directory+"/scans/a", 1))
		directories, filePaths = append(directories, "data/"+directory), append(filePaths, "data/"+directory+"/scans/a")
	}
	f.publishFiles(files...)
	for _, project := range []string{"glob", "list", "whole"} {
		f.shareFiles(project)
	}
	f.publishLegacyStage("glob", directories, files...)
	f.publishLegacyStage("list", filePaths, files...)
	f.publishLegacyStage("list", []string{"data"}, newFile(id, "sub-256/scans/a", 2))
	f.publishLegacyStage("whole", directories[:1], files[0])
	f.publishLegacyStage("whole", []string{"data"}, files...)
	// This update replaces every item of version 1, so the inferred rules must be stored.
	for _, file := range files {
		file.MtimeNs++
	}
	f.publishFiles(files...)
	for _, project := range []string{"glob", "list", "whole"} {
		_, err := f.updateProject(project)
		require.NoError(t, err)
	}
	f.publishFiles(newFile(id, "sub-256/b", 1))
	_, err := f.updateProject("glob")
	require.ErrorContains(t, err, "fedstore project add glob data:sub-256")
	_, err = f.updateProject("list")
	require.NoError(t, err)
	_, err = f.updateProject("whole")
	require.ErrorContains(t, err, "fedstore project add whole data:")
}

func TestStageIsComputedAgainAfterAnOverlappingChange(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	f.publishFiles(newFile(id, "a", 1), newFile(id, "other", 1))
	f.shareFiles("study")
	r, message := &request{server: f.server, caller: alice}, f.newProjectRequest("study", "data/a")
	message.RequestId = []byte("request")
	source, err := r.resolveName(f.ctx, "data")
	require.NoError(t, err)
	concurrentChanges := []func(){
		func() {
			f.deleteFile(id, "a")
			f.publishFiles(newFile(id, "a/b", 2))
			f.shareFiles("study", "data/a/b")
		},
		func() { f.shareFiles("study", "data/other") },
	}
	_, err = r.runItemChange(f.ctx, message, func(c *itemChange) error {
		err := c.stageAdditions(f.ctx, map[string]*pb.Collection{"data": source.Collection})
		require.NotEmpty(t, concurrentChanges, "a change of another path made the stage outdated")
		concurrentChanges[0]()
		concurrentChanges = concurrentChanges[1:]
		return err
	})
	require.NoError(t, err)
	f.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a/b=2", "data/other=1")
}

func TestUpdateThatOverlapsAnUnpublishDropsNothing(t *testing.T) {
	f := newFixture(t)
	f.publishFiles(newFile(f.registerCollection("data"), "a", 1))
	f.shareFiles("study", "data")
	r := &request{server: f.server, caller: alice}
	_, err := r.runItemChange(f.ctx, f.newProjectRequest("study"), func(c *itemChange) error {
		_, err := f.connectClients(alice).UnpublishCollection(f.ctx, &pb.ChangeNameRequest{Name: "data"})
		require.NoError(t, err)
		c.mirroring.IsUpdate = true
		return c.visitUpdatedSources(f.ctx, func(source *itemSource) error { return source.stageUpdate(f.ctx) })
	})
	require.NoError(t, err)
	f.requireListing(bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a=1 superseded")
}
