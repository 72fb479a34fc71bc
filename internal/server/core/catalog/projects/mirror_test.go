package projects

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// publishLegacyStage pins files as a core of version 1 does for a request with paths.
func publishLegacyStage(f *catalogtest.Fixture, project string, paths []string, files ...*pb.FileVersion) {
	r := &view.Request{Core: f.Core, Caller: catalogtest.Alice}
	resolved, err := r.ResolveName(f.Ctx, project)
	require.NoError(f.T, err)
	source, err := r.ResolveName(f.Ctx, "data")
	require.NoError(f.T, err)
	stage := newStager(r, resolved.Project)
	for _, file := range files {
		require.NoError(f.T, stage.addFile(f.Ctx, source.Collection, file))
	}
	require.NoError(f.T, stage.finishCommands(f.Ctx))
	staged := stage.staged
	for _, path := range paths[:min(len(paths), sharing.MaxHistoryPathCount)] {
		staged.Paths = append(staged.Paths, []byte(path))
	}
	staged.CollectionIds, staged.OmittedPathCount = []uint64{source.Collection.Id}, uint64(len(paths)-len(staged.Paths))
	command := &pb.SharingCommand{Command: &pb.SharingCommand_PublishStage{PublishStage: staged}}
	_, err = proposeProjectChange(f.Ctx, r.Core, catalogtest.Alice, f.NewProjectRequest(project), command)
	require.NoError(f.T, err)
}

func updateProject(f *catalogtest.Fixture, project string) (*pb.ProjectResponse, error) {
	return f.ConnectClients(catalogtest.Alice).UpdateItems(f.Ctx, f.NewProjectRequest(project))
}

func TestLegacyDirectoryIsNotUpdatedOnceItGainsOrLosesEntries(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	newFiles := func(size uint64) (files []*pb.FileVersion) {
		for _, path := range []string{"gain/a", "loss/a", "named", "same/a"} {
			files = append(files, catalogtest.NewFile(id, path, size))
		}
		return files
	}
	f.ShareFiles("study")
	publishLegacyStage(f, "study", []string{"data/gain", "data/loss", "data/named", "data/same"},
		append(newFiles(1), catalogtest.NewFile(id, "loss/b", 1), catalogtest.NewFile(id, "same/removed", 1))...)
	_, err := f.ConnectClients(catalogtest.Alice).RemoveItems(f.Ctx, f.NewProjectRequest("study", "data/same/removed"))
	require.NoError(t, err)
	// The record of this update must not be taken for an addition of the collection.
	publishLegacyStage(f, "study", []string{"data"}, newFiles(2)...)
	f.PublishFiles(append(newFiles(3), catalogtest.NewFile(id, "gain/b", 3), catalogtest.NewFile(id, "neighbour", 3),
		catalogtest.NewFile(id, "same/removed", 3))...)

	_, err = updateProject(f, "study")
	require.ErrorContains(t, err, "fedstore project add study data:gain")
	listQuery := &pb.ListRequest{Name: "study", Recursive: true}
	f.RequireListing(catalogtest.Bob, listQuery,
		"data/gain/a=2 superseded", "data/loss/a=2 superseded", "data/loss/b=1 superseded", "data/named=3",
		"data/same/a=3")
	f.ShareFiles("study", "data/gain")
	_, err = updateProject(f, "study")
	require.ErrorContains(t, err, "fedstore project add study data:loss")
	f.ShareFiles("study", "data/loss")
	f.PublishFiles(catalogtest.NewFile(id, "loss/c", 4))
	_, err = updateProject(f, "study")
	require.NoError(t, err)
	f.RequireListing(catalogtest.Bob, listQuery, "data/gain/a=3", "data/gain/b=3", "data/loss/a=3", "data/loss/c=4", "data/named=3",
		"data/same/a=3")
}

func TestLegacyDirectoriesAreInferredWhereTheHistoryIsAmbiguous(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	var files []*pb.FileVersion
	var directories, filePaths []string
	for i := range sharing.MaxHistoryPathCount + 1 {
		directory := fmt.Sprintf("sub-%03d", i)
		files = append(files, catalogtest.NewFile(id, directory+"/scans/a", 1))
		directories, filePaths = append(directories, "data/"+directory), append(filePaths, "data/"+directory+"/scans/a")
	}
	f.PublishFiles(files...)
	for _, project := range []string{"glob", "list", "whole"} {
		f.ShareFiles(project)
	}
	publishLegacyStage(f, "glob", directories, files...)
	publishLegacyStage(f, "list", filePaths, files...)
	publishLegacyStage(f, "list", []string{"data"}, catalogtest.NewFile(id, "sub-256/scans/a", 2))
	publishLegacyStage(f, "whole", directories[:1], files[0])
	publishLegacyStage(f, "whole", []string{"data"}, files...)
	// This update replaces every item of version 1, so the inferred rules must be stored.
	for _, file := range files {
		file.MtimeNs++
	}
	f.PublishFiles(files...)
	for _, project := range []string{"glob", "list", "whole"} {
		_, err := updateProject(f, project)
		require.NoError(t, err)
	}
	f.PublishFiles(catalogtest.NewFile(id, "sub-256/b", 1))
	_, err := updateProject(f, "glob")
	require.ErrorContains(t, err, "fedstore project add glob data:sub-256")
	_, err = updateProject(f, "list")
	require.NoError(t, err)
	_, err = updateProject(f, "whole")
	require.ErrorContains(t, err, "fedstore project add whole data:")
}

func TestStageIsComputedAgainAfterAnOverlappingChange(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	f.PublishFiles(catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "other", 1))
	f.ShareFiles("study")
	r, message := &view.Request{Core: f.Core, Caller: catalogtest.Alice}, f.NewProjectRequest("study", "data/a")
	message.RequestId = []byte("request")
	source, err := r.ResolveName(f.Ctx, "data")
	require.NoError(t, err)
	concurrentChanges := []func(){
		func() {
			f.DeleteFile(id, "a")
			f.PublishFiles(catalogtest.NewFile(id, "a/b", 2))
			f.ShareFiles("study", "data/a/b")
		},
		func() { f.ShareFiles("study", "data/other") },
	}
	_, err = runItemChange(f.Ctx, r, message, func(c *itemChange) error {
		err := c.stageAdditions(f.Ctx, map[string]*pb.Collection{"data": source.Collection})
		require.NotEmpty(t, concurrentChanges, "a change of another path made the stage outdated")
		concurrentChanges[0]()
		concurrentChanges = concurrentChanges[1:]
		return err
	})
	require.NoError(t, err)
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a/b=2", "data/other=1")
}

func TestUpdateThatOverlapsAnUnpublishDropsNothing(t *testing.T) {
	f := catalogtest.NewFixture(t)
	f.PublishFiles(catalogtest.NewFile(f.RegisterCollection("data"), "a", 1))
	f.ShareFiles("study", "data")
	r := &view.Request{Core: f.Core, Caller: catalogtest.Alice}
	_, err := runItemChange(f.Ctx, r, f.NewProjectRequest("study"), func(c *itemChange) error {
		_, err := f.ConnectClients(catalogtest.Alice).UnpublishCollection(f.Ctx, &pb.ChangeNameRequest{Name: "data"})
		require.NoError(t, err)
		c.mirroring.IsUpdate = true
		return c.visitUpdatedSources(f.Ctx, func(source *itemSource) error { return source.stageUpdate(f.Ctx) })
	})
	require.NoError(t, err)
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true}, "data/a=1 superseded")
}
