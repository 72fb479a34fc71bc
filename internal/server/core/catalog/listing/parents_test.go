package listing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/index"
)

func newParent(collectionID uint64, path string, mode uint32) *pb.FileVersion {
	file := catalogtest.NewFile(collectionID, path, 0)
	file.Type, file.Mode, file.MtimeNs = pb.EntryType_ENTRY_TYPE_PARENT_DIRECTORY, mode, 7
	return file
}

func TestParentDirectoriesAreListedOnlyOnRequest(t *testing.T) {
	f := catalogtest.NewFixture(t)
	// "data-2/" sorts between "data" and "data/", and "d.txt" between "d" and "d/".
	for _, name := range []string{"data", "data-2"} {
		id := f.RegisterCollection(name)
		f.PublishFiles(newParent(id, "", 0o700), newParent(id, "d", 0o750), catalogtest.NewFile(id, "d.txt", 1),
			newParent(id, "d/e", 0o710), catalogtest.NewFile(id, "d/e/f", 2), newParent(id, "unread", 0o755))
	}
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data"}, "d.txt=1", "d/")
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Recursive: true, IncludeVersions: true}, "d.txt=1", "d/e/f=2")
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Recursive: true, IncludeParentDirectories: true},
		"=0", "d=0", "d.txt=1", "d/e=0", "d/e/f=2", "unread=0")
	fetched, err := f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data", Path: []byte("d/e/f"), IncludeParentDirectories: true})
	require.NoError(t, err)
	require.Equal(t, []string{"=0", "d=0", "d/e=0", "d/e/f=2"}, fetched)
	for _, path := range []string{"d/absent", "unread"} {
		_, err = f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{Name: "data", Path: []byte(path), IncludeParentDirectories: true})
		catalogtest.RequireCode(t, errcode.NotFound, err)
		_, err = f.ConnectClients(catalogtest.Alice).Stat(f.Ctx, &pb.StatRequest{Name: "data", Path: []byte(path)})
		catalogtest.RequireCode(t, errcode.NotFound, err)
	}

	require.EqualValues(t, 4, f.ShareFiles("study", "data", "data-2").FileCount)
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Path: []byte("data"), Recursive: true}, "data/d.txt=1", "data/d/e/f=2")
	f.RequireListing(catalogtest.Bob, &pb.ListRequest{Name: "study", Recursive: true, IncludeParentDirectories: true, StartAfter: []byte("data-2/d/e/f")},
		"data-2/unread=0", "data=0", "data/d=0", "data/d.txt=1", "data/d/e=0", "data/d/e/f=2", "data/unread=0")
	for target, expectedMode := range map[[2]string]uint32{{"data", ""}: 0o700, {"data", "d/e"}: 0o710, {"study", "data"}: 0o700, {"study", "data/d"}: 0o750} {
		stat, err := f.ConnectClients(catalogtest.Alice).Stat(f.Ctx, &pb.StatRequest{Name: target[0], Path: []byte(target[1])})
		require.NoError(t, err)
		require.Equal(t, target[1]+"/", catalogtest.DescribeEntry(stat.Entry))
		require.Equal(t, expectedMode, stat.Entry.File.Mode)
	}
}

func TestParentDirectoriesAreListedOnceAcrossPages(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	files, expected := []*pb.FileVersion{newParent(id, "", 0o700)}, []string{"=0"}
	for i := range maxPagePathCount {
		directory := fmt.Sprintf("%04d", i)
		files = append(files, newParent(id, directory, 0o700), catalogtest.NewFile(id, directory+"/f", 1))
		expected = append(expected, directory+"=0", directory+"/f=1")
	}
	f.PublishFiles(files...)
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Recursive: true, IncludeParentDirectories: true}, expected...)
}

// commitSnapshot records files, whose copies must exist, and the deletion of deletedPath, which must sort after them.
func commitSnapshot(f *catalogtest.Fixture, collectionID uint64, deletedPath string, files ...*pb.FileVersion) {
	applyCommand := func(command *pb.SnapshotCommand) *pb.SnapshotResult {
		command.CollectionId = collectionID
		result, err := f.Stripes.Execute(&pb.DurabilityCommand{Command: &pb.DurabilityCommand_Snapshot{Snapshot: command}})
		require.NoError(f.T, err)
		return result.Snapshot
	}
	request := &pb.OpenStageRequest{RequestId: []byte(deletedPath)}
	stageID := applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: request}}).Opened.StageId
	var batch contentstate.EntryBatch
	for _, file := range files {
		batch.AddEntry(file.Path, contentstate.AppendTreeEntry(nil, index.AppendVersion(nil, file), false))
	}
	batch.AddEntry([]byte(deletedPath), nil)
	entries := &pb.StageEntriesCommand{StageId: stageID, PackedEntries: batch.Packed}
	applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_StageEntries{StageEntries: entries}})
	committed := applyCommand(&pb.SnapshotCommand{Command: &pb.SnapshotCommand_CommitStage{CommitStage: stageID}})
	require.Len(f.T, committed.Snapshots, 1)
}

func TestEmptiedDirectoryOfASnapshotIsListed(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	sibling, file := catalogtest.NewFile(id, "d/e.txt", 1), catalogtest.NewFile(id, "d/e/f", 2)
	f.SaveFiles(sibling, file)
	commitSnapshot(f, id, "z", newParent(id, "", 0o700), newParent(id, "d", 0o750), newParent(id, "d/e", 0o710), sibling, file)
	commitSnapshot(f, id, "d/e/f")
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Recursive: true, SnapshotId: new(uint64(1))},
		"d/e.txt=1 durable superseded", "d/e/f=2 durable superseded")
	f.RequireListing(catalogtest.Alice, &pb.ListRequest{Name: "data", Recursive: true, SnapshotId: new(uint64(2))},
		"d/e=0 superseded", "d/e.txt=1 durable superseded")
	fetched, err := f.ResolveFetch(catalogtest.Alice, &pb.ResolveFetchRequest{
		Name: "data", Path: []byte("d/e"), IncludeParentDirectories: true, SnapshotId: new(uint64(2)),
	})
	require.NoError(t, err)
	require.Equal(t, []string{"=0", "d=0", "d/e=0 superseded"}, fetched)
}
