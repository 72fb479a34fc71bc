package catalog

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// reportSkippedCollections names each collection that has items in the project, and that the update cannot cover. An
// unpublished one has no newer version, so it is only a warning.
func (c *itemChange) reportSkippedCollections(ctx context.Context) error {
	project := c.resolved.Project
	for _, collection := range c.resolved.collections {
		isOwned := collection.Owner == c.resolved.User
		if isOwned && !collection.Unpublished || !isOwned && !c.message.Mirroring.GetRequiresAllCollections() {
			continue
		}
		if err := c.waitForItems(ctx, project, []raftgroup.ID{raftgroup.GetIndexID(collection.Shard)}); err != nil {
			return err
		}
		switch path, err := c.findServedPath(project, collection, c.resolved.visibility, &pb.ListServingProjectsRequest{}); {
		case err != nil:
			return err
		case path == nil:
		case collection.Unpublished:
			c.progress.addWarning([]byte(collection.Name), "not updated, because the collection is unpublished")
		default:
			refusal := newRefusal(errcode.Denied, "not updated, because only its owner %s updates this collection; "+
				"--owned-only leaves it out", collection.Owner)
			c.failures = append(c.failures, &pb.FileFailure{Path: []byte(collection.Name), Failure: refusal})
		}
	}
	return nil
}
