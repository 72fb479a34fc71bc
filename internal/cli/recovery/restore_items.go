package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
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

// completeShard adds the items that the backup's projects have published, and that its shard at position lacks.
func (r *restoration) completeShard(ctx context.Context, position *pb.Position, tx kv.Writer) error {
	for _, project := range r.projects {
		for _, required := range project.Positions {
			if required.Group != position.Group || required.Index <= position.Index {
				continue
			}
			switch items := r.findItems(ctx, project, required); {
			case items != nil:
				if err := kv.ScanRange(items, nil, nil, tx.Set); err != nil {
					return err
				}
			case !r.options.allowsDataLoss:
				return errcode.New(errcode.Conflict, "the backup was not restored: its group %s lacks files of project %q: "+
					"restore another core's backup, or lose them with --allow-data-loss",
					raftgroup.Format(position.Group), project.Name)
			case !slices.Contains(r.IncompleteProjects, project.Name):
				r.IncompleteProjects = append(r.IncompleteProjects, project.Name)
			}
		}
	}
	return nil
}

// findItems returns the items of project in a surviving replica that has reached required, or nil.
func (r *restoration) findItems(ctx context.Context, project *pb.Project, required *pb.Position) kv.Reader {
	request := &pb.ReplicaExtractRequest{Group: required.Group, ProjectId: project.Id}
	for _, w := range r.witnesses {
		if w.replica == nil {
			continue
		}
		if items, err := w.replica.readExtract(ctx, request); err == nil && items.Index >= required.Index {
			return items
		}
	}
	return nil
}

// adaptShard deletes excluded entries, and hides the project items that a later addition or update has replaced or
// dropped.
func (r *restoration) adaptShard(ctx context.Context, group raftgroup.ID, tx kv.Writer, entry kv.LogEntry) error {
	for _, collection := range r.collections {
		if raftgroup.GetIndexID(collection.Shard) != group {
			continue
		}
		if err := index.DeleteExcludedEntries(tx, entry, collection); err != nil {
			return err
		}
	}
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
