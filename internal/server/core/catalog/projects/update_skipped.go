package projects

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
)

// reportSkippedCollections names each collection that has items in the project, and that the update cannot cover. An
// unpublished one has no newer version, so it is only a warning.
func (c *itemChange) reportSkippedCollections(ctx context.Context) error {
	project := c.resolved.Project
	for _, collection := range c.resolved.Collections {
		isOwned := collection.Owner == c.resolved.User
		if isOwned && !collection.Unpublished || !isOwned && !c.message.Mirroring.GetRequiresAllCollections() {
			continue
		}
		if err := c.WaitForItems(ctx, project, []raftgroup.ID{raftgroup.GetIndexID(collection.Shard)}); err != nil {
			return err
		}
		switch path, err := findServedPath(c.Core, project, collection, c.resolved.Visibility, &pb.ListServingProjectsRequest{}); {
		case err != nil:
			return err
		case path == nil:
		case collection.Unpublished:
			c.Progress.AddWarning([]byte(collection.Name), "not updated, because the collection is unpublished")
		default:
			refusal := view.NewRefusal(errcode.Denied, "not updated, because only its owner %s updates this collection; "+
				"--owned-only leaves it out", collection.Owner)
			c.failures = append(c.failures, &pb.FileFailure{Path: []byte(collection.Name), Failure: refusal})
		}
	}
	return nil
}
