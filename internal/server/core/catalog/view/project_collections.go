package view

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// ListCollectionsWithItems returns the IDs of those of collections that have an item in resolved, a project or tag. It
// counts the withdrawn items too, because readers see their paths.
func (r *Request) ListCollectionsWithItems(ctx context.Context, resolved *Resolution, collections []*pb.Collection) (ids []uint64, _ error) {
	if err := r.WaitForItems(ctx, resolved.Project, AppendShardGroups(nil, collections)); err != nil {
		return nil, err
	}
	for _, collection := range collections {
		items, err := index.NewItemCursor(r.GetShardReader(collection), resolved.Project.Id, collection.Id, nil, resolved.Visibility.IncludeWithdrawn())
		if err != nil {
			return nil, err
		}
		if _, hasItem := items.Seek(nil); hasItem {
			ids = append(ids, collection.Id)
		}
		if err := items.Close(); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// ListHiddenCollections returns the collections of other users that have had items in resolved, a project, and now have
// none in it or in any of its tags.
func (r *Request) ListHiddenCollections(ctx context.Context, resolved *Resolution) ([]*pb.Collection, error) {
	hidden := slices.DeleteFunc(slices.Clone(resolved.Collections), func(collection *pb.Collection) bool { return collection.Owner == resolved.User })
	dropVisible := func(version *Resolution) error {
		ids, err := r.ListCollectionsWithItems(ctx, version, hidden)
		hidden = slices.DeleteFunc(hidden, func(collection *pb.Collection) bool { return slices.Contains(ids, collection.Id) })
		return err
	}
	if err := dropVisible(resolved); err != nil || len(hidden) == 0 {
		return nil, err
	}
	tags, err := sharing.ListTags(r.Replica.GetReader(raftgroup.Access), resolved.Project.Id)
	for i := 0; i < len(tags) && len(hidden) > 0 && err == nil; i++ {
		var tagged *Resolution
		if tagged, err = r.Resolutions.ResolveName(r.Caller, names.JoinTaggedName(resolved.Name, tags[i].Name)); err == nil {
			err = dropVisible(tagged)
		} else if errcode.Get(err) == errcode.NotFound {
			err = nil // The tag has just been deleted.
		}
	}
	return hidden, err
}
