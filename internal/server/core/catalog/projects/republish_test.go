package projects

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

func TestItemChangeDoesNotMirrorThePartialIndexOfALaterPublish(t *testing.T) {
	for _, isPlannedAfterUnpublish := range []bool{false, true} {
		f := catalogtest.NewFixture(t)
		id := f.RegisterCollection("data")
		f.PublishFiles(catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 1))
		f.ShareFiles("study", "data")
		resolveCollection := func() *pb.Collection {
			source, err := (&view.Request{Core: f.Core, Caller: catalogtest.Alice}).ResolveName(f.Ctx, "data")
			require.NoError(t, err)
			return source.Collection
		}
		planned := resolveCollection()
		_, err := f.ConnectClients(catalogtest.Alice).UnpublishCollection(f.Ctx, &pb.ChangeNameRequest{Name: "data"})
		require.NoError(t, err)
		if isPlannedAfterUnpublish {
			planned = resolveCollection()
		}
		f.RegisterCollection("data")
		f.PublishFiles(catalogtest.NewFile(id, "a", 1))

		r, collections := &view.Request{Core: f.Core, Caller: catalogtest.Alice}, map[string]*pb.Collection{"data": planned}
		_, err = runItemChange(f.Ctx, r, f.NewProjectRequest("study"), func(c *itemChange) error {
			return c.stageUpdates(f.Ctx, []*pb.Collection{planned})
		})
		require.NoError(t, err)
		_, err = runItemChange(f.Ctx, r, f.NewProjectRequest("study", "data"), func(c *itemChange) error {
			return c.stageAdditions(f.Ctx, collections)
		})
		listQuery := &pb.ListRequest{Name: "study", Recursive: true}
		f.RequireListing(catalogtest.Bob, listQuery, "data/a=1", "data/b=1 superseded")
		catalogtest.RequireCode(t, errcode.Conflict, err)

		_, err = updateProject(f, "study")
		require.NoError(t, err)
		f.RequireListing(catalogtest.Bob, listQuery, "data/a=1")
	}
}
