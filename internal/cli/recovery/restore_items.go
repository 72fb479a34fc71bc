package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/recovery"
	"github.com/fedstore/fedstore/internal/state/index"
)

// restoredGroups is indexed by raftgroup.ID. Each group may be ahead of the access group or behind it.
type restoredGroups []consensus.SourceGroup

func (g restoredGroups) adaptShard(group raftgroup.ID, tx kv.Writer, entry kv.LogEntry) error {
	collections, err := sharing.ListCollections(g[raftgroup.Access].Reader)
	for _, collection := range collections {
		if err == nil && raftgroup.GetIndexID(collection.Shard) == group {
			err = index.AlignRestoredCollection(tx, entry, collection)
		}
	}
	return errors.Join(err, index.PrepareRestore(tx, entry))
}

// loadViews returns the visibility of the current version of project, and then those of its tags.
func loadViews(access kv.Reader, project *pb.Project) (views []*sharing.Visibility, _ error) {
	tags, err := sharing.ListTags(access, project.Id)
	if err != nil {
		return nil, err
	}
	for _, tag := range slices.Insert(tags, 0, nil) {
		view, err := sharing.GetView(project, tag).LoadVisibility(access)
		if err != nil {
			return nil, err
		}
		views = append(views, view)
	}
	return views, nil
}

// readItems calls read with one cursor over a project's items in a collection for each of views.
func readItems(
	shard kv.Reader, projectID, collectionID uint64, views []*sharing.Visibility, read func([]*index.ItemCursor) error,
) (err error) {
	var cursors []*index.ItemCursor
	for _, view := range views {
		cursor, openError := index.NewItemCursor(shard, projectID, collectionID, nil, view)
		if openError != nil {
			return openError
		}
		defer func() { err = errors.Join(err, cursor.Close()) }()
		cursors = append(cursors, cursor)
	}
	return read(cursors)
}

// pinUnneededHolds pins, in the durability state tx, the copies whose holds have no tag or frozen project in access.
func (g restoredGroups) pinUnneededHolds(tx kv.Writer, entry kv.LogEntry) error {
	sets, err := contentstate.ListHoldSets(tx)
	for _, set := range sets {
		if err == nil {
			err = g.pinProjectHolds(tx, entry, set)
		}
	}
	return err
}

func (g restoredGroups) pinProjectHolds(tx kv.Writer, entry kv.LogEntry, set *pb.HoldSet) error {
	access := g[raftgroup.Access].Reader
	project, err := sharing.FindProject(access, set.ProjectId)
	if err != nil {
		return err
	}
	var views []*sharing.Visibility
	if sharing.NeedsHolds(project) {
		if views, err = loadViews(access, project); err != nil {
			return err
		} else if !project.Frozen {
			views = views[1:]
		}
	}
	for _, collectionID := range set.CollectionIds {
		pinHolds := func(cursors []*index.ItemCursor) error {
			return recovery.PinUnneededHolds(tx, entry, set.ProjectId, collectionID, func(path, hash []byte) (bool, error) {
				return index.HasItem(cursors, path, hash)
			})
		}
		var collection *pb.Collection
		if !slices.Contains(project.GetCollectionIds(), collectionID) {
			err = pinHolds(nil)
		} else if collection, err = sharing.GetCollection(access, collectionID); err == nil {
			err = readItems(g[raftgroup.GetIndexID(collection.Shard)].Reader, project.Id, collectionID, views, pinHolds)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// containsProject reports whether project, in r, has each file of restored and of its tags. The two are of different
// histories, so their collections are matched by name.
func (r *replica) containsProject(ctx context.Context, project *pb.Project, groups restoredGroups, restored *pb.Project) (bool, error) {
	access := groups[raftgroup.Access].Reader
	views, viewsError := loadViews(r.access, project)
	collections, collectionsError := sharing.ListProjectCollections(r.access, project)
	restoredViews, restoredError := loadViews(access, restored)
	restoredCollections, err := sharing.ListProjectCollections(access, restored)
	if err := errors.Join(err, viewsError, collectionsError, restoredError); err != nil {
		return false, err
	}
	for _, restoredCollection := range restoredCollections {
		collection := &pb.Collection{} // No item has its ID.
		if i := slices.IndexFunc(collections, func(c *pb.Collection) bool { return c.Name == restoredCollection.Name }); i >= 0 {
			collection = collections[i]
		}
		items, err := r.readExtract(ctx, &pb.ReplicaExtractRequest{Group: raftgroup.GetIndexID(collection.Shard), ProjectId: project.Id})
		if err != nil {
			return false, fmt.Errorf("read the items of project %q from a surviving replica: %w", project.Name, err)
		}
		isContained, shard := false, groups[raftgroup.GetIndexID(restoredCollection.Shard)].Reader
		err = readItems(items, project.Id, collection.Id, views, func(outer []*index.ItemCursor) error {
			return readItems(shard, restored.Id, restoredCollection.Id, restoredViews, func(inner []*index.ItemCursor) (err error) {
				isContained, err = index.ContainsItems(outer, inner)
				return err
			})
		})
		if !isContained || err != nil {
			return false, err
		}
	}
	return true, nil
}
