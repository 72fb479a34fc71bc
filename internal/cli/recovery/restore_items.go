package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/index"
)

// updatedProject is a project whose items source has changed after the backup.
type updatedProject struct {
	*sharing.UpdatedProject
	source *replica
}

// adaptShard hides the project items that a later addition or update has replaced or dropped.
func (r *restoration) adaptShard(ctx context.Context, group raftgroup.ID, tx kv.Writer, entry kv.LogEntry) error {
	for _, project := range r.updatedProjects {
		if len(project.CollectionIDsByGroup[group]) == 0 {
			continue
		}
		items, err := project.source.readExtract(ctx, &pb.ReplicaExtractRequest{Group: group, ProjectId: project.Later.Id})
		if err != nil {
			return fmt.Errorf("read the later items of project %q: %w", project.Later.Name, err)
		}
		isMissing := func(position *pb.Position) bool { return position.Group == group && position.Index > items.Index }
		if slices.ContainsFunc(project.Later.Positions, isMissing) {
			items.Memory = kv.NewMemory() // Any item may have been dropped.
		}
		for _, collectionID := range project.CollectionIDsByGroup[group] {
			hiddenCount, err := project.hideItems(tx, entry, collectionID, items)
			if err != nil {
				return err
			}
			if hiddenCount > 0 {
				r.CarriedOver = append(r.CarriedOver, fmt.Sprintf("replaced and dropped files are removed from project %s; "+
					"repeat its 'project add' or 'project update'", project.Later.Name))
			}
		}
	}
	return index.PrepareRestore(tx, entry)
}

func (p updatedProject) hideItems(
	tx kv.Writer, entry kv.LogEntry, collectionID uint64, laterItems kv.Reader,
) (hiddenCount int, err error) {
	restored, err := index.NewItemCursor(tx, p.Later.Id, collectionID, nil, p.Visibility)
	if err != nil {
		return 0, err
	}
	later, err := index.NewItemCursor(laterItems, p.Later.Id, collectionID, nil, p.LaterVisibility)
	if err == nil {
		hiddenCount, err = index.HideSupersededItems(tx, entry, p.Later.Id, restored, later)
		err = errors.Join(err, later.Close())
	}
	return hiddenCount, errors.Join(err, restored.Close())
}
