package projects

import (
	"context"
	"maps"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// A project that an hourly schedule updates is never unchanged for pruneDelay. So a shard's leader notes its version, and
// pruneDelay later deletes the items that this version and its tags had already replaced.

// pruneCheckpoint is the state of a project at one time.
type pruneCheckpoint struct {
	time time.Time
	// views has the current version first, and then the tags.
	views []sharing.View
}

type markKey struct{ projectID, collectionID uint64 }

// pruneCheckpoints has a checkpoint for each mark in the shards that this core leads.
type pruneCheckpoints map[markKey]pruneCheckpoint

// pruneChangingProjects acts on the checkpoints that are pruneDelay old, and records new ones. now is only compared with
// its earlier values.
func (c pruneCheckpoints) pruneChangingProjects(ctx context.Context, core *view.Core, now time.Time) error {
	isMarked := map[markKey]bool{}
	err := scanLedMarks(core, func(shard uint32, stateView kv.Reader, mark *pb.IndexPruneMark) error {
		key := markKey{mark.ProjectId, mark.CollectionId}
		isMarked[key] = true
		checkpoint, exists := c[key]
		if exists && now.Sub(checkpoint.time) < pruneDelay || core.Replica.GetVersion(raftgroup.GetIndexID(shard)) < version.V4 {
			return nil
		}
		if err := core.Replica.WaitLinearizable(ctx, raftgroup.Access); err != nil {
			return err
		}
		if exists {
			if err := checkpoint.pruneReplacedItems(ctx, core, shard, stateView, mark); err != nil {
				return err
			}
		}
		views, err := listViews(core, mark.ProjectId)
		if err == nil {
			c[key] = pruneCheckpoint{now, views}
		}
		return err
	})
	if err == nil {
		maps.DeleteFunc(c, func(key markKey, _ pruneCheckpoint) bool { return !isMarked[key] })
	}
	return err
}

// listViews returns pruneCheckpoint.views, which is empty for a deleted project.
func listViews(core *view.Core, projectID uint64) ([]sharing.View, error) {
	access := core.Replica.OpenView(raftgroup.Access)
	defer access.Close()
	project, err := sharing.FindProject(access, projectID)
	if err != nil || project == nil {
		return nil, err
	}
	tags, err := sharing.ListTags(access, projectID)
	views := []sharing.View{sharing.GetView(project, nil)}
	for _, tag := range tags {
		views = append(views, sharing.GetView(project, tag))
	}
	return views, err
}

// pruneReplacedItems keeps the items of later stages. A later version, or tag, shows no item that the checkpoint hid.
func (c pruneCheckpoint) pruneReplacedItems(ctx context.Context, core *view.Core, shard uint32, stateView kv.Reader, mark *pb.IndexPruneMark) error {
	if len(c.views) == 0 {
		return nil
	}
	access := core.Replica.OpenView(raftgroup.Access)
	defer access.Close()
	history, err := sharing.LoadItemHistory(access, c.views[0])
	if err != nil {
		return err
	}
	var visibilities []index.Visibility
	for _, heldView := range c.views {
		visibility, err := history.LoadVisibility(access, heldView)
		if err != nil {
			return err
		}
		visibilities = append(visibilities, visibility.IncludeWithdrawn())
	}
	current := c.views[0]
	pruning := &pb.IndexPruning{Mark: mark, ProjectVersion: max(current.ItemVersion, current.HoldVersion)}
	isSelected := func(stageID uint64) bool { return history.IsPublishedBy(stageID, current.ItemVersion) }
	if err := proposePrunings(ctx, core, shard, stateView, pruning, visibilities, isSelected); err != nil || len(pruning.Items) == 0 {
		return err
	}
	return proposePruning(ctx, core, shard, pruning)
}
