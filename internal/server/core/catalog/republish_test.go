package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestItemChangeDoesNotMirrorThePartialIndexOfALaterPublish(t *testing.T) {
	for _, isPlannedAfterUnpublish := range []bool{false, true} {
		f := newFixture(t)
		id := f.registerCollection("data")
		f.publishFiles(newFile(id, "a", 1), newFile(id, "b", 1))
		f.shareFiles("study", "data")
		resolveCollection := func() *pb.Collection {
			source, err := (&request{server: f.server, caller: alice}).resolveName(f.ctx, "data")
			require.NoError(t, err)
			return source.Collection
		}
		planned := resolveCollection()
		_, err := f.connectClients(alice).UnpublishCollection(f.ctx, &pb.ChangeNameRequest{Name: "data"})
		require.NoError(t, err)
		if isPlannedAfterUnpublish {
			planned = resolveCollection()
		}
		f.registerCollection("data")
		f.publishFiles(newFile(id, "a", 1))

		r, collections := &request{server: f.server, caller: alice}, map[string]*pb.Collection{"data": planned}
		_, err = r.runItemChange(f.ctx, f.newProjectRequest("study"), func(c *itemChange) error {
			return c.stageUpdates(f.ctx, []*pb.Collection{planned})
		})
		require.NoError(t, err)
		_, err = r.runItemChange(f.ctx, f.newProjectRequest("study", "data"), func(c *itemChange) error {
			return c.stageAdditions(f.ctx, collections)
		})
		listing := &pb.ListRequest{Name: "study", Recursive: true}
		f.requireListing(bob, listing, "data/a=1", "data/b=1 superseded")
		requireCode(t, errcode.Conflict, err)

		_, err = f.updateProject("study")
		require.NoError(t, err)
		f.requireListing(bob, listing, "data/a=1")
	}
}
