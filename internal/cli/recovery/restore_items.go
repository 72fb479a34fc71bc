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

// publishStages publishes the stages that adaptShard fills, in the access state tx.
func (r *restoration) publishStages(tx kv.Writer, entry kv.LogEntry) error {
	replicas := r.listLaterReplicas(raftgroup.Access)
	if len(replicas) == 0 {
		return nil
	}
	addProjects := func(projects []*sharing.UpdatedProject, source *replica) {
		for _, project := range projects {
			r.updatedProjects = append(r.updatedProjects, updatedProject{project, source})
		}
	}
	for _, later := range slices.Backward(replicas) {
		projects, err := sharing.PublishRestoreStages(tx, entry, later.extracts[raftgroup.Access])
		if err != nil {
			return err
		}
		addProjects(projects, later)
	}
	newest := replicas[len(replicas)-1]
	projects, err := sharing.PublishForkedStages(tx, entry, r.backupIndexes[raftgroup.Access], newest.extracts[raftgroup.Access])
	addProjects(projects, newest)
	return err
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
			default:
				r.addIncompleteProject(project.Name)
			}
		}
	}
	return nil
}

func (r *restoration) addIncompleteProject(name string) {
	if !slices.Contains(r.IncompleteProjects, name) {
		r.IncompleteProjects = append(r.IncompleteProjects, name)
	}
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
		itemsByShard := map[uint32]kv.Reader{}
		for _, collection := range r.collections {
			later := project.GetLaterCollection(collection)
			if later == nil || !slices.Contains(project.CollectionIDsByGroup[group], collection.Id) {
				continue
			}
			if itemsByShard[later.Shard] == nil {
				items, err := r.readLaterItems(ctx, project, raftgroup.GetIndexID(later.Shard))
				if err != nil {
					return err
				}
				itemsByShard[later.Shard] = items
			}
			hiddenCount, changedLinks, err := project.hideItems(tx, entry, collection.Id, later, itemsByShard[later.Shard])
			if err != nil {
				return err
			}
			if hiddenCount > 0 {
				r.CarriedOver = append(r.CarriedOver, fmt.Sprintf("files of project %s are replaced or dropped; "+
					"repeat its 'project add' or 'project update'", project.Later.Name))
			}
			for _, link := range changedLinks {
				r.CarriedOver = append(r.CarriedOver, fmt.Sprintf("the changed link %s:%s is removed from project %s; "+
					"add it again", collection.Name, link, project.Later.Name))
			}
		}
	}
	return index.PrepareRestore(tx, entry)
}

// readLaterItems returns the items in group of project.Later, or none if no replica has them all.
func (r *restoration) readLaterItems(ctx context.Context, project updatedProject, group raftgroup.ID) (kv.Reader, error) {
	items, err := project.source.readExtract(ctx, &pb.ReplicaExtractRequest{Group: group, ProjectId: project.Later.Id})
	if err != nil {
		return nil, fmt.Errorf("read the later items of project %q: %w", project.Later.Name, err)
	}
	for _, required := range project.Later.Positions {
		if required.Group != group || required.Index <= items.Index {
			continue
		}
		if otherItems := r.findItems(ctx, project.Later, required); otherItems != nil {
			return otherItems, nil
		}
		r.addIncompleteProject(project.Later.Name)
		return kv.NewMemory(), nil // Any item may have been dropped.
	}
	return items, nil
}

func (p updatedProject) hideItems(
	tx kv.Writer, entry kv.LogEntry, collectionID uint64, laterCollection *pb.Collection, laterItems kv.Reader,
) (hiddenCount int, changedLinks [][]byte, err error) {
	restored, err := index.NewItemCursor(tx, p.RestoredID, collectionID, nil, p.Visibility)
	if err != nil {
		return 0, nil, err
	}
	later, err := index.NewItemCursor(laterItems, p.Later.Id, laterCollection.Id, nil, p.LaterVisibility)
	if err == nil {
		isDecided := func(path []byte, version uint64) bool { return p.IsItemDecided(laterCollection, path, version) }
		hiddenCount, changedLinks, err = index.HideSupersededItems(tx, entry, p.RestoredID, restored, later, isDecided)
		err = errors.Join(err, later.Close())
	}
	return hiddenCount, changedLinks, errors.Join(err, restored.Close())
}
